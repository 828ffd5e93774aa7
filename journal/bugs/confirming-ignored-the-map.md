# After an edition with a map, confirming took hits for misses, or took only hits

**Found by** the third session's tester of the operator's tools.

**How it showed.** Answers waited for their diagnoses while an edition gave every condition a new code and wording. Confirmed by the new code, 680 of 680
hits were saved as misses, and `coverage_low` rose. By the old code, all hits were taken and all 9 misses refused, so the hub itself chose the easy cases.

**Cause.** Confirming looked names up in today's catalogue and in the answer's set, and never in the maps that calibration follows.

**Fix.** `hub/http/diagnoses.py` reads the name and the set through the same `Edition` as a calibration. An earlier name that may mean two conditions is refused.
The tester's script now gives 666 hits and 9 misses, by either code.

**Test.** `tests/hub/test_confirmed_names.py`.

**Cost.** A hub's first confirmation in each calibration builds the edition's tables, off the loop. I did not time that. No format changes.
