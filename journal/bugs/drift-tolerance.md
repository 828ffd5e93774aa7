# A node that restarted with other scores passed the drift check

**Found by** the review that opened the round.

**How it showed.** Ten nodes ran a plug-in with weights from 0.5 to 0.85, and restarted with them reversed. Nobody was
missing, and coverage fell to 6-10%. Evening out supports under 16 gave 93% at a cap of 1%.

**Cause.** A replay could differ from its record by a flat 16 of 1,024. That is the largest step of rounding, which
applies only from 256 up. It was more than the first scorer's whole range.

**Fix.** `hub/nodes/repeats.py` allows each value one step of the rounding at that value. A scorer whose range is a
single step can still change within that, so hubs also keep each node's shifts at the right answers, and run a sign
test on them at 0.1%. A new link whose replies are near but not the same is asked up to 64 questions before it counts.
The calibration's own second asking uses both tests. In a full sparse reply, a near tie may swap the last place.

**Tests.** `test_p1_a_change_is_caught_however_narrow_the_scorers_range` and its neighbours in `tests/hub/test_drift.py`.
Both of the review's scripts now end with every node missing and every question refused.

**Ideas that were dropped.** Exact equality fails honest models with noise in the last bits. Counting how many values
moved fails a scorer whose equal weights sit on a boundary, where noise moves half of them.

**Cost.** A plug-in whose noise is over one step, but under 16, now counts as down. A noisy node answers up to 60 more
replays when it connects. A node that repeats itself exactly is asked what it was before. No format changed.
A replay is still a sample: a change to few questions is found only after several checks.

## Noise at ties

The suspicion was that noise at ties could trip the test for a lean, and it could. Sixteen equal weights get exactly 64 each, and noise
can only lower that. So a scorer whose ties were broken at calibration, and exact when asked alone, shifted only upwards, and counted as down.
A rise within rounding can't cost coverage, so only a fall is now a lean. That also halves the test's false alarms. The reverse case is
still caught, and should be, since a cutoff can lie on the tie. `test_ties_that_noise_broke_at_calibration_are_no_lean_and_the_reverse_is_one`.
