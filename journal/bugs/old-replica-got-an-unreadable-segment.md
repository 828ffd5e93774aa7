# A replica of 0.7.0 was sent a segment that it could not read

**Found by** a tester of the fixes to saved data. The fix that keeps lists' ids caused it, and it was never released.

**How it showed.** A replica of 0.7.0 was down over midnight, while upgraded hubs sealed lists with ids. Its `audit` then gave 500, and 4 of 4 confirmations got 503.

**Cause.** Format 2 was written without asking whether every replica reads it.

**Fix.** Reports say `reads_ids`. A volume with no catalogue stays in blocks until every replica has said so. Writing format 1 meanwhile would have lost the ids.

**Test.** `test_lists_are_not_sealed_beside_a_replica_that_cannot_read_their_ids`, in `tests/hub/test_segments.py`.

**Cost.** Until the last replica is upgraded, upgraded hubs neither seal nor archive such volumes. With an archive, or a segment's worth waiting, they raise the `audit` alert.

**A mistake.** I first put the field beside `reads_segments`. Messages are arrays, so 0.7.0 found every report malformed. The unit tests passed, and only the tester's script showed it.
