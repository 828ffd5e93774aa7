# A restored replica began its incarnation late, and an epoch's number was used again

**Found by** `test_no_number_is_used_again_when_every_hub_and_node_loses_its_disk_twice`, in a full run of the tests. No release had it.

**Cause.** To spare a flooded hub, a node's echo had stopped waking those who wait for the orders. The start of an incarnation waits for echoes there, so it went on only at its next look, 0.1 s later. The test's calibration came first.

**Fix.** It wakes for echoes too.

**Not checked.** The test proposes an epoch directly. I did not try whether an operator's `calibrate` can also come before the incarnation.
