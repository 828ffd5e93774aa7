# A report's expected size was over its bound

**Found by** a tester of the rule, once: 2.5 beside "at most 2.2".

**Cause.** The expected size was a mean over 500 cases, and the bound over up to 2,000. A few full sets could fall in the smaller sample.

**Fix.** Both use the same cases. Nodes that were silent at calibration still give whole votes in the first, so more of those than the bound allows for can take it past.

**Test.** `tests/hub/test_expected_size.py`.

**Cost.** No set changed. A calibration decides up to four times as many sets for that mean, which was not timed.
