# Scoring one hospital alone, and holding back a bad night

**The problems.** A node whose fingerprint changed was missing until an operator had every node score every case, so a rolling upgrade stopped all
service at the ninth node. And with notes cut to 40 characters at half of the hospitals, the nightly job saved a useless epoch and exited with 0.

## The price of a row

An honest row depends only on its scorer and the cases, so kept rows plus a new one are exactly a full calibration. A test compares the two, on real nodes.
But the 1 in 1,000 is a claim about one set of honest scorers, and each change makes another. These are ranks from `paid_rank`, with a ramp's share of 1/67, which has since become 1/26.

| Cases | No change | 1 | 2 | 10 | 40 | 250 | 8,760 | A year of hourly changes, paid in advance |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 24 | 23 | 21 | 19 | 17 | 15 | 11 | 15 |
| 2,500 | 82 | 80 | 78 | 73 | 70 | 66 | 59 | 66 |
| 10,000 | 411 | 406 | 402 | 393 | 385 | 376 | 359 | 376 |
| 25,000 | 1,108 | 1,100 | 1,093 | 1,078 | 1,066 | 1,050 | 1,024 | 1,051 |

| Option | Verdict |
|---|---|
| Equal shares for a year, in every epoch | The last column. Every epoch pays what only the 250th change needs. |
| Take it from the risk that the first rank leaves over | One risk for everything, but as little as 1/125 of it is unspent, so the first change would cost about what the 25th does. |
| Charge nothing, as each is "a calibration" | What the nightly job did. Hourly, it is a risk of several in 1,000 a year. |
| **A risk of their own, of which the nth change has 1 / (2.65 n^1.5)** | Chosen. A full calibration pays nothing, and the sum converges with no horizon. |

It counts rows and not epochs. Liars can move the moment at which a batch is cut, and so choose among the honest states on the way. With rows counted, the mth honest
state never gets more than the mth share. What remains is an assumption: the order in which honest nodes are taken up doesn't follow their scores.

Liars can raise the count, by changing their own scorers. So a full calibration takes over once the rank would fall by 8%. That is after 1 change with 1,000 cases, 4 with 2,500,
about 140 with 10,000, and about 15,000 with 25,000. Few cases are quick to score, and their rank is dear, so the rule suits both ends. To be plain, that full calibration has no
fresh cases. It has a risk of its own only in the sense that every calibration on the stored cases always had.

## Who starts it

`latecomers.py` remembered, in one hub's memory, the nodes that its last calibration had left behind. `returning.py` replaces it with a look at the epoch and the links: any member that is
there and ready, but muted as down or without its calibrated scorer. That needs no memory, so it outlasts restarts and covers upgrades too. A node that re-indexes is left
to the nightly job, since it still counts, and a new snapshot is promised to serve only from a calibration that was asked for.

Three traps, each found by asking what a liar gains from a new fingerprint:

- A calibration ends the hubs' mutings. These ones keep them, but for a rescored node that was muted only for staying down: hubs do that after 5 s, which an upgrade outlasts.
- Each turn costs a table and a stored calibration. Pauses hold a node to 9 turns on its first day, at each replica.
- A drifted node is not taken back. A scorer that is wrong on only some calls would be calibrated in.

The ramp is chosen again each time, which the rank has already paid for. Keeping it would be quicker, but an upgrade changes every scorer in the end.

`experiments/one-row/rolling_upgrade.py` took 15 hospitals with a budget of 3 and 2,500 cases from 0.4.0, on two cores, with every node losing its scorer. It ran once. The nodes took 78 s and 9 epochs, with no
command, and all 350 questions were answered. `size_bound` went from 4.27 to 4.35. Each turn took about 8 s, of which 6 are the pace of 500 cases a second. The script waits while the budget is in use.
An upgrade that doesn't is refused questions until the hubs catch up, which they do by themselves.

## A bad night

An unattended epoch is compared with the last attended one, whose two sizes the record carries on. Comparing with its parent would let twenty small steps through.
Mutings cost rank, so while there are any, the limit is the larger of that and the parent's own. The factor of 1.5 is a judgement, and was not tuned.

The guard's first catch was our own. One harmless change among 7 small hospitals tipped the choice of ramp, which took calm sets from 5.6 to 4.1 and `size_bound` from 20.9 to all 50.
An unattended draft whose bound is up by a tenth now tries its parent's ramp too, and takes the smaller bound. That mended one of two such cases. In the other, holding back left
the changed node missing for good, with nothing for any hospital to mend. So the bound alone no longer stops an epoch that brings a member back. Liars can use that to raise the bound, as they can at any calibration.

Going back needs the old snapshots, which nodes delete as soon as an epoch names a newer one. Always keeping one more would double every hospital's disk, and keep deleted
patients for longer. So the record lists the scorers of just those nodes whose support fell, and hubs tell each to keep that one.

The first try announced the kept scorer as the one in use, so that nodes needed no change. An existing test broke it. A hospital that mends its notes makes a snapshot with the kept
fingerprint, and then deleted all before it, the serving one included. The announcement now names both.
