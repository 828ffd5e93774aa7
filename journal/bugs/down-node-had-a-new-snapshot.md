# A node that was down at calibration was said to have a new snapshot

**Found by** the review that opened the round. This entry was written later, from the commits.

**Cause.** `status` compared the node's newest fingerprint with the epoch's. A member that was down has a seat and an empty fingerprint, so any snapshot differed.

**Fix,** in `81d0a94`. With no fingerprint in the epoch, no snapshot is called new.

**Test.** `test_a_node_that_was_down_at_calibration_is_not_said_to_have_a_new_snapshot` in `tests/end_to_end/test_restoring.py`.

**Cost.** Not measured. Only that field of the status changed.
