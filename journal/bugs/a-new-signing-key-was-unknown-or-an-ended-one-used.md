# A replica did not know its new key, or went on with an ended one

**Found by** a tester of the replicas and the operator's tools.

**How it showed.** After `hub rekey` it could not start on an empty disk. From an older image it signed a certificate that no hub accepted.

**Cause.** Only its `data_dir` listed the new key, and it looked for an ended one only at its start.

**Fix.** The kit has the statement, and the command names that file too. A replica that hears that its key has ended starts afresh, and so stops with the reason.

**Test.** `test_a_replica_takes_a_new_key_while_it_is_down_and_stops_on_an_ended_one` in `tests/simulation/test_operated_replicas.py`.
