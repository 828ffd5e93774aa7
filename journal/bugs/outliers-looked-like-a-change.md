# A noisy node's outliers were taken for a change

**Found by** a tester of the replay check, in simulation.

**How it showed.** Of 200 unchanged nodes that are wrong thirtyfold on one call in 200, 6 were caught within 2,000 replays.

**Cause.** One window of 64 replays decided whether replies moved too much. A run of outliers can fill one, and a hub looks at thousands.

**Fix.** Such a window now brings 64 more replays at once, and the last 128 decide, by a lower limit: 1.75 squared noises for each, in place of 2.

| Simulated nodes | Before | Now |
|---|---|---|
| With those outliers: caught, of 200 | 6 | 1 |
| With normal noise: caught in 1,000 replays, of 200 | 0 | 0 |
| Reversed on every call: median replays until caught | 11 | 12 |
| On one call in 5 | 44 | 52 |
| On one call in 10 | 93 | 117 |

All 40 nodes of each changed kind were caught, before and now.

**Test.** `test_a_run_of_outliers_in_one_window_is_no_change` has three of the six.

**What is left.** An unchanged noisy node can by chance send just what a changed one would. So any test that catches a change in finitely many replays
has false alarms, and fewer of those cost slower catches. A false alarm costs a missing node, and can spend that node's share of nightly tries. It costs no coverage.

## Outliers on record

The one in 200 was not the node's outliers, but the record's. A calibration keeps the lower of two replies that are far apart, so five of 300 cases had a
low outlier on record. Every replay of those rose by 39 levels, and counted as a wild reply. A far rise now counts only the first time in a row for each case.

| Simulated nodes | Before | Now |
|---|---|---|
| Wrong on one call in 200: caught, of 200 and of 400 | 1 | 0 |
| On one call in 100: caught, of 200 fresh seeds | 30 | 4 |
| Reversed on every call, one in 5 and one in 10: median replays until caught, of 40 nodes | 7, 55, 114 | The same |

`tests/known_issues/test_unseen_changes.py` has those four in 200.
