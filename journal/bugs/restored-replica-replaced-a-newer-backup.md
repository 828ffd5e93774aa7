# A restored replica's backup replaced a newer one

**Found by** a tester of recent fixes.

**How it showed.** A replica lost its disk, and an older backup was restored. Its next backup overwrote the only copy of a corrected diagnosis, a member's removal or an epoch.

**Cause.** Only keys were compared. A correction or a removal keeps its key, and epochs were not compared.

**Fix.** A backup also refuses if the earlier one has a later epoch, or the same epoch and an entry that beats the replica's.
Neither applies to epochs of another history. Backups thus go on after a calibration, on a restored disk or an empty one.

**Test.** `tests/epoch/test_newer_backups.py`, whose four refusals failed before. The tester's three cases are now refused on real processes.

**Still open.** Any later epoch passes for such a calibration, even one that hubs make by themselves. From then on only keys are compared.
See `tests/known_issues/test_replaced_backup.py`. Telling who made the epoch was not tried. A replica whose epoch the newer backup has pruned can also pass for another history; that was only read.

**Cost.** A replica that is behind the earlier backup by an epoch or a version now refuses where it warned.

**Also left.** The refusal says to restore the backup. A tester of the fix found that after too old a restore, that ends it only with a `calibrate`. It fails safe.
