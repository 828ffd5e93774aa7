# A node's record could freeze the node, or list a question twice

**Found by** a tester who read the fix for [the record's gaps](node-record-had-gaps.md), which caused both.

- With `record.required = false` and writes that took 20 s at two nodes of four, none of 10 questions was answered. The
  event loop wrote each line, whatever the setting. With that setting a thread now writes once a second, as in 0.5.0.
  The test of a hung write had been turned into one of a hung flush, and so missed it. Both are now tested.
- A question that a plug-in failed after its deadline had a `late` line with no caller, and a `declined` line. The
  recorder now marks the questions that it has written as late, and writes no question twice.

**Tests.** `tests/node/test_record.py`.

**Cost.** With `record.required = false`, a kill can again lose the last second of the record. Times were not measured.

**Not tried.** A brief wait for the thread before each reply would keep that second, but a slow disk would then delay
every answer of a hospital that chose otherwise.
