# Slow nodes, resets and lost tries: what the rank did not pay for

This mends [one-row-alone.md](one-row-alone.md) and [dropped-tries.md](dropped-tries.md). All three holes were found by reading the proof, and not by a fall in coverage.

## Nodes that are left behind

A node that answered under half of the cases was muted for nothing. But liars' speed moves the bar for a slow node, and the wait for a fit, so they had a say in which honest group the sets rested on.

| Option | Verdict |
|---|---|
| A bar that liars can't move | One slow liar would then hold up every calibration, or a slow consortium would have none. |
| Pay for nine nested groups | Fitting and scoring are two orders, and liars' load can change either. |
| **Pay for any node that was reached, as for a discount** | Chosen. The record already shows it, since such a node has a fingerprint. Two of 13 take the rank of 2,000 cases from 71 to 57, until they are taken back. |

With a few hundred cases that rank is 0, and refusing would let one silent liar stop every calibration. So the node then stays counted, with votes of zero. My first version forgot that only muted nodes were taken back. The record now lists it as `unscored`.

## One count, taken first

Liars could run the count of changes out, and the next epoch then had a new risk. A try's count was also written only after it was held back.

The ledger now has one number, which only rises. A try takes its numbers before any node scores, and a record keeps the number at its operator's calibration. So a revert needs no bookkeeping, and the counts for each calibration are gone.
A night that scores everyone costs one number, and one for each node that it takes back. A year of nights takes the rank of 10,000 cases from 411 to about 374.

Liars can now lower the rank for longer, to 359 after 8,760 changes, or use up that of a few hundred cases. An alert then asks for an operator. No unattended try starts while a replica of 0.4.0 is linked, as there is no ledger then.

**What can't be paid.** Even a rank of 1 takes a risk of 0.95^n, so n cases pay for finitely many tries. Past that a hub must refuse, or take the risk again. It takes it again in two places.

- An operator's own `calibrate` starts afresh. Otherwise liars could spend a consortium's cases for good.
- Floors stop at a rank of 1. I first let them fall to 0. But the longest band of lists has only 199 cases however many there are, so the first night made those lists keep everything. Those cases can pay for four changes at most.

## `revert` went too far

The outside check reported that epochs 5 and 6 undid the acknowledged epoch 3. Nothing had been lost. A hospital's new scorer gave the very same scores, so epoch 4 had epoch 3's digest, and `revert` took them for one calibration.
It went back to the one before, which had a quarter of the cases. The next night was then held back against that. `revert` now also compares members and settings. The check was right.
