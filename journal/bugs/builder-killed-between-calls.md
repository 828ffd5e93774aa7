# A builder that died between two calls left the hub with no epoch

Found by the review that opened the round. The next call started a new child, which held no calibration. The hub saw a
running child, took it to hold one, and failed with `AttributeError` at every retry. No alert rose.

The worker now knows which child made its object, and refuses to ask any other. The next try hands the calibration over
again. While an epoch can't be prepared, the `replication` alert says why.

The test is `test_a_child_that_dies_between_two_calls_costs_one_try_and_is_reported`. The fix costs nothing.

**A child that is killed in mid-calibration** gives the caller 500 `internal_error`, as a tester saw. That is no bug: api.md gives
that code for a hub's own failure, and says to try another hub. This is from reading, and the case was not run again.
