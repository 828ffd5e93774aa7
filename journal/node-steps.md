# A step for each node

**Decision:** where many scorers are far surer than many others, a calibration may give each node its own step. That mends a wrong scale. Nothing that was tried mends a lack of knowledge.

## The problem

I expected [the discount](discount.md) to keep a mixed consortium near its better half. It doesn't. With honest replies it left nobody out, in any mixture below, and it was right not to:
20 nodes must then face the same 8 liars and 3 stalls, at a rank that pays for C(32, 16) groups.

## What was tried

`experiments/node-scales/kinds.py` gives these estimates, on seed 79 with 2,500 cases. A cell is calm, and then with 11 whole votes at random. In the first three columns, general hospitals have 50,000 notes.
*Sure* raises half of their chances to the power 2.5, and *flat* to 0.3. In the last two, half have a real embedding model.

| | All alike | Sure | Flat | Banking77 | CLINC150 |
|---|---|---|---|---|---|
| One step for all | 21, 36 | 32, 117 | 22, 49 | 27, 38 | 17, 56 |
| The worse half discounted | 70, 150 | 70, 150 | 70, 150 | 35, 46 | 29, 72 |
| **Each approves equally many candidates**, on 64 cases | 25, 49 | 25, 50 | 28, 51 | 28, 44 | 17, 63 |
| Each approves equally many answers, on 100 cases | 25, 86 | 25, 65 | 26, 104 | 28, 46 | 27, 56 |
| That, on 250 | 36, 53 | 31, 55 | 37, 55 | 28, 45 | 29, 71 |

I had guessed that labels would win, since a node that knows nothing would approve everything and so drop out for free. But the step belongs near a node's 98th percentile, which a few hundred labels place badly.
Counting candidates needs no label.

## Why it is sound

The natural scale maps each node onto the median one. But liars know the cases and can move the median, which would be a choice that no rank pays for. So the targets are 20 fixed breadths.
Given the 64 cases, an honest group and a breadth are a fixed function of a question. Those cases stay in the table, where they can only lower a cutoff whose rank is for the others.
The ramps had left 1/52 of the risk unused, so no other rank moved.

Whoever can make a node miss some of the 64 could choose among its steps. So such a node gets no vote, and is paid for as if discounted. The price is that slow nodes which often miss cases make steps lose.

Steps are offered only if more than a budget of nodes lie a factor of 4 from more than a budget of others. Testing each breadth alone let like scorers through at one or two, so a third of the breadths must agree.

## With the hub's own choices

`python -m benchmarks.model_halves`, on seed 78 and the public sets' seed 0, with at most 2,500 cases. Cells are calm, 3 stalled, and 11 whole votes after the worse of an honest and a zero calibration.
A half alone has a budget of 4, so it meets half of the attack. Coverage was at least 96%.

| The other half | The better half alone | Mixed |
|---|---|---|
| Is sure, with no steps allowed | 25, 28, 61 | 29, 41, all |
| Is sure | 25, 28, 61 | 28, 31, 130 |
| Is flat | 25, 28, 61 | 23, 27, 69 |
| Has errors of 3 bits | 25, 28, 61 | 26, 30, 78 |
| Replies to another question | 25, 28, 61 | 50, 70, all |
| Banking77: has no model | 20, 21, 30 | 27, 30, all |
| CLINC150: has no model | 20, 22, 34 | 27, 32, 66 |
| Phenopackets: has the model | 14, all, all | 9.6, all, all |

After an honest calibration, steps took the sure mixture's attack from 114 to 58. On Banking77 a zero calibration got no cap chosen, probably since every ramp's attack there is over half of the candidates.
An honest one gave 42, as both did on the tuning split.

**Left open.** Under attack, a mixture can still be over twice its better half. Every node is asked as far as the longest step, so replies grow. The lab's liars price their floods by the ramp,
so the table gives whole votes and not their floods. I also expected hospitals with one scorer never to get steps, but ten in the outside check did, in 7 of 10 epochs. Their sets passed its checks.

**Deleted in 0.7.0.** Steps helped only made-up scorers that were far too sure. On real mixtures they made the worst attack
worse: 38 became 44, and 56 became 63. Hubs no longer choose them, and still serve a stored epoch that has them. The code that chose
them is in [experiments/node-steps](experiments/node-steps/steps.py).
