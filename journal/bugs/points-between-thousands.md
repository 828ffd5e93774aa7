# An id with points between its thousands missed its exclusion

**Found by** the checks before 0.6.0, which left an expected failure for it.

**How it showed.** A table wrote a patient as `100.234`, the list said `100234`, and their notes were indexed.

**Cause.** Only commas, spaces and apostrophes were taken to part thousands.

**Fix.** The exclusion filter tries both readings of such an id, on either side. As with `1,000` and `1000`, a match stops the run and asks
for that spelling on the list, since `100.234` may be somebody else. The expected failure had asked for a silent exclusion. An excluded
patient's record number is matched in both readings too. `loosely` was left alone: stored digests depend on it, and `7.000` may also be 7.

**Test.** The tests of points and of second spellings in `tests/files/test_exclusions.py`. **Cost.** Unmeasured.
