# A second reading of changed tests

A model that wrote none of these changes read each one that altered an existing test, or CI, from `94c1516` to `d8e83bc`. It asked whether the test is as strict as before, with the
same limits, timing, workload and seed, and whether the old one was wrong. Two had become weaker.

| Change | Verdict | Why |
|---|---|---|
| `11e1c45`: the overrun test runs alone | Same test, on a quieter machine | CI's four selections collected 4,576, 266, 107 and 1 tests: each of the 4,950 once. With a stand-in for pytest, `make test-long` failed when any of its three parts did. The lone test is not run if an earlier part fails. It no longer shows that its limits hold beside other clusters. |
| `d98a633`: `faults/test_changed_nodes.py` | **Weaker; partly mended** | The old test was wrong: with a spare place, a hub may go on without a late node. Its assertion stays whole with no spare places. But the default case would have passed with an honest node unfinished in every answer. Three quarters of its answers must now lack only the changed node, where the worst run on record had 97.7%. The closing epoch is checked only with no spare places. |
| `cf8ea66`: `hub/muting/test_slower_plug_in.py` | **Weaker; mended** | The old test was right, and the fix gave up what it checked. It was moved to an epoch with a useful bound. With none, as before, 6 of its 8 cases fail. Those are now a known issue, and the other two run again. |
| `720f199`: `hub/test_nodes_being_checked.py` | As strict, of a rule that changed | A node's time for checks now comes back, so the old case, an hour later, is excused. A new case blames a node whose time is spent. The tests fail with an endless excuse, with one of 19 deadlines, and with none after a hub loses its links. |
| `a007829`: `hub/test_door.py` | As strict | No old assertion or figure changed. The stand-in caller gained a cost, which is 0 in the old tests. |
| `6a156a1`: `known_issues/test_record_numbers.py` | Stricter | The expected failure became a case of an ordinary test, with the same data and assertion. Two exact lists of remembered ids gained the new one, and are still exact. |
| `494900e`: `hub/test_confirmed_names.py` | As strict | A helper was split in two. |
| `7c42287`: the same file | As strict, of a rule that changed | Two cases asked for a miss under a name that outlives a merge, which a hub can't tell from a hit. They now expect a hit, in a test of their own, and the old test merges the other way round. It was only read. |
| `493846e`, `58696d1`, `79c4df5`: the page's confirmations, changes of hubs, the scripted hub | As strict | One more case, a helper that moved, and one more field. They were only read. |
| `3d82466`: `faults/test_checker.py`, `faults/test_recalibration.py` | Stricter | The checker is again, byte for byte, what it was before `513d878`. The old race was wrong to repeat its scores, as an unreported first try then looks like a return to them. Its workload differs only in the order of the same questions. In one run each with 3 and 5 hubs, all 10 and 16 epochs that were seen had distinct scores. It no longer sends one file twice. |

## Four tests that were strengthened

Each passed 10 of 10 runs, two at a time on one core, and failed with the fault in the last column.

| Test | What was wrong | Fails if |
|---|---|---|
| `hub/test_answering.py`, a blocked node | Three questions had three deadlines between them, so two could wait theirs out. Each must now end before its own. The deadline went from 2 s to 8 s, which only a failure waits for. | The hub sets no timers for receipts |
| `search/test_what_leaves.py` | It compared a node's mark with its own first 16 bytes, and passed a mark that was mostly fixed. | Half of the mark is fixed |
| `hub/test_standstills.py` | No test showed that live batches use the watch for standstills. | Either of the two lines that join them is removed |
| `epoch/test_whole_backups.py` | The fix for a garbled `behind` had no test. | The note is decoded strictly |
