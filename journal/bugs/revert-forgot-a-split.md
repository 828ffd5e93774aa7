# `revert` forgot the date of a split

**Found by** a tester of the core. After a fine edition, a broad one and the fine one again, `revert 1` let broad diagnoses join. Coverage was 91%.

**Cause.** It compared only the catalogues.

**Fix.** It also compares the dates of splits and additions, and refuses if they differ.

**Test.** `tests/hub/test_later_commands.py`. **Cost.** None.
