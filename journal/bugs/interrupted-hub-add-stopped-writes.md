# Ctrl-C during `hub add` stopped writes for good

**Found by** a tester of the replicas and the operator's tools.

**How it showed.** The hubs had saved a second replica, whose kit was not yet written. Repeating the command needed a write, which needed that replica.

**Cause.** The repeat told the hubs again, and the first reply waited 10 s for a view that could not form.

**Fix.** A repeat for a listed replica only writes its kit, with the authority's token if hubs trust no other. The reply no longer waits. My first version still told the hubs if the kit was there. The random stories showed that a third replica can be needed just as a second is.

**Test.** `test_the_addition_of_a_second_replica_is_cut_short` and `test_commands_that_faults_cut_short_are_finished_by_a_repeat` in `tests/simulation/test_operated_replicas.py`.
