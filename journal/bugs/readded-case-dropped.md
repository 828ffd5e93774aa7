# A case that was put back on purpose was dropped again

**Found by** a tester of late fixes. It came with the fix for a muting after a restore.

**How it showed.** `calibrate FILE`, `cases remove`, `calibrate FILE` and `calibrate` left 299 of 300 cases, and the log blamed a restore.

**Cause.** A removal counts if it is later than the epoch that made the calibration. That was taken as the lowest epoch with the same digest,
and the same file had given the very same calibration before the removal.

**Fix.** It is the first of the unbroken run of epochs with that digest. `cases export` now compares with that epoch too, which the tester
suspected it should. `test_exports_after_restoring.py` now exports after a muting too.

**Test.** `tests/end_to_end/test_readded_cases.py`.

**Cost.** None was seen.
