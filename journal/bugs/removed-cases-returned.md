# A removed case still returned after a restore

**Found by** the second session's testers of [the fixes to restores](restores-that-did-not-restore.md).

**How it showed.** In three ways. Every node had restarted, and another profile calibrated. Or a calibration came before the only node
that remembered, and the case then stayed for good. And a hub that served the backup's epoch could send the case as a replay, which was seen by reading.

**Cause.** Nodes kept the list in memory. And a removal was dated by its epoch's number, so any later calibration seemed to have added the
case again on purpose.

**Fix.** Nodes store the list before they echo the next probe, and take it only from replicas. A calibration hears all but the budget of its
members before it asks anything, and plans again if one shows a new removal. Each removal has a stamp, and a calibration records the stamps
that it knew of. Any other removal is carried out by the next calibration, whenever it comes to light. Replays leave out such cases, and a node
gets none before it has shown its own list.

**Dropped on paper.** Storing the list with epochs' numbers would have taken cases out of every calibration after a fresh start, whose numbers begin at 1.
A removal that stands until the case is given again needs a second write beside the epoch's, and would drop a case with the same wording and another answer.

**Tests.** Two in `tests/end_to_end/test_restoring.py`, from the known issues. The late witness's now also deletes the other nodes' lists.
Two in `test_readded_cases.py` guard a fresh start and a relabelling, and `tests/hub/test_removed_cases.py` has the rest.

**Cost.** A new file on nodes, and a new optional field in a calibration. No change of protocol. A case that is given again in a file, while
no node that knows of its removal has linked, goes at the calibration after that node's return.

**Limits.** The list holds the last 2,046 removals. A node that missed a removal may be replayed that case, if it links to a restored hub before any
node that has the list. A hub that dies just as it writes the epoch may tell no node, and then only the profile remembers.

## Two faults in that fix

**Other patients of the same wording went too.** The operator's tester removed one of 20 cases of "chest pain". After a restore, the calibration
and the export had none of the other 19. Both memories named a case by its wording alone. They now add the answer if other cases of that wording
stay. The hubs note each name that editions have given the answer, and the profile notes the case's id and its listed answer. The script now keeps all 19.
The profile alone still misses such a case if its answer was reworded after the backup and has no lasting id. Its wording may also be replayed, as the other patients' is.

**An undecided removal was noted nowhere.** The tester of saved data paused two hubs as the epoch was written. The command failed, the epoch took
effect, and a restore brought the case back. Removals were noted only on success. A hub now notes one as soon as it has written the epoch, and
a profile also when the outcome is unknown. So a removal that failed in that way is carried out by the next calibration. One that "saved nothing" is not.

**Tests.** `tests/hub/test_removals.py`. No format or message changed.

**An export could come before the nodes.** A tester once exported from a restored hub that no node had linked to, and got the removed case. `cases export` now
waits 3 s for all but the budget of the members, and is then refused unless `--epoch` is given. The command can't tell a restored hub, so this holds for any hub.
It asks whether they are linked, and a node's list follows its link by one round trip. The test is in `test_exports_after_restoring.py`.
