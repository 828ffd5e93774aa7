# A removed case still returned after a restore

**Found by** testers of [the fixes to restores](restores-that-did-not-restore.md).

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

**That export counted nodes at one hub and read another.** The tester of the lone replica's rule restored three hubs, cut two off, and let the nodes link to the third.
The export added up all hubs' links, read a hub that had heard no node, and wrote both removed cases. It now reads only hubs that have enough links themselves.
The tester's script is now refused with `epoch_not_ready`, as the third hub alone can't tell that its orders are current. With one hub cut off, or none, it writes
398 of 400 cases. `tests/cli/test_export_hubs.py` fails if the links are added up. The cost is that refusal; no format or message changed.

## Open: a relabelled case of a shared wording

The tester of the late fixes backed up two patients with one wording, corrected one's label through a file, removed that case, and restored.
It came back under its earlier label. The removal names the later answer, and nothing links the two: a file replaces the cases, and `occurrence` holds only within one export.

**Tried, outside the product.** The tester's rule notes the answers that stay, and drops every other case of the wording. On a backup of dropsy and flu, it rightly
drops dropsy if that patient was relabelled and removed. If the *other* patient was relabelled, it drops both, and so loses a case that nobody removed.

**No rule on wordings and answers can be right.** Relabel a to c and b to d, or a to d and b to c, then remove c. The hubs see the same cases and the same
request, but a different patient must go. A fix needs a lasting identity for each case, in files too. Until then the case is kept, as it can be removed again.
The test is `tests/known_issues/test_relabelled_removals.py`.

## Open: three limits of the two memories

Each was admitted above with no test. All three still hold, and `tests/known_issues/test_forgotten_removals.py` shows them. No fix was tried, as none is both small and safe.

- **A replay before any witness links.** It sends only what that node scored in the calibration. Waiting for all but the budget's lists would change when every hub makes its first checks.
- **The list's 2,046 places.** It travels in one message of bounded size, so a longer one changes the protocol. The profile has no such limit.
- **The profile alone, and a reworded answer with no id.** The list of cases gives a profile no earlier names of an answer. The nodes' list does catch this case.
