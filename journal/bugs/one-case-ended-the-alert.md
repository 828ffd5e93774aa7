# Adding one case ended `coverage_low`

**Found by** a tester of the core, while sets covered 70%.

**Cause.** Live coverage began afresh whenever an operator gave any case.

**Fix.** An `--add` that changes under a tenth of the cases keeps it.

The tester also raised that alert with callers' filters that lacked the diagnosis. Those callers' sets do miss, and a summary has only the filtered set, so the alert stays, and now names that cause.

**Test.** `tests/end_to_end/test_replaced_cases.py`. **Cost.** None.

**Two more ways.** A tester of the fixes ended the alert at 66% by giving the file again with one more row, and by adding one synonym. The second was new, since
[a gained name now widens an edition](names-that-changed-their-meaning.md). The tenth now holds for any file that only adds cases, and an edition starts the figure afresh only if it also has a new text.
That test has both, and `tests/hub/test_later_commands.py` has the second.
A file that leaves out a case still starts it afresh. I first changed that too, and `tests/end_to_end/test_confirming.py` failed.
