# Silence: the default rule, the strict rule, and four tries at something between

**Decision:** the default stays. No rule that is safe under any silence came near it in size, so the
strict rule remains an epoch setting. That target is missed.

## The problem

The default rule leaves a missing node out of every group. That is sound if silence ignores the
question, or behaves as it did at calibration. An attacker who delays, for each question, the honest
nodes that know the answer breaks it: with 8 such nodes, coverage falls to 80–90%. The strict rule
gives a missing node a whole unit for every candidate. It always covers, but three units can exceed
a cutoff, and then the set is everything.

## What was tried

| Rule | How it stays safe |
|---|---|
| Capped | The strict rule, on support capped at 256 or 128, so a missing node is worth less. It needs no new kernel. |
| Trimmed | A group that leaves out b nodes has 8 − b of the budget to spare. Its score, at calibration and live, is its total without that many of its strongest nodes, which no silence can lower. |
| Peeled | Such a group gets a cutoff for each count of strongest nodes removed. They share the rank: half for the plain total, and the rest evenly. Each takes its lowest questions from those left by the one before, so the joint miss rate is that of one cutoff with the whole rank. |

    python journal/experiments/silence/rules.py WORKLOAD 4

40 nodes, budget 8, power 1, nobody muted, 4 draws of 2,500 calibration questions. Coverage is on
1,500 questions and size on 200. Cells are synthetic / Banking77 / CLINC150. Trimmed and peeled were
run on about 200 promising groups and not on all, so their sizes are lower bounds.

Coverage in percent, with liars that calibrate high and hide:

| | Default | Strict | Capped 256 | Trimmed | Peeled |
|---|---|---|---|---|---|
| 5 liars, 3 silent at random | 96.5 / 96.1 / 96.1 | 99.8 / 100 / 98.6 | 97.4 / 98.8 / 97.7 | 98.5 / 99.4 / 98.5 | 98.5 / 99.4 / 98.5 |
| 5 liars, 3 confident, at calibration too | 97.1 / 96.9 / 96.8 | 99.9 / 100 / 99.2 | 97.8 / 99.3 / 98.4 | 98.7 / 99.4 / 98.8 | 98.7 / 99.4 / 98.8 |
| 5 liars, 3 confident, only live | 96.5 / 95.2 / 95.6 | 99.8 / 100 / 98.3 | 97.5 / 98.7 / 97.5 | 98.6 / 99.2 / 98.1 | 98.6 / 99.2 / 98.1 |
| 7 liars, 1 targeted | 95.3 / 94.3 / 95.2 | 97.2 / 96.4 / 96.3 | 96.3 / 96.2 / 96.1 | 96.5 / 96.0 / 96.2 | 96.5 / 96.0 / 96.2 |
| 5 liars, 3 targeted | 93.8 / 90.3 / 93.1 | 98.9 / 100 / 96.6 | 96.4 / 96.2 / 96.2 | 96.5 / 96.2 / 96.2 | 96.5 / 96.4 / 96.2 |
| 8 targeted | 89.7 / 79.5 / 87.8 | 100 / 100 / 100 | 96.6 / 100 / 96.0 | 96.4 / 96.3 / 96.0 | 96.5 / 97.0 / 96.1 |

Mean set size, of 50:

| | Default | Strict | Capped 256 | Capped 128 | Trimmed | Peeled |
|---|---|---|---|---|---|---|
| Nobody missing | 3.2 / 3.9 / 1.7 | 3.2 / 3.9 / 1.7 | 3.4 / 4.6 / 1.9 | 3.7 / 5.0 / 2.0 | 3.0 / 4.3 / 1.6 | 3.0 / 4.0 / 1.6 |
| 1 silent at random | 3.1 / 3.8 / 1.6 | 3.8 / 6.3 / 1.9 | 3.5 / 5.4 / 2.0 | 3.7 / 5.6 / 2.1 | 3.3 / 5.4 / 1.8 | 3.3 / 5.2 / 1.8 |
| 3 silent at random | 3.0 / 3.5 / 1.6 | 6.8 / 50 / 3.1 | 3.8 / 8.2 / 2.3 | 3.9 / 7.5 / 2.4 | 3.7 / 9.2 / 2.4 | 3.7 / 9.2 / 2.5 |
| 8 silent at random | 2.5 / 2.8 / 1.3 | 50 / 50 / 50 | 4.5 / 50 / 3.9 | 4.0 / 28.2 / 3.5 | 4.5 / 17.4 / 6.1 | 4.6 / 19.5 / 6.6 |
| 5 hide, 3 confident | 2.9 / 3.7 / 1.6 | 6.9 / 50 / 4.2 | 3.8 / 8.5 / 2.6 | 4.0 / 8.0 / 2.8 | 3.8 / 9.8 / 2.8 | 3.8 / 9.8 / 2.8 |
| 5 hide, 3 targeted | 2.7 / 3.0 / 1.4 | 5.7 / 50 / 2.4 | 3.6 / 6.6 / 2.1 | 3.8 / 6.3 / 2.2 | 3.7 / 7.9 / 2.1 | 3.7 / 8.1 / 2.1 |
| 8 flood | 6.4 / 9.8 / 4.2 | 6.4 / 9.8 / 4.2 | 6.4 / 14.7 / 8.0 | 5.6 / 20.3 / 12.6 | 6.2 / 21.4 / 5.4 | 6.1 / 11.5 / 4.7 |
| 8 flood after sly calibration | 8.0 / 13.6 / 6.3 | 8.0 / 13.6 / 6.3 | 9.4 / 19.6 / 11.3 | 7.3 / 26.1 / 17.1 | 8.4 / 36.6 / 11.2 | 8.2 / 17.7 / 7.2 |
| 5 flood, 3 silent at random | 5.2 / 7.6 / 3.1 | 20.1 / 50 / 7.5 | 5.8 / 21.7 / 8.3 | 5.2 / 23.7 / 10.8 | 6.5 / 23.6 / 6.1 | 6.4 / 21.4 / 6.0 |

"Confident" nodes are those with the highest support for any candidate. "Targeted" ones are those with
the highest support for the right answer.

## What it showed

- **Every safe rule pays for random silence as if it were targeted**, because the hub can't tell them
  apart. The script's `told` column is a rule that knows who lies and how many will be silenced. With 3
  nodes silent at random it still needs 3.4 / 6.2 / 1.8, and with 8, 4.6 / 17.3 / 6.1. So no cleverer
  search over plain totals will remove the cost, and three hospitals down is an ordinary day. Only a
  cap got under those figures, with 8 silent and on two data sets.
- **A wrong guess, caught.** The first run priced one flood against the default rule and showed it to
  all. Capped and trimmed then looked as small as the default under attack, and a peeled variant half
  its size. With each rule's own prices, a cap makes a flood up to 3 times as large. It lowers every
  cutoff, and takes nothing from liars who spread their unit thinly anyway.
- **Peeled is the best of them.** With nobody missing it matches the default, and a flood adds up to
  30%. It would need a second kernel, since trimmed totals aren't linear in the nodes, and it more than doubles
  Banking77's sets whenever 3 nodes are down. For a consortium that must run strict it would be a
  large gain, from 50 to about 9, and it is the design to build then.
- **Confident nodes that were slow only live did less harm than feared:** at least 95.2% here. The
  proof doesn't cover that case, so calibration still goes through the live path.
