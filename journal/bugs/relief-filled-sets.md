# Skipping a half-idle plug-in filled sets, and got it muted

**Found by** a tester of the core. One token asked at half of a slower plug-in's capacity, in an epoch with no cap. Then 11 to 19%
of answers held every candidate, and the node was muted within 20 s. `932df4e` had neither, so the earlier relief caused it.

**Cause.** A hub skipped the node once about one call was ahead, which random arrivals often give. With no useful bound, a skipped node's whole vote fills the set.

**Fix**, the tester's. With no useful bound, a node is skipped only at half of the deadline, as before. The tester's script then gave 0 and 3 of 300 unfinished,
and muted nobody. The test is `test_a_short_queue_is_skipped_only_if_that_cannot_fill_the_set`. The older test beside it now gives its epoch a useful bound.

**Cost.** With no useful bound, a real flood can make that node a staller again. A second reader found that a node 1.7 times as slow as the rest is enough, through one hub.
The six cases of the older test that show this are now in `tests/known_issues/test_slower_plug_in.py`.
