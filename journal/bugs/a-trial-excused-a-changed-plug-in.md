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

## A row with no passes

Such a row, as from 0.5.0, went by the process that the hub last cleared, on whichever row. So a changed process that was scored afresh
could count after a `revert` to it, until a sample caught it. The tester found that by reading. Sweeping every such row would stop answers after each calibration at a hub of 0.5.0.

**Fix.** Only a `revert` brings back an old row. Before it proposes, it gives each row that has no pass one that names no process. Hubs share and store it as any other,
and then only a process's own pass excuses it. The last test in `tests/hub/test_passes.py` has a played node, and failed before. It was not run on real processes.

**Dropped on paper.** Having each hub look for the calibration in its archive. That reads every record before an epoch can serve, and fails after a pruning.

**Cost.** After such a `revert`, every node with models or a plug-in repeats the cases, even if it never restarted. A `revert` that a hub of 0.5.0 takes still has that release's fault.
