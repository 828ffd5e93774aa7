# Extra cases outlived the confirmed ones beside which they came

**Found by** a tester of the operator's tools, with rare conditions that had come to be described by fewer signs.

| How it showed | Stratum covered | Cause | Fix |
|---|---|---|---|
| A file was added, and then replaced the confirmed cases | 18% | Those were looked for only while there was a period | With no period, all have gone |
| The period moved on, and 20 cases from a file stayed | 18 to 23% | Confirmed cases were noted only if there were no others | Both kinds are noted, and each of 64 ids stands for its share |

Both of the tester's cases now have the extra cases doubted, and cover 100%.

**Tests.** Two in `tests/hub/test_planning.py`, which failed before. **Cost.** Extra cases that came beside mostly confirmed ones must be given again once the period has moved past those.

**A fair file was refused** too, if no file was stored and it shared four of 1,000 rows with the extra cases. Up to 1% of a file may now be shared, which takes its misses from 5% to 5.05% at most.
The tester's file is taken, and the last test in `tests/hub/test_later_commands.py` failed before.
