# A restore never ended beside an answering-only hub

**Found by** the tester of the operator's runbook.

**How it showed.** In two ways, and no hub answered in either. With a case removed and an order given since the backup,
`calibrate` was always refused. With more members gone than the budget, its epoch was saved and never served.

**Cause.** Replicas turn such a hub away while orders are lost, since it may have been removed. The command asked every
hub whether an epoch was lost, and that hub's refusal outranked the replicas' replies. And the roll call needed that
hub, while the loss ended only after the roll call.

**Fix.** The command asks only voting replicas. That also keeps it from reading a lost epoch at the answering-only hub.
An operator's calibration ends the loss once it is saved, and then waits again for its acknowledgement.

**Dropped on paper.** Letting the hub link during the loss, which would let a removed one in before the operator could
remove it again.

**Tests.** Two in `tests/end_to_end/test_restoring.py`.

**Cost.** In the second case, the command first waits out its 10 s for pins. A profile that has noted removals asks
every hub for its status before it calibrates. Unmeasured.
