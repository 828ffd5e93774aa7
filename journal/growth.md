# Growing past the table

Figures are for 2,000 calibration questions, 50 candidates and power 2, on a busy 32-core AMD EPYC
VM. Current ones are in [docs/results.md](../docs/results.md).

## The problem

The table of cutoffs is 1.05 GB at 48 nodes with budget 8. It would hold over 3·10¹² entries at
64/12, and over 10¹⁴ at 220/8. Any proven floor under the cutoffs gives a superset of the exact set,
so coverage survives. The question is how high a floor can be proved.

The first measurement made the problem much smaller. With *one* number, the smallest cutoff as local
search finds it, sets were only 1.01–1.13 times the size that greedy witnesses prove necessary. So
nothing needs to be stored for subtrees. The whole task is one claim for each epoch: no A nodes can
push r questions under the floor c.

The cheap proof lets each question lose its own A strongest supporters: the *row bound*. To stay
within 1.5 times the exact size on the public sets, a proof had to close about 70% of the gap between
that bound and the truth.

## What was tried

    python journal/experiments/growth/bounds.py WORKLOAD BUDGET

Each cell is the mean set size with no attack, on Banking77 / CLINC150, from the flat floor alone.
"At best" marks an estimate of the most that such a proof could give. It is not a proof.

| Floor | 64/12 | 220/8 | 220/44 |
|---|---|---|---|
| The smallest cutoff found by local search, at best | 4.8 / 2.2 | 4.9 / 3.1 | 8.0 / 5.0 |
| Row bound | 32.9 / 20.6 | 12.3 / 5.3 | 50 / 50 |
| Row bound with branching, 10⁸ steps an attempt | 7.5 / 2.9 | 6.4 / 3.6 | 50 / 35.5 |
| Mean of the r lowest questions, at best | 7.6 / 3.7 | 7.3 / 5.2 | 14.0 / 8.7 |
| Blocks of two nodes, at best | 6.3 / 2.7 | 5.1 / 3.1 | 12.3 / 7.3 |
| Credits with no branching | 16.4 / 5.8 | 6.2 / 3.6 | 50 / 50 |
| Quadratic, at best | 7.4 / 2.9 | 5.7 / 3.4 | 16.2 / 8.4 |
| **Shipped: credits with branching, then quadratic** | 5.5 / 2.4 | 5.0 / 3.1 | 16.9 / 8.6 |

**The mean of the lowest questions** is under the r-th lowest, and is concave, which looked easier.
But even its exact minimum is worse than the shipped floor at the first two sizes, and finding that
minimum is still a search over sets.

**Blocks** merge nodes in pairs and leave out whole pairs. They lose little at 220/8, but 110 blocks
are still far past any table. At 64/12, the 32 blocks do fit one, and give 6.3.

**Credits** are a feasible point of the linear-programming dual. A node gets, for each question, the
share of that question's gap to the floor which it would take away. A set of nodes fells no more
questions than the sum of its credits. Unlike the row bound, this makes all questions use the *same*
set. Alone it is mediocre. With branching it is far the best:

| Steps to close 50% / 70% / 90% of the gap, Banking77 | 64/12 | 220/8 |
|---|---|---|
| Row bound, fixed order | 1,671,243 / over 2 million | 647,791 / over 2 million |
| Credits, fixed order | 295 / 21,997 / over 2 million | 1 / 3 / 47,585 |
| Credits, branching on the largest | 257 / 11,845 / 1,954,801 | 1 / 3 / 2,051 |

These counts are from a prototype, on an earlier version of the scorer. Two refinements of the dual
were expected to matter and didn't. Subtracting a threshold from each node's support, a quarter or a
half of the gap over the budget, took up to 4 times *more* steps at 64/12. Denying credit to nodes
too weak to finish a gap saved 5–20%. Neither was shipped.

Steps grow about tenfold for each further tenth of the gap at 64/12. Ten times the work would shrink
sets there by about a tenth. The limit is set at some 6 core-seconds a floor, because muting a node
rebuilds the floors while an attack is under way.

**The quadratic proof** bounds each question by Cantelli's inequality, and their sum by a
semidefinite certificate. It is weaker than branching for small budgets. At 220/44 branching gets
almost nowhere (34 on Banking77), and this halves the sets in 2 core-seconds. So it runs second, and
only when branching has run out of work.

It is the only part that uses floats, and they only suggest. The certificate is a rounded Cholesky
factor whose remainder must be diagonally dominant, in integers. The first version proved nothing,
because it left the same margin on every row, while rounding errors grow with a row's length.
For replicas to agree, the suggestion must be reproducible too. So floats are put on a grid before
any sum, which makes the sum exact in any order, and LAPACK is not used.

## The second floor

A second floor is proved under a sloped plane, and the root of the exact search uses both. With no
attack it changed no set in twelve cases. It matters when nodes are missing or calibrated high. With
8 liars that calibrated high and then backed six fixed candidates, sets at 40/8 were 3.03 with it and
3.28 without.

## What is still open

At 220/44 on the public sets, sets are about twice what witnesses prove, and up to 4.6 times with all
44 liars cut off. After 44 liars calibrate with zero, the proven floor on Banking77 falls from 3,026
to 309, and a flood fills 35 of 50 places. More iterations didn't help: the relaxation itself is that
loose. In a prototype, adding the constraint that products of the nodes' indicators are not negative
lowered the bound on fallen questions by a further tenth.

When many nodes are missing, few groups remain, and the floors don't use that. A short exact search
at question time could.
