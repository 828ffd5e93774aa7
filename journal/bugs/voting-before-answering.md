# A restarted hub showed "voting" before it answered

Found by the operator tester. With 3 hubs, 4 nodes and a budget of 0, a hub voted while `/health/ready` gave 503 in 5 of 6
restarts, for up to 0.35 s. The upgrade steps waited only for "voting". An outage of all hubs was not seen.

**Cause.** Voting needs only the other replicas. Answering also needs the table and the nodes' links.

**Fix.** `status` adds `not answering` to a hub that lacks the newest epoch or is over its budget, and the steps wait for that to
go. The field `voting` is unchanged: after a restore a hub must vote, and take a calibration, while it can't answer.

**Test.** `tests/cli/test_status.py`. No protocol change.
