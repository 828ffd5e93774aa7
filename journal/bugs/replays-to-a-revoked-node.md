# A hub that was behind replayed cases to a revoked node

**Found by** a tester of the core.

**How it showed.** A hub was cut off from the others, and a node was revoked. The hub refused questions, since nodes showed newer
orders, but it sent the revoked node 12 labelled cases.

**Cause.** Only questions waited for the orders. Replays needed only that the orders had once been current.

**Fix.** No round of replays begins while a node shows orders that the hub has yet to reach.

**Test.** `test_no_case_is_sent_while_nodes_show_orders_that_the_hub_lacks` in `tests/hub/test_drift.py`.

**What is left.** Orders that a restore has lost for good don't stop replays, since the calibration that ends such a loss needs them.

**Cost.** A node that links meanwhile is checked only once the hub has caught up.
