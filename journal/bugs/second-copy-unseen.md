# A second copy of a node showed only in a hub's log

**Found by** the author of the limit on how often one link may replace another. With one kit run twice, `status` said `ok`.

**Cause.** A link's ending is shown only while its node has no link, and the first copy kept one.

**Fix.** The alert `second_copy` names each node whose copy was turned away in the last minute.

**Cost.** None was measured.

**Test.** `tests/faults/test_second_copy.py`, which was an expected failure.
