# After a hub stood still, its backlog made honest nodes unfinished

**Found by** a CI run, on a quiet machine: `test_stalling_hub.py` with one spare place. It had passed an hour before, and passed
five runs side by side afterwards.

**How it showed.** The audit file had 31 of 51,922 answers with an unfinished node. The first came 46 ms after the hub resumed from a pause, and lacked one
or two nodes. Those had sent their receipts, and were late for later ones. Sets only grew.

**Cause**, inferred from those times. A resumed hub sends half a second of questions at once. A node that is scoring them misses the next batches'
receipt timers, so the hub took it for stalled, and gave up on it after a short grace.

**Fix.** A timer notices when a busy hub has stood still. For one deadline after that, a missed receipt is no reason to give up on a node that has the question.

**Test.** `tests/hub/test_standstills.py`, which tries the timer and the wait apart. The fault test is unchanged. It fails too seldom for the few runs since to show that this cures it.

**Cost.** A node that really stalls just then holds up those answers until the deadline. Not measured.
