# Extra cases became ordinary ones beside any other row

**Found by** a tester of the core, who added 1,500 extra cases and 20 others in one file. Coverage was 89%.

**Cause.** Hubs refused only a file that had nothing but extra cases.

**Fix.** A file that shares wordings with them is also refused if it has clearly more of their answers than the stored cases do. Refusing every overlap would refuse a fair file from the same period.
A few such rows, within two standard errors, still pass, as they would in any file.

**Test.** `tests/hub/test_later_commands.py`. **Cost.** A fair file that overlaps them can be refused by chance.

**With no file left.** A tester of the fix got 86% once `--newest` had replaced the file. Nothing then shows what is usual, so a file that shares over three rows with the extra cases is refused, even a fair one.
