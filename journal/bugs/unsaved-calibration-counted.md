# A calibration that was never saved counted as an epoch

**Found by** the testers of recorded histories and of disks.

**How it showed.** A hub was killed between writing a record and offering it. `prune --keep 2` then deleted the real
previous calibration at every hub. `revert` served the unsaved settings, or changed nothing.

**Cause.** Replicas copy every file, and five readers took the files, in order of number, for the history.

**Fix.** `Archive.back_from` follows parents, and is the only walk. `load` refuses a number that the line passes over,
unless a restore made the gap, since a later backup may bring such epochs and `explain` needs them. A pruning that has
enough calibrations stops at a lost parent, so that an answering-only hub deletes the lost epoch's cases too.

**Dropped on paper.** Deleting the unsaved files at once. Replicas vote only when they hold the same files, so one of
0.5.0 would block recovery. They go with the first pruning that passes them.

**After a restore.** If the settled record was lost with the disks, the backup's newest record stood in for it, even one
that was never offered. A restore now leaves out every record above the one that the backup's state names. That one may
be unsaved, but its operator was told that it may still take effect.

**Tests.** Four in `tests/epoch/test_pruning.py`, on unsaved and lost calibrations.

**Cost.** Reading a past epoch walks the line in memory. Unmeasured. No format changed.

**A fault in that fix.** The tester of saved data left an unsaved calibration between two equal ones. `prune --keep 1`
then kept it, with an erased question. A pruning that has enough calibrations now stops at any gap in the numbers.
