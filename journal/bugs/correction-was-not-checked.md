# A mixed-up id could overwrite another diagnosis

**Found by** a reader of [the fix that let a correction outlive its summary](correction-needed-the-summary.md).

**Cause.** Only the summary has a hash of an unsampled question. Without it, any question was taken.

**Fix.** Such a correction gets `not_found`, as in 0.5.0, and the message says to erase a wrong diagnosis. A sampled answer keeps its question, so it can still be corrected. Only those reach a calibration.

**Dropped on paper.** Keeping the hash with each confirmation. It would outlast `audit.keep_days`, and stored confirmations would still lack it.

**Test.** `tests/end_to_end/test_corrections.py`. **Cost.** An unsampled diagnosis can only be erased once its summary is gone.
