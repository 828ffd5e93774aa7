# Replicas waited for ever for one that they had removed or revoked

**Found by** a tester of the replicas and the operator's tools.

**How it showed.** It took a failed `hub remove --stolen`, such a removal of one of two, or one crash during a plain removal with no witnesses.

**Cause.** Links followed the statement or the revocation at once, but a view still needed the old list's replicas.

**Fix.** A view of every replica of the later statement needs no other, and `--stolen` hands hubs the statement before it revokes or saves. Until that view forms, the removed replica counts as a lost disk. See [the one statement](../one-statement.md).

**Test.** `test_a_stolen_replica_is_removed_while_another_is_down`, `test_one_of_two_replicas_is_removed` and `test_a_replica_crashes_as_it_hears_of_a_removal_with_no_witnesses` in `tests/simulation/test_operated_replicas.py`.
