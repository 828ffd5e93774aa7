# A restore undid the erasure of an answer that the backup had no diagnosis for

**Found by** the tester who recorded callers' requests, and a tester of saved data. After a loss of every disk, such an answer read as not erased, and
confirming it got 200. If the disks were lost within 10 s of the erasure, that confirmation stayed. The promise is 6 s.

**Cause.** The hub that took an erasure told the nodes at its next round only if there had been a confirmation. Otherwise it waited for the second
round, which is meant for a hub that has stopped. And what the nodes brought back was applied only to confirmations that the map held.

**Fix.** Every erasure is noted for the next round. `is_erased` asks the nodes' word as well as the map. A sampled answer's erasure is also written
back to the map. Without that, `--arrive-regardless` would have excused it as unconfirmed, where an erased diagnosis costs a rank.

**Cost.** One keyed hash for each draw and for each confirmation's request.

**Tests.** The last of `tests/simulation/test_diagnoses_kept.py`, and `test_an_ending_marks_a_restored_draw_as_erased_so_that_it_is_not_excused`.
