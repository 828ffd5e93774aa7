# `hub remove` gave up an unlinked hub's summaries in silence

**Found by** a tester of the operator's tools.

**How it showed.** An answering-only hub gave 100 answers while no replica was in reach, and was stopped. `hub remove` said to delete it, and `audit`
then lacked all 100 with no warning.

**Cause.** A removed hub has 2 s to hand in its summaries, which needs a link. Nothing looked whether it had one.

**Fix.** `remove` looks, and says how to keep them: a backup of that hub's disk, restored on one replica. The operator must still take that step.

**What I decided against.** Refusing the removal. A hub that is cut off may be a stolen one, the released manual allows its removal, and the outside
check depends on that. Letting a removed hub link later would trust it again.

**Test.** `test_an_unlinked_hubs_last_summaries_outlast_its_removal` in `tests/end_to_end/test_adding_hubs.py` follows the advice, and finds the answer on another replica.

**A second look.** A hub that had just linked again, with more to hand in than 2 s carry, got no warning. A replica's link now counts only while it has no
`audit` alert, which it raises when catching up (`tests/provision/test_last_summaries.py`). For a hub with no link there is no fix, since the only copy
is on a disk that no replica reaches. That was later [fixed by deposits](../one-lost-disk.md), and `tests/hub/test_deposits.py` has the test.

**A third look.** The warning came after the removal, when the hub could no longer hand anything in. The command now waits up to 15 s for a replica to catch up,
and is then refused. `--force` serves for a lost or stolen hub, and only then is the expected failure reached.

**Cost.** One more call for the hubs' status. A script that removes a stopped hub needs `--force`.

**Why `--force` has no fix.** Three things are promised: a hub that reaches no other still answers, a removal needs no word from a hub that may be stolen, and a removed
hub is never heard again. By the first, some summaries are on its disk alone. By the other two, no message carries them off it. Only the operator can, with that disk's backup.
