# Adding one case ended `coverage_low`

**Found by** a tester of the core, while sets covered 70%.

**Cause.** Live coverage began afresh whenever an operator gave any case.

**Fix.** An `--add` that changes under a tenth of the cases keeps it.

The tester also raised that alert with callers' filters that lacked the diagnosis. Those callers' sets do miss, and a summary has only the filtered set, so the alert stays, and now names that cause.

**Test.** `tests/end_to_end/test_replaced_cases.py`. **Cost.** None.
