# A plug-in that failed in one service showed as sound, and `may-stop` caused an outage

**Found by** a tester of the operator's tools, after [each service got its own readiness](all-well-while-a-second-service-refused.md).

**How it showed.** One node raised on every question of the second service. `status` said "0 of 1", `member may-stop` let another go, and all 37 of that service's next questions were refused.

**Cause.** A node's run of failures was kept once for all services, so any reply in the other ended it. I had divided only the count of refusals.

**Fix.** Runs are kept by service.

**Test.** `test_a_node_that_fails_in_one_service_is_missing_there_alone`.
