# `status()` gave no epoch from a hub that had just started

**Found by** a tester of clients and connectors: in 35 of 707 calls after wipes, and 1 of 573 after restarts.

**Cause.** The client passed over a hub in an older epoch, but not one in none.

**Fix.** No epoch counts as the oldest. The test is `test_y1_a_status_passes_over_a_hub_that_has_no_epoch_yet`.

**Cost.** A client that has seen an epoch, and reaches only such a hub, waits 10 s and raises `EpochNotReady`. `statuses()` still shows that hub.
