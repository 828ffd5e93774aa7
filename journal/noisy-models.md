# A noisy node pays for what its noise can hide

**Decision:** a calibration measures each node's noise in levels, and stores its levels for the right answers lowered by that much. Replays test for what this does not pay for.

## The problem

A batching server gives slightly other numbers for the same question. Hubs allowed one step of rounding, so such a node counted as down, and a consortium of them could not calibrate. Simply allowing more is unsound: a shift that hides in the noise lowers coverage, and nodes that run the same model shift together.

## The argument

Fix the honest group. If its replies are a random function of the question, drawn alike at calibration and live, a live total is exchangeable with the cases' totals, and the rank's proof holds as it is.

Now let node i's live level for the answer be at most a(i) worse than such a draw. A ramp never rises with the level, so its live vote is at least the vote of that draw plus a(i). The stored levels are draws plus a(i). So the live total is at least one that is exchangeable with the stored totals, and the set covers. Every table and floor reads the stored levels, so none had to change.

a(i) is measured on the same cases. For any fixed true shift within it, the cutoff is at most the one for that shift, which depends on no measurement. So the rank pays nothing. A liar that feigns noise only lowers its own row, as it always could.

The argument stops at a shift of more than a(i) on some questions. There, as for exact nodes, the replays are a sample.

## The limits

A reply's *square* is that of the answer's move, or the mean for all candidates if that is more. The noise is the root of its mean, rounded up, so a fall varies by at most one noise. The mean of 64 then varies by an eighth, and the limit of a half is four deviations from both no shift and a shift that is not paid for.

| Tried or considered | Result |
|---|---|
| A wider tolerance for each reply | One outlier at calibration could never be repeated, and would keep the node out for good. |
| Only the answers' mean fall | A sharper scorer raises easy answers and lowers hard ones. The squares catch it. |
| Pooling all nodes' mean falls | It finds shifts that are already paid for, and would stop a consortium for them. |
| **Pooling only the hardest eighth of the cases** | No node sees enough of those alone, and they set the cutoff. The budget's worth that fell most are left out, or liars could take every noisy node away. Liars can still mask it, so the argument doesn't use it. |
| Large falls counted at the usual four replays in 22 s | With 5% of answers lost, the first 64 replays caught 0 or 1 node of 40. Each new large fall now brings 128 more at once. |

## Simulation

`benchmarks/noisy_nodes.py SCORES --seed 1`, on 40 general hospitals of 50,000 notes and seed 78. The limits were set on seed 79. Every chance gets normal noise of 3 levels, which is measured as 5.2, and all nodes then drift alike.
The cutoff covers exactly 95% with no drift, so the rank's own margin is not in these figures. Coverage is what it would be if no node were caught.

| Drift, in noises | Covered, unlowered | Lowered | Worst of three tries | Caught at once, of 40 | In an hour |
|---|---|---|---|---|---|
| None | 95.0% | 96.1% | 96.0% | 0 | 0 |
| Answers fall by 0.25 | 94.6% | 95.9% | 95.7% | 0 | 4 |
| By 0.5 | 94.3% | 95.6% | 95.5% | 23 | 40 |
| By 1 | 93.3% | 95.1% | 94.9% | 40 | 40 |
| The hardest 10% fall by 1 | 93.4% | 95.1% | 94.9% | 35 | 40 |
| The hardest 6% fall by 2 | 94.0% | 94.3% | 94.2% | 28 | 40 |
| Chances to the power 1.02 | 94.7% | 95.9% | 95.8% | 0 | 0 |
| To the power 1.1 | 93.3% | 95.0% | 94.8% | 40 | 40 |
| 1% of answers are lost | 94.2% | 95.2% | 95.1% | 0 | 5 |
| 5% are | 90.3% | 91.4% | 91.3% | 39 | 40 |

Lowering keeps 22% more wrong candidates at that noise, and 4.5% at half a level. With no drift, no node was caught in an hour at either, nor with heavy tails (`--noise 0.5 --tails 3`).

**Left open.** Answers that are lost outright on 1% of questions go unseen for hours. At half a level of noise that gave 94.4%, which only the rank's margin covers. An exact node is caught at its first such replay.
Retries are not in the argument: they cost at most 0.2 points here, with noise that is independent between nodes. A node that is noisy on too few cases for the repeats to show is held to exactness, and will be caught.

## Liars that mask a fall

A pooled sum can be cancelled: 8 liars that rose on hard cases hid a fall of two noises at all 32 others. A count can't be. So it is now also enough that more nodes than the budget, and than chance would give,
each fell by 2.5 deviations. With normal noise and liars helping, that is a false alarm in under one window in a million.

`experiments/masked_drift.py` draws 500 single windows, with 8 liars rising as far as counts. A fall of 2 on the hardest eighth showed in all, and one on the hardest 6% in 89%. A fall of 1 on the hardest tenth, which is paid for,
showed in 40%. With no drift and the liars falling, none did. A fall that only 13 of 40 nodes share can still be masked. Its cost in coverage was not measured.

## On llama.cpp

With 8-bit weights, its embeddings depend on the batch. Seven nodes on one server were found exact in one calibration and noisy by one level in a slower one, after which all of them counted. My reading is that at full rate the server joined the lone repeats to the batch before them. So a lone repeat now waits for that batch.
A server that other clients keep busy throughout can still hide its noise from a calibration.

## The deadline

A node counts at calibration if it answers half the cases in time, so a deadline passed that then refused 119 of 300 questions. The repeats' waits were my first measure of the need, but they come at full load: they gave 1,966 ms for nodes that needed 106 in a later run. So cases are asked one at a time, unless the repeats were quick.

## Lost answers, with the served rule

I expected the rank's margin to cover what went unseen. It did not. The benchmark now has the whole rule at the paid rank, with 8 liars hiding the answer, and replays only the 1,000 cases that a hub keeps.
These are for seed 79, half a level of noise, and a step at level 72.

| Answers lost | Served coverage | Caught in an hour, of 40: before | Now |
|---|---|---|---|
| None | 96.4% | 0 | 0 |
| 0.5% | 96.0% | Not run | 0 |
| 1% | 95.5% | 0 | 39 |
| 2% | 94.5% | 9 | 40 |

The sign test wanted ten falls, and 128 more replays seldom found the next. Falls of over 24 levels and 12 noises are now also counted apart. Five of those are enough, and each new one brings 1,024 replays.
Paying in the rank was dropped on paper: a point and a half would take it from 411 to about 260 in every noisy consortium.

No test can see a change on questions that it doesn't replay. With 250 nodes a hub keeps 256 cases, so five falls are 2% of them.
