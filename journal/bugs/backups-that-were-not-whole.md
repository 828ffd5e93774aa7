# A backup said that it was whole when it was not

**Found by** the review that opened the round.

**How it showed.** A backup of a replica whose writes failed lacked the newest epoch and a revocation, with no warning.
One that overlapped `calibrate` and `prune --keep 1` held no calibration, and replaced the last good backup. A backup
overwrote any file, `hub.toml` included, and so did `evaluate --report`. By reading: nothing kept a backup within the
sizes that a restore takes.

**Causes.** The hub left word of its lag in a file on the very disk that took no writes, so silence meant "current".
The active epoch was checked before the copy, and its absence afterwards was excused by the pruning that had removed it.

**Fix.** `lag_note.py` turns the default round. The backup writes "did not confirm" into the note, and only a running hub
that can write corrects it. That covers a paused hub too, and a stopped one is told by its lock. A backup starts again
if the pruning order changed or the active epoch was not copied. Maps past a file's limit go on in further files, and
the backup runs the restore's own check of its listing before it replaces anything. Both commands look at the start of
an existing target, and replace only their own kind of file.

**Tests.** `tests/epoch/test_whole_backups.py`.

**Dropped.** A note that the hub rewrites every second costs a sync each time, and its drafts would trip whatever
copies a running hub's folder.

**Cost.** A backup waits 1.5 s, so that a hub which was just cut off has noticed, and up to 10 s more if the hub can't
reply. It needs to write in `data_dir`. A hub of the last release never replies, so its backup by the new command warns.
The last release refuses a backup with split maps, as it refused any that large.

**A replica that woke during its backup.** The tester of restores resumed a paused replica while `hub backup` waited for it.
The backup held a revoked token as valid, with no warning, in 2 of 2 tries: the hub still counted its dead links as up, and
cleared the note at once. It now clears it only after a majority has answered a new round and the orders are on its disk.
The backup also asks twice, so that the 1.5 s for noticing dead links pass while the hub is awake. All of 8 tries then held
the revocation. A test with real processes passed without the fix, so it was dropped for
`test_a_hub_that_sees_no_lag_clears_a_backups_note_only_after_catching_up`. It costs two rounds of orders for each backup.

## A disk that was rolled back under a running hub

**Found by** a tester whose script was lost, and reproduced from a one-line note.

**How it showed.** An older copy was put over a running replica's `data_dir`. `hub backup` then wrote epoch 1 of 2 and none of the orders, with no warning,
over the last good backup. Rolling back only `orders.sqlite`, the confirmations, `epochs/state` or the audit folder was as silent. So was a swap of the only replica's whole folder.

**Cause.** The hub answered the note from its memory of what it had written. The only replica was not asked at all.

**Fix.** Before it clears a backup's note, the hub reads back the state file, both maps' checksums and the last block of each volume of summaries.
If one is behind, the backup fails. The only replica is asked too, even with no lock, since a swapped folder has none. Its silence is still no warning.

**Tests.** `tests/epoch/test_rolled_back_backups.py`.

**Cost.** A backup of the only replica waits 1.5 s if it is stopped, and 10 s if it is paused or of the last release. No format or message changed.

**Limits.** A rollback after the hub's last reply, while the backup copies, is not seen. With several replicas, a swapped folder is taken for a stopped hub's, and a hub that lags
does not look, so both give a warning and not a failure. The hub goes on voting from memory, and repairs its disk only at a restart.

**The refusal ended with the hub.** The tester of that fix stopped the hub, as the refusal advises, and the next backup only warned, and replaced the good one.
A stopped hub's note now refuses too, until a restore or the hub's next start clears it. The test is `test_the_refusal_outlasts_the_hub_until_a_restore`.
The next tester could only read it, and saw two ways for the note to be lost, neither tried: a backup of the only replica is interrupted while it asks, or the hub lags before it stops.
