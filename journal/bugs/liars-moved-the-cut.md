# Liars picked where the confirmed cases begin

The fix below was undone. The rank now [pays for the choice](../proof-from-real-questions.md#which-confirmed-cases), and
`tests/hub/test_windows.py` adds up the risk of every start that a liar can pick.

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

## Why it was undone

A tester of the fix upgraded two of five honest plug-ins, after 97% of a sample had been confirmed. All 315 confirmed cases were then spare. Their charges took
the whole rank, so `calibrate` and `cases remove` were refused and a node stayed missing. With all confirmed, the rank fell from 17 to 1, and both nodes were discounted.

Two repairs were dropped on paper. Charging the dearest start, and not the sum, still leaves that rank of 1, and over a budget of nodes silent on spare cases.
Leaving spare cases out when they cost too much gives liars the choice again.

Plain use met the new fault, and the old one needs liars who know every honest score. So the period again begins at the latest time but a budget.
The fixed lots, the order of `--newest` and the cases for steps stay. `tests/known_issues/test_moved_cut.py` shows the open fault, with the fix's own assertions too.
The last test in `tests/hub/test_indexed.py` failed with spare cases.

## Two more on paper

- **Let the operator's `--since` fix the start, and refuse a later cut.** Liars then force the refusal, and its advice carries their choice. Every night would also stop once hospitals index.
- **Count each hospital as silent before its own time, with no cut.** Cases that more than a budget have indexed then score as misses, so one nightly index fills the sets.

Neither was built. The last day of a lag now [ends at the same moment everywhere](last-day-ended-too-soon.md), so hospitals with one lag and one last day leave liars no choice.
