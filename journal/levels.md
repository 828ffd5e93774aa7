# Levels and a ramp

**Decision:** a node sends logarithms of its chances, and a table that the hub chooses turns each into a vote. This replaces support in 1,024ths.
[ramp-choice.md](ramp-choice.md) says how the table is chosen, and [results.md](../docs/results.md) has today's sizes.

## The problem

A node named 50 conditions, in whole 1,024ths. At 50,000 notes a hospital, a hard answer got nothing from most nodes, so some group's cutoff was under 11 votes at every cap.
Eight liars and three missing nodes then filled the sets. With levels, and the same scorer, the worst attack on seed 79 gave 168 there, and 47 at 400,000 notes.

Most of that gain is from naming more conditions. With the best 64, every ramp still gave full sets. With 128 the estimate was 165, with 256 it was 158, and naming all 1,000 was about 15% worse than 256.

## Shapes

[shapes.py](experiments/ramps/shapes.py) gives each shape its best place. Cells are estimates for seed 79: the size with 3 stalled, and then with 11 whole votes after a zero calibration.

| Shape | 50,000 notes, the old fit | 400,000, the old fit | 50,000, the new fit |
|---|---|---|---|
| A step over 2 levels | 69, 155 | 20.9, 45.6 | 18.5, 45.9 |
| **A step over 8** | 68, 155 | 20.6, 46.2 | 18.2, 43.6 |
| A slope over 32 | 66, 181 | 20.8, 58.4 | 18.1, 51.9 |
| A slope over 64 | 76, 206 | 22.4, 82.1 | 19.6, 71.5 |
| **A cap**, which halves every 8 | 63, 182 | 21.4, 53.5 | 19.3, 49.4 |
| Halving every 24 | 76, 205 | 21.9, 84.2 | 21.0, 73.1 |
| Concave over 64 | 73, 203 | 23.0, 70.0 | 18.8, 65.0 |
| Convex over 64 | 70, 187 | 21.3, 68.2 | 19.3, 59.3 |

With 40 nodes a step is best, and its replies are the shortest: 71 bytes at 400,000 notes. I first dropped the caps under 1/32 for that reason.
That was wrong for small consortia. With 10 nodes, a step's totals take few values and many candidates tie, so a cap of 1/256 gave 16 where the best step gave 21.

## Making honest nodes agree

A flood pays because honest nodes disagree about the candidates near a cutoff. Each of these is a fixed function of one reply, or could be paid for. None is kept.
[replies.py](experiments/ramps/replies.py) gives the attacked size at the best step, as the mean of three draws of the liars.

| A level is | 50,000, old fit | 400,000, old fit | 50,000, new fit |
|---|---|---|---|
| **The chance's** | 158 | 45.8 | 42.8 |
| That of the chance over the root of its rank | 149 | 41.6 | 43.2 |
| Raised by a quarter of the reply's entropy | 156 | 42.8 | 42.9 |
| Lowered by as much | 172 | 54.4 | 45.2 |
| That of all the less likely conditions together | 246 | 130 | 79.3 |

The second looked like a free 9%. It was only mending the old fit, which was too sure of its long shots on vague questions.

**A shift for each node**, which made the 90th percentile of every node's answers the same, took 155 to 161, and 46 to 53. With the most useful nodes lying it took 53 to 43,
but the shift changes who those are. It moves the weak spot, and the rank would have to pay for 40 choices.

## The reply

One format serves lists and catalogues: three bytes for each name. Chances are rounded down and must add up to 1, so a liar still has one unit to spend where there is no cap.
The price is a step of 9% at every size, where support had 3% to 6% above 32/1,024. A plug-in whose weights all lie within a few percent says less than it did.

The record holds the ramp's own table, or the cap that gives it by integer roots. So a later release can offer other shapes, and every stored epoch keeps its votes.

## The upgrade

A node of 0.4.0 sends support whatever it is asked, and an upgraded node's levels are not a function of its old support. So a member must be asked as it was calibrated.

| Option | What became of it |
|---|---|
| Calibrate again before any new hub answers | A gap of minutes, and all nodes must go first. On paper. |
| One form for the whole epoch | One node that claims to be old would keep everyone on 50 names. On paper. |
| **A form for each member** | The hub reads support as levels on arrival, and nothing past that knows the difference. |

`benchmarks/upgrade.py`, with the real 0.4.0 and half of the nodes first, answered all of 1,906 questions, and the longest wait was 0.22 s.
Reading support as levels loses up to 9%, so an old answer can't be recomputed exactly. `explain` still checks it against the plain rule, from the stored support.

## What a calibration stores

Every case keeps a byte for each node. Only the forecasts and the replays need whole replies, so about 40,000 of those are kept, from evenly spread cases.
[scale.py](experiments/ramps/scale.py) makes up 250 nodes, 25,000 cases and 5,000 conditions. That calibration is 53 MiB, and its choice of ramp took 29 core-seconds.
The size bound first peaked at 2.1 GB, mostly since NumPy's `take` copies its indices at eight bytes each.

## A live question

| 40 nodes, 1,000 conditions, a warm loop | Median µs, with 0 and 3 missing |
|---|---|
| One native call gathers all that is named, and NumPy does the rest | 55, 74 |
| **Two native calls around the cutoffs.** Only candidates that reach the smallest get a column. | 17, 26 |

The search is now about half of the mean. One call for a whole batch could save under 5 µs a question, so I did not build it.

## Limits

- Liars may name 256 conditions, so a flood of the labelled questions swells `size_bound` more than it did: 202, where the worst attack gave 50. The bound holds, but says less.
- A stratum of under 199 cases can't pay for the choice, and has no cap.
