# An export after a restore had the removed cases

Found by the tester of the fixes to cases, as a gap in [the fixes to restores](restores-that-did-not-restore.md).

Ten cases were removed after a backup, and the backup was restored. `calibrate` was refused, since the removals left no rank, and the manual
says to export then. The export had all 500 cases, and calibrating on it stored the 10 again.

Only a calibration left out what the nodes or the profile knew to be removed, and a file's cases count as given on purpose.
Now `GET /v1/epochs/N/cases` marks a case that a later epoch removed with `is_removed`. `cases export` leaves those out of the newest epoch, with
any that the profile knows, and says how many. `cases list` still shows them, since they are stored, and an earlier epoch is exported as it was.

The test is `tests/end_to_end/test_exports_after_restoring.py`. The cost is one optional field in that reply.
