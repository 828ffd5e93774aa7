# Suspending members that stay dark

**The problem.** A lost region is more than the budget, so nothing was answered until a person ran `member retire`, and again `member add` and
`calibrate` on its return. Twenty dark hospitals also kept 20 of 50 places in the budget for weeks.

## The record

| Option | What became of it |
|---|---|
| Hubs run `member retire` by themselves | It calibrates, which takes over a minute at 250, and throws the rows away. |
| **Keep the seats, and list the suspended in the record** | Chosen. The calibration is shared, as with a muting, and a return needs no scoring. |
| Keep them in the rule with whole votes, and out of the quorum only | It costs no rank. But 83 whole votes fill every set, and 20 leave about the same room under the cutoff as paying does. Worked out, and not run. |

The fence's membership is then the members less the suspended. So the roll call, the nodes' disks and the orders needed no new step.

## What the rank pays

Liars can choose who is dark, by cutting nodes off.

| Option | What became of it |
|---|---|
| Number the suspensions, and give the nth a share of the risk | Nearly free. It assumes that the attacker doesn't know which nodes the cases flatter, though liars have seen every case. |
| Suspend only declared regions | Few choices, and so cheap. A vendor's update follows no region. |
| **Pay for every subset** | Chosen. The rank already divides the risk among all of them, for mutings. So there is no new risk and no assumption, however often it happens. |

[The results](../docs/results.md#outages) have the price. Calm sets grow by a third to two thirds, and with a third suspended, an attack fills them. Most of
that is not the payment: 27 nodes with 8 liars and 3 missing are filled at the unpaid rank too. With 20 of 250 it is the payment, probably since the ramp was chosen with the cutoff
just over 69 whole votes.

**Is the payment needed?** Liars who knew every score and every later question suspended the best 13 of 32, one at a time (`benchmarks/suspension.py --steered`).

| Cases | Rank | Lowest coverage of 100 draws |
|---|---|---|
| 1,000 | 25, unpaid | 95.7% |
| 1,000 | 6 | 98.2% |
| 2,000 | 64, unpaid | 95.1% |
| 2,000 | 31 | 97.2% |

So on these hospitals, whose votes go together, I could not break the unpaid rank. With 80 nodes that vote independently it fails in every draw, and the
paid one holds, as `tests/epoch/test_suspension.py` shows. A bound that used how alike the nodes are would win most of the rank back.

**Choosing the ramp again** was tried offline. With 13 of 40 suspended, 8 liars then get 49 and not everything, but with 3 more missing all ramps fill. Calm sets grow by 8%. It would take several
tables, so it is left to the operator's next `calibrate`.

That choice outlasted the return. In one simulated run with 3 of 10 suspended, a calibration after a restore took a cap of 1/8. With all ten back, the size bound was 30.1
where it had been 13.5, at the same rank. So the choice now counts every suspended member that has scores, unless the rank could then not pay for the
suspension. One that has none is scored on its return, and the ramp is chosen again. So a `calibrate` in a long outage still suits those that are left.
With 7 of 20 suspended and 900 made-up cases, the bound after the return was 21.0, and is now 15.5, as with no suspension.
Choosing again after the return was dropped on paper, since it needs a field in the record and a further change of epoch.

## The ration

Coverage needs no ration, so it only bounds what liars can cost. They can go dark at will, and each change takes a table.

- Nobody is suspended on an ordinary day, since the size bound allows for those absences.
- While answers go on, a change waits for the last bridge to end, and must cost no cohort its proof. My first version waived the second as soon as over the budget were dark.
  Two dark liars and an honest node's blip of a second then made a small service `not_proven`. Now they must all have been dark for the whole time.
- The issue expected that no bridge could cover this. One can, unless more than the budget go at once.

## The time

A table of 167 of 250 nodes, on 25,000 cases, took 23 core-seconds on a busy machine. So each hub works out which suspension time alone would bring, and builds it while the time
runs. Links end at different moments, so all that go dark within 2 s are taken together. A hub that guessed otherwise only builds again.

On two cores, `benchmarks/outages.py` had answers 1.3 s after the time with 10 nodes, and 1.2 s after it with 40 nodes and 4,000 cases. The target is 10 s with 250, and that size has not been run.

## How it was checked

`test_suspension_explorer.py` visits 512,000 states of three changes in a row, with one that is never fenced, a liar and a lost disk. It finds each of three broken fences.
The roll call's own explorer has the hubs' words. The simulator plays a lost region, liars who come and go, services, a guide, restarts, calibrations and random faults, of which nine seeds passed.

Reading found one gap. If replicas lose their disks and go back to an epoch that suspends one third, a lost epoch may have suspended another. The two quorums then share too few nodes,
so such a start waits for all but the budget of every member.
