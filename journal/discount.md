# Where an attack's size comes from, and the discount

**Decision:** a calibration may leave out of its table the nodes that hold its cutoffs down, and pays for that in the rank. Nothing else that a hub could do paid.
Unless it says otherwise, figures are estimates for seed 79 at 50,000 notes, with 40 nodes and 10,000 cases. The scripts are in [experiments/discount](experiments/discount).

## The factors

| Step | Size | Factor |
|---|---|---|
| The nodes' mean chance, at a miss rate of 5% | 9.0 | |
| At the rank that pays for the risk | 11.0 | 1.22 |
| The union of groups, on a step that can bear an attack | 17.0 | 1.55 |
| 11 whole votes, after an honest calibration | 24.1 | 1.42 |
| The liars also gave every answer nothing | 40.4 | 1.68 |

The fourth row is the floor for this scorer and this family of rules. Those liars calibrate honestly, and then add only candidates that over half of the honest nodes approve.
The last factor is the largest, and it is the only one that leaves a trace at calibration.

## What did not pay

Each was tried alone, by `offsets.py`. Those marked * learn from 2,500 cases that the rank doesn't count, which alone costs 5%.

| Change | After zeros | After honest scores | Calm | Rare answers covered |
|---|---|---|---|---|
| None | 40.4 | 24.1 | 17.0 | 90.0% |
| The ideal shift for each node | 40.8 | 23.5 | 17.0 | 89.8% |
| The ideal shift for each node and condition, unpaid | 37.9 | 22.6 | 16.8 | 90.6% |
| That, from a node's own chances and the labels * | 40.8 | 25.3 | 18.5 | 89.2% |
| Favouring common conditions * | 41.2 | 25.0 | 17.5 | 89.0% |
| Chances to the power 0.8, and 0.5 | 41.0, 47.6 | 25.8, 29.3 | 18.8, 20.6 | 90.8%, 90.6% |

Nodes' errors near the cutoff have a deviation of 20.6 levels. A shift for each node and condition leaves 18.7, so there is little to learn. The ideal shifts also read the other nodes' replies,
through which liars who know the cases could steer them. A power of 0.65 took 16% off the old fit, and the new fit already has that gain.

A limit on what a reply may approve was dropped on paper. A liar needs about as many names as an honest node uses.

## The discount

Leaving out the true liars takes 43 to 23, with the lower rank paid: 347 for 416. The proof is muting's, with k allowed past the budget.
The fifth of the spare risk that powers used to have pays for that, so no other rank moved. The hard part is to choose, since liars can frame weak honest nodes.

Cells are the worst of about 20 to 30 attacks. The last column has six more hospitals that each lack many conditions.

| Chosen by | Random liars | The best-informed | Small hospitals too |
|---|---|---|---|
| No discount | 42.6 | 51.7 | 58.8 |
| Each node's votes on the cases near the rank (at fixed steps, with another random draw) | 34.1 | 56.9 | |
| The least regret against knowing the liars | 37.8 | 39.3 | |
| That, leaning to the band that explains most | 37.8 | 39.3 | 66.3 |
| Leaning further | 48.7 | 57.5 | 66.3 |
| **The least share of each band's prize** | 33.7 | 36.2 | 46.8 |
| That share counted 20 times, and not 6 | 33.7 | 36.2 | 58.6 |

- The first way was worse than nothing. Liars backed the hopeless answers, hid only those that weak nodes missed, and got 11 honest nodes left out.
- Regret asks too much for bands that are not the liars, so 6 of 8 could hide in turn and stay.
- A band's prize is the old worst case for that band, which it can't move. The search adds the band that would gain most by the leading option. Those two changes were made together.
- The best attack now sits just under the bar, with 4 or 5 liars hiding in turn.

`attacks.py` has the final form, with a slightly different list of attacks: 42.9 to 33.2, 51.9 to 36.5, and 53.0 to 42.2.

**The new attacks found an old fault.** `brink` lowers the cutoffs in whole votes while the liars look like the best nodes. On seed 78 it got a short ramp chosen, and sets of 59, where the worst known had been 54.5.
The search may now return another ramp with no discount, which gives 40.6. Seed 79 shows the same with the best-informed liars. So seed 78's figure is not wholly untuned, and another draw of liars gave 43.3.

