# A diagnosis could not be corrected once its summary was gone

**Found by** a tester of saved data.

**How it showed.** Hubs keep a diagnosis for good, and its summary for `audit.keep_days` or until its disks are lost. A
correction then got 404, and the wrong label stayed in later calibrations.

**Cause.** Only the summary was asked who the caller was, and what the set held.

**Fix.** The confirmation itself names the caller, and has the question if it was sampled. The set is gone, so another
diagnosis counts as a miss, which can only lower live coverage. Replies say so with `set_is_gone`.

**Dropped on paper.** Storing each set with its confirmation. All are in memory, and liars can make a set of thousands.

**Test.** `tests/end_to_end/test_corrections.py`.

**Cost.** Such a correction first waits 2 s for the summary. Other requests are unchanged.
