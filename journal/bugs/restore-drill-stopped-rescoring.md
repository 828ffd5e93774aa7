# A restore that lost nothing stopped automatic rescoring

**Found by** the tester of the operator's runbook.

**How it showed.** One replica restored its own fresh backup. A returning node then stayed muted, with no alert.

**Cause.** Hubs rescored nothing after any restore, in case it had lost something.

**Fix.** They wait only until all but the budget of members have been heard, and none shows a later epoch or order.

**Test.** `test_a_restore_that_loses_nothing_keeps_no_node_from_being_taken_back`.

**Cost.** None measured. If every node has also forgotten a real loss, hubs now rescore, as they already answered.
