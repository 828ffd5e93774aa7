# Planes under a ramp

Times are core-seconds on a busy 32-core AMD EPYC VM. A vote is 1,024 units. Unless stated, scores are of general hospitals of 400,000 notes, resampled to 250
nodes and 25,000 cases, with a budget of 50 and a ramp that falls from a whole vote to none within half a bit. [growth.md](growth.md) has the earlier floors.

## The problem

With a budget of 50, the earlier floors spent 12 to 20 core-seconds, mostly on branching that got nowhere. Only the flat one had a quadratic proof. A
prototype proved sloped planes too, but had met only capped support. A ramp's votes are nearly 0 or 1, and nobody knew which planes suit those.

## Which planes

The guess was that step-like votes would need step-like slopes. To separate the family from the proof, each plane first got the lowest floor that a
local search could find, unproved. Cells are mean sizes over the size that witnessed groups prove necessary, for the flat plane with one more.

| Liars at calibration | Flat alone | With 50% of the mean vote | With 100% | With a whole vote for the top 50 | All ten tried |
|---|---|---|---|---|---|
| None | 1.02 | 1.02 | 1.01 | 1.02 | 1.01 |
| Give the answer nothing | 1.01 | 1.01 | 1.01 | 1.01 | 1.01 |
| Toss one coin for each case | 1.01 | 1.01 | 1.01 | 1.01 | 1.01 |
| Give it a whole vote | 1.11 | 1.04 | 1.02 | 1.03 | 1.02 |

**The guess was wrong: the family hardly matters.** A candidate near the cutoff has far more than 50 nodes that give it nothing, so it can leave out nearly
the worst set for free. Slopes help only when liars made themselves the strongest nodes. Slopes of 25, 75, 150 and 200%, a step at the median and a
stretched mean added nothing. So three planes stay: 0, 50 and 100%.

They are shares of how far a node lowers the cutoffs of sampled groups, as in the table, and not of the prototype's mean vote near the rank. For a stratum of 300 cases
at 40 nodes, that mean is noisy: flooded sets were 118.1 with it, 117.6 with the earlier floors, and 112.6 as shipped.

## The proof is what costs

For the flat plane, in votes, where the lowest group found has 139:

| Proof | Floor | Core-seconds |
|---|---|---|
| Each question loses its own 50 strongest | 132.0 | |
| Quadratic, with straight forms | 133.8 | 1.7 |
| With bends | 134.99 | 1.8 |
| With four times the steps | 135.11 | 6.8 |
| With a quarter of the decay, and four times the steps | 134.67 | 12.3 |
| **Bends, no idle nodes for the flat plane, and rounded up to the votes' common divisor** | 135.25 | 1.8 |

The last 4 votes seem to belong to the relaxation. Leaving out 50 nodes moves a question's sum by about σ = 2.7 votes, and Cantelli's bound counts a question
t above the floor as σ²/(σ² + t²) fallen. That integrates to σπ/2, or 4.2 votes. Only a proof of higher degree would do better.

With the ramps that hubs choose, which fall within one bit, sets came to at most 1.04 times the exact rule's when calm, 1.05 with 19 missing, and 1.11 with 50 liars
as well. With 32 missing beside the liars it was 1.34, since 82 whole votes then come close to the floor. That was at a step that I had fixed. A hub takes a longer one after such a calibration, which gives 1.23. [results.md](../docs/results.md) has the table.
Deciding by planes is plain NumPy: 72 µs for 250 replies over 5,000 conditions, and 114 with 12 missing. The prototype's C took 60 to 80, so it was not needed.

## Branching stays, for small budgets

The plan was to delete it. Cells are votes under the lowest group found, on the flat plane, with a tenth of branching's earlier work.

| Nodes, budget and cases | No proof | Quadratic | Branching |
|---|---|---|---|
| 40, 8, 2,000 | 1.75 | 1.26 | 0.5 |
| The same, with liars tossing a coin | 1.5 | 0.81 | 0.01 |
| 64, 12, 10,000 | 1.75 | 1.19 | 1.37 |
| 100, 20, 2,000 | 3.75 | 2.28 | 3.12 |
| 250, 50, 2,000 | 9.0 | 4.67 | 9.0 |

Strata and length bands at 40 nodes would have got worse. So a hundredth of the work goes to branching first, which settles small cases exactly. The
quadratic proof is next. Up to a budget of 16, branching then goes on from that floor. Against the earlier flat floor, on 21 cases with budgets of 20 and 50,
the new one was higher in 16, equal in 4, and lower in one (26.75 for 28.58, at a rank of 8). It took 0.2 to 2.2 core-seconds, where that took 2.3 to 14.

## Proofs that fail in silence

It happened within the hour. A line that centres the forms looked redundant, since soundness doesn't need it. Without it the floor
fell back from 157 to 155, the one that needs no proof. Only a comparison with the old code showed it. There is now a test of how much of the gap a proof closes.
The prototype also failed once by itself, at 1,000 nodes, so the margin now doubles with each failed check. `calibrate` also warns
if the floor is under 85% of a real group's cutoff. That shows a costly failure, but would not have shown this one.

## Every hub must get the same floor

The prototype rounded to fixed grids, which makes sums exact only while values stay in their usual range. Liars choose some of those values. Now the grid is
chosen from the largest term, so each sum and matrix product is exact by construction. A test builds with other BLAS kernels and vector instructions.

## The hunt for witnesses is gone

It never changed a set. It only let an answer say `exact`, which in the prototype's trials it did for at most 16% of answers at 250 nodes.

## Tables whose cutoffs are near 32 whole votes

At 40 nodes these took minutes. The walk drops questions that can't reach a subtree's cutoffs, and 8 nodes can take any question from 40 votes to 32, so
it dropped none. But they take the same from all the easy questions, which changes no order. So the walk now measures each vote from a slope. Cells are
core-seconds for 10,000 made-up cases, extrapolated from 0.6% of the table.

| Slope | No liars | 8 give zeros | 8 toss coins |
|---|---|---|---|
| None | 351 | 316 | 108 |
| The fitted plane | 207 | 209 | 188 |
| A whole vote | 9.0 | 400 | 111 |
| Each node's median vote | 9.1 | 6.2 | 227 |
| **That, settling first the nodes that stray most from their median** | 1.7 | 1.6 | 2.1 |

The old order put noisy liars last, inside every block, since they move cutoffs least. With low cutoffs the old way is up to twice as quick, so the new one
is used once the cutoff passes 60% of the median total. The slowest of 36 cases was then 19 core-seconds, for a ramp 8 bits wide. Searches took no longer.