**What it costs.** A weak honest hospital can't be told from such a liar. With six small ones and no liars, eight nodes were left out, and calm sets went from 15.7 to 18.6 or more.
That is why it is not a muting: it takes no place and no strike, and strata still hear the node. The search took about 2 core-seconds, so a quick look comes first, and wants a saving of a fifth.
That look let `scapegoat` keep 15.4 at 2 million notes, where the worst had been 14.4. A bar of a tenth is untried.

At 250 nodes no discount was chosen, even for 50 nodes of zeros. The rank must there pay for C(200, 50) groups.

## `size_bound` after a flooded calibration

It was 202 for a true 46. The flooders are now left out, and it is 61 for a true 25. No sound bound is much lower: the same replies could come from 8 useless honest nodes,
and 8 others could then lie. A test lets those others reach over 80% of the bound. Flooders that stay in got 40 for a true 22.

## A scale for each node

This was meant for consortia that mix scorers. The scale gave every node the same mean number of candidates at each level. It needs no labels, and only 64 cases that the rank doesn't count.
`scales.py` tries it where half of the hospitals use a small real model. Cells are calm, stalled and attacked, each at its best ramp. A half has a budget of 4.

| Held-out split | Mixed | Its better half alone | Mixed, and scaled |
|---|---|---|---|
| Banking77 | 18.2, 28.1, 41.4 | 17.2, 21.4, 28.1 | 19.0, 25.1, 39.8 |
| CLINC150 | 10.3, 22.7, 64.2 | 10.1, 19.8, 29.2 | 11.2, 23.5, 55.4 |
| Phenopackets | 9.7, 106, 158 | 12.4, 101, 147 | 11.0, 128, 181 |

So calm sets are already about the better half's, and this scale is not served. [A later one](node-steps.md) is. Under attack a mixture is up to 2.2 times worse, with twice as many liars.

It would pay for scorers that are far too sure. With half of the general hospitals' chances raised to the power 2.5, a flood gave 117, and 28 once their levels were mapped to the others' breadth.
Raised to 0.3 they gave 34, and 27. I first found that flat scorers *improved* the sets by a fifth. My script had calibrated on the changed levels and tested on the old ones.

## A second search

[sweep.py](experiments/discount/sweep.py) tries 18 attacks by random liars, and 18 by the best-informed. Cells are the worst estimate for each, on seed 79. *Close* hospitals have 60% of their differences taken out, to stand for large ones.

| Setting | 50,000 notes | 400,000, old fit | Close | Six small hospitals, and their honest stalled size |
|---|---|---|---|---|
| As it was | 31.9, 38.9 | 36.0, 42.1 | 18.8, 19.2 | 45.3, 68.9; 18.1 |
| The quick look wants a tenth | 31.9, 38.9 | 36.0, 42.1 | 18.3, 19.2 | |
| **A twentieth** | | | 17.2, 18.2 | |
| That, with 6 ramps and 5 discounts | 31.9, 38.9 | 36.0, 42.1 | 17.2, 18.2 | 45.3, 68.9; 18.1 |
| That, with the share counted 20 times | 29.7, 38.9 | 36.0, 39.8 | 17.2, 18.2 | 48.6, 68.9; 24.5 |

The last row gains 6% at best, and discounts ten honest hospitals in a consortium with small ones. So only the twentieth is served.

The ramps' shape has nothing left. With hindsight, steps 2 levels apart gained at most 1%. A width of 2 or 16 was within 5% either way, and 32 lost up to a quarter. Half a vote for suspects might hedge better than a discount, and is untried.

## Why measured sizes passed `size_bound`

It is sampling. One set's size has a deviation about as large as its mean, so a mean of 1,000 is off by 3 to 4%, on each side of the comparison. [excess.py](experiments/discount/excess.py) measures the same attack on the bound's own cases.

| Notes, and liars' calibration | `size_bound` | On its own cases | On three other thousands |
|---|---|---|---|
| 2 million, honest | 11.8 | 11.7 | 12.2, 11.8, 12.4 |
| 2 million, `scapegoat` | 14.9 | 14.9 | 15.4, 14.9, 15.6 |
| 50,000, honest | 28.9 | 27.1 | 30.1, 26.4, 29.4 |
| 50,000, `brink` | 36.2 | 36.0 | **40.6**, 34.7, 39.1 |

The 12% was that one cell, with standard errors of 1.5 and 1.7. I had suspected liars who hide from the bound's search. But the weakest eight, calibrating `hush`, `steer` or `brink` on seed 79, came within 1% of it and never over.
