# A revert ended an operator's muting

**Found by** the tester of recorded histories.

**How it showed.** After `member add X`, `calibrate`, `mute X` and `revert`, the nightly calibration seated X again,
unmuted.

**Cause.** Mutings passed from record to record, and were dropped for a node that was no member. `member remove` did the
same.

**Fix.** Such a muting moves to the record's released ones, with a term of 0, and moves back when its node returns. It
can be lifted meanwhile.

**Dropped on paper.** Reading the ledger's `muting/NAME`, which is also written by a muting that is then refused.

**Tests.** One in `tests/end_to_end/test_going_back.py`, and one in `tests/hub/muting/test_tuning.py`.

**Cost.** None measured. The record has no new field. A hub of 0.5.0 reads it, but drops the waiting muting if it
calibrates.
