# A trial excused a changed plug-in

**Found by** a tester of [the shared sweep](each-hub-swept-alone.md), which had caused it.

**How it showed.** An operator ran a trial on other cases. A node restarted having lost a condition that only the stored cases have, and the trial was run again.
The node then counted. With one liar, 0 of 60 sets for that condition held the diagnosis.

**Cause.** A process was given all of another's rows once they shared one. But agreeing on some cases says nothing of others. A `revert` had the same fault with no trial,
if the changed process had repeated the newer cases.

**Fix.** A pass counts only for its own row and process. Leaving out trials would have left the `revert`. The tester's case now has 60 of 60, and the node is caught.

**Tests.** The last two in `tests/hub/test_passes.py`. The one on `revert` used to require that a restarted, unchanged node be asked only a sample, which was the fault itself.

**Cost.** After `revert`, a plug-in that has restarted since it last gave or repeated that calibration's cases must repeat them all. If more than the budget must, answers can stop meanwhile.
That was not timed.

**What is left.** A row with no passes, as from 0.5.0 or after a case was removed, goes by the process that the hub last cleared, on whichever row. So a changed process that was scored afresh
can count after a `revert` to such a row, until a sample catches it. The tester found that by reading, and `tests/known_issues/test_unseen_changes.py` shows it on a played node.
No fix was tried. Sweeping every such row would stop answers after each calibration at a hub of 0.5.0.
