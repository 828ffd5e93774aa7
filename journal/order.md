# The order within a set

**Decision:** keep assured support, the total without the 8 strongest supporters. Sixteen other orders
were tried. None is better under its own worst attack by more than the power that an epoch already
chooses. A planted look-alike outranks the right answer on 27–53% of questions, and that stays.

## The problem

The guarantee is about the set, but people read a list from the top. Eight liars can put all their
support on one wrong candidate: one picked at random (`plant`), or the wrong candidate that the honest
nodes like most (`mimic`).

## What was tried

    python benchmarks/order.py WORKLOAD

40 nodes, 8 liars, 1,500 held-out questions, 3 draws of liars, power 1, nobody muted. Each cell is
synthetic / Banking77 / CLINC150, in percent. "Worst" is the look-alike's figure when the liars also
choose how to spread their unit: over 1, 2, 3 or 8 look-alikes.

| Order | Answer first, no attack | Random plant ahead | Look-alike ahead | Look-alike ahead, worst |
|---|---|---|---|---|
| **Assured support** | 83 / 80 / 93 | 2.7 / 10.3 / 3.5 | 35 / 53 / 27 | 35 / 53 / 27 |
| Plain total | 84 / 83 / 93 | 16.4 / 28.0 / 8.5 | 41 / 56 / 27 | 41 / 56 / 28 |
| Without the best 4 | 83 / 82 / 93 | 11.6 / 26.0 / 8.2 | 39 / 55 / 27 | 39 / 55 / 27 |
| Without the best 12 | 82 / 78 / 92 | 3.6 / 9.8 / 4.7 | 35 / 51 / 27 | 35 / 51 / 27 |
| The best 8 count as the ninth | 84 / 81 / 93 | 3.2 / 11.8 / 4.0 | 38 / 56 / 27 | 38 / 56 / 28 |
| Total of square roots | 82 / 81 / 92 | 6.4 / 17.8 / 6.0 | 45 / 57 / 29 | 45 / 57 / 29 |
| Total of logarithms | 78 / 79 / 92 | 4.6 / 13.0 / 4.7 | 50 / 58 / 31 | 50 / 58 / 31 |
| Support capped at 128 | 75 / 77 / 90 | 4.1 / 10.8 / 4.1 | 53 / 58 / 32 | 53 / 58 / 32 |
| Number of supporters | 57 / 63 / 84 | 6.7 / 11.7 / 4.7 | 87 / 78 / 51 | 87 / 78 / 51 |
| Drop the 8 nodes that agree least | 85 / 82 / 93 | 3.3 / 20.6 / 8.2 | 35 / 55 / 27 | 35 / 55 / 27 |
| Head to head, without the 8 most one-sided nodes | 82 / 74 / 88 | 1.1 / 3.4 / 1.3 | 19 / 29 / 11 | 38 / 58 / 36 |
| Assured support at power 2 | 84 / 81 / 92 | 2.8 / 11.4 / 3.7 | 32 / 52 / 25 | 32 / 52 / 26 |
| Assured support at power 4 | 85 / 81 / 92 | 3.2 / 12.6 / 4.4 | 30 / 51 / 25 | 30 / 51 / 25 |

The script has four more variants, all within the range of these.

## What it showed

- **Bounding each node's say makes it worse.** That was the first guess: with roots, caps or a count,
  8 liars add little. But many honest nodes give a look-alike a little support too. What sets the
  answer apart is how *much* they give, and those orders throw that away.
- **Head to head looked like a win.** It halved the look-alike's figure, because liars that give a
  whole unit are the most one-sided nodes and get dropped. Liars that give a half or a third stay in,
  while the best-informed honest nodes are dropped in their place. Under that attack it is the worse
  order, and with no attack it loses 1 to 6 points.
- **Why the rest are so alike.** In a duel between the answer and a look-alike, 8 nodes sure of one
  are indistinguishable from 8 nodes sure of the other. Within one question, the answer must win
  without its own 8 best supporters. On hard questions it can't.

What does tell liars apart is many questions, and that is the watch's job: `compare` shows `plant` and
`mimic` liars muted within 30 s. Until then the page and the docs say that the order promises nothing.
