# Spot checks kept their broad answers after a split

**Found by** a tester of the core, by reading. A check whose patient has the narrower condition would count as a miss, and `coverage_low` would blame liars.

**Fix.** Checks with a condition that was split after their file was last written are left out. Leaving them out for good would hide an attack on that condition.
A file that was written later is believed, as a file of cases is. So is any file after an origin of `*`, which would otherwise end every check.

**Test.** The last in `tests/hub/test_later_editions.py` failed before. No false alert was shown on real processes. **Cost.** Fewer checks until the file is relabelled.
