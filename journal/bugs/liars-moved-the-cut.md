# Liars picked where the confirmed cases begin

**Found by** a reader of the rule's leads. With 1,000 starts to pick from, a simulation took the risk of a poor calibration from 0.07% to 0.44%.

**Cause.** The period began at the latest of the nodes' times but a budget, A. Liars know the cases, and could put that anywhere between honest hospitals' lags.

**Fix.** Fix K − A honest nodes, and call the latest of their times but A the *true start*. No liar can move it. Of all K claims, the latest but 2A is no later, and the latest but A is no earlier.
Cases now count from the first of those, and are *spare* up to the second: they set cutoffs, and each 19 lower the rank by one, as possible copies do.
So the cases include those from the true start, and the rank is no higher than theirs. No cutoff is then higher than theirs, and no new risk is taken.

The same choice reached three other things.

| What liars moved | Now |
|---|---|
| Which cases from files `--newest` kept | Each has a fixed lot, so fewer are part of more. Those that only the later start would keep are spare, and stay so. |
| Whether `--newest` stored a later period | It is applied before the cut |
| The 64 cases for steps, which were picked by their place | With a period, they are the 64 of lowest lot from files, or else the newest 64. Steps have half of their share of the risk, for that choice. |

The rest of what nodes report was read, and not run. A refusal that liars force is charged. A new fingerprint only makes fewer cases secret. A noise or an exclusion mark touches only its own node.

**Dropped on paper.** Rounding the start to a grid, and dividing the risk among its points. One hospital with no lag would then cost every calibration some 45 parts, and stop small ones.

**Tests.** The last in `tests/hub/test_indexed.py` and in `tests/hub/muting/test_steps.py`.

**Cost.** None in rank if hospitals index on one day with one lag, or if no more than a budget differ. If more than a budget, and at most two, have half of the others' lag, half of the cases add no rank.
Up to 2A nodes are silent on spare cases. Set sizes were not measured. No format changes. A stored calibration keeps its old start until the next one.
