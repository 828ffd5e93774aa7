# The upgrade revived some catches, and lost others

**Found by** a tester of the fixes to the core. It came in with [the fix before](caught-nodes-were-let-back.md).

**How it showed.** Nodes that 0.5.0 had caught and scored again were called changed, and each upgraded hub was unready for 80 to 95 s.
After `revert`, such a node counted against the very row that it had failed, and 0 of 60 answers held the condition that it had lost.

**Cause.** Reading the old file dropped the catch's replay key. It then bore on every row, and passing any one ended it for all.

**Fix.** It keeps its key, and becomes an ordinary catch if that calibration is served. In any other, the node counts, as it did. But
0.5.0 also forgot a catch when another node was scored, so the node is asked every stored case meanwhile.

**Tests.** `test_p1_a_rescoring_before_the_upgrade_stands_and_so_does_the_catch_for_its_own_row` and the next, in `tests/hub/test_catches.py`.

**Cost.** None in set size. A node that 0.5.0 had wrongly let back counts for up to 30 s, and then until its replays reach the lost case.
