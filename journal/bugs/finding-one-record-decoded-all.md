# Finding one answer's record decoded all the others

**Found** by a tester at full size, where hubs explained 3 to 28 answers a second, and writes cut a flooded hub's answers.

**Cause.** Each explanation read and decoded every file of the journal, at every hub, and prepared its epoch again on the loop. Each confirmation decoded all the
summaries of its answer's second, twice, in a thread that competes with the loop.

**Fix.** `journal_times.py` remembers the times in each frame, and reads only what is new or wanted. The epoch in use is taken as it is. A block of summaries is decoded only if its bytes hold the time or the id.

| Processor time, ms, in three alternate runs | Before | After |
|---|---|---|
| An entry that two files of 15 MB lack, after the first look | 45, 44, 40 | 0.4, 0.4, 0.3 |
| A summary among 3,000 of its second, in six blocks | 51, 50, 52 | 15, 16, 15 |

With a small journal, a whole `explain` took 18 ms before and 16 after. Beside 800 questions a second on the hub's one core, it took 131 and 161 ms, in one run each: **no gain**.
Those are mostly turns of a busy loop. The rate at full size was not measured again.

**Left.** An old epoch's calibration is read for each explanation, and a miss opens every file of stored entries. Choosing files by their names would spare that, but a name need not be near its entries' times.

**Test:** `tests/hub/test_finding_records.py` counts decodes.
