# Weighing a wait against what it is likely to gain

**Decision:** 1% of a set is worth 4% of the deadline. A hub measures what one reply saves on recent sets, counts the replies that are likely still to come, and waits past the usual time for as long as those are worth.
That replaces the *negligible few*, the wait of 1.3 round trips, and the test of what late nodes could at best gain for each question. It follows [waiting-for-the-set.md](waiting-for-the-set.md).

## The problem

With 250 nodes in three regions, 90% had replied by about 70 ms, and on a busy cluster the *typical* answer waited until 250 to 320. [The cause](bugs/one-lagging-plug-in-held-every-answer.md) was mostly the excuses of plug-ins.
The opposite fault was there too. Under a flood one missing node adds 1.5% to a set, and not 0.5%, yet hubs went on as soon as ever. Sets were then 30% larger than if they had waited.

`benchmarks/wait.py` now has both. Its network is a model: I fitted its crowded machines and lagging plug-ins by eye, until 0.7.0 gave the cluster's waits. One resending in ten takes 200 ms more, which is a guess.
Every figure below is from it, and is one run of 2,400 questions. The gain is measured on random nodes, so runs differ by up to 10 ms at the median and 0.5% in size, and more at a p99 of 40 nodes.
I tuned on the network's seed 0 and the general hospitals. The curves and [the results](../docs/results.md#the-wait-for-late-nodes) are on seed 1.

## The rule

- **The gain.** Five times a second, an answer that lacks a node is decided again without a quarter of its spare replies. That gives the share of a set that one reply saves.
  It is never taken as under 0.35 divided by the whole votes that fill a set. Four sets of recorded scores gave 0.36 to 1.0 for that constant, and the uneven ones 0.23, so a constant alone would not do.
- **Likely replies.** A node counts as one while its timer runs, and as a third while a lost packet could be holding it up. Stalled nodes and those that are never in time count as none.
- **One slow node**, or one with an excuse, gets at most what four replies are worth. That is 28 ms at 250 nodes, 130 at 40, and most of the deadline at 7, so small consortia wait much as they did.
- **More missing than the size bound allows for** still takes a look at the set. While sets are far under the bound, one random question now stands for its batch. That spares a call of the rule for each of the others.

## What it may depend on

A missing node has a whole vote, so every set holds the one that the honest group would give (P1, P6). That holds for any choice of who is missing, even the liars' own. So the wait may depend on anything, the replies included.
P5 is about the same replies. P7's mean is kept by the credit, as before. The question that stands for a batch is drawn after the replies are in, so liars can't spare it their flood.

| Liars can | Up to |
|---|---|
| Reply late | Their own timers, which end 50 ms plus four replies' worth after most nodes'. One liar costs 28 ms at 250 nodes, where it could cost about 200. Fifty that drag and flood gave 118 and 150 ms, against 120 and 144. |
| Flood, and so raise the gain | Honest nodes are awaited longer, which is what shrinks those sets. With lagging plug-ins that is 241 and 372 ms, **no better than before**. |
| Lower the gain | Its floor, which no live reply moves. |
| Reply at once, and so lower the usual time | The last four or so of a far region are then passed over. I did not measure that. It is within the bound. |

## The curve

A cell has the p50 and p99 of the wait for nodes in ms, and then how much larger sets are than with a hub that waits for all until the deadline. *Uneven* is `synth --uneven` of 50,000 notes, seed 707.
At 250 the network is `regions stalls busy lag`, and at 40 it is `far stalls lag`. The 250 are 40 hospitals repeated, so they have less variety than real ones. These ran before the last change, which made looks cheaper.

| Price | 250, general | With a flood | 250, uneven | With a flood |
|---|---|---|---|---|
| 1 | 96, 141; 14.0% | 198, 316; 15.9% | 94, 141; 4.1% | 100, 163; 10.5% |
| 2 | 101, 154; 12.5% | 224, 377; 11.3% | 95, 141; 4.0% | 106, 166; 9.9% |
| **4** | **126, 183; 9.4%** | **241, 369; 8.5%** | **102, 151; 3.6%** | **114, 183; 8.8%** |
| 8 | 151, 214; 7.1% | 253, 374; 7.3% | 110, 167; 3.2% | 146, 239; 6.5% |
| 16 | 206, 270; 4.1% | 263, 377; 6.5% | 140, 259; 2.1% | 175, 273; 4.4% |
| 0.7.0 | 244, 371; 2.8% | 246, 375; 9.4% | 244, 371; 0.9% | 244, 371; 2.4% |

| Price | 40, general | With a flood | 40, uneven | With a flood |
|---|---|---|---|---|
| 1 | 85, 111; 7.1% | 104, 246; 8.2% | 82, 91; 4.9% | 92, 198; 6.9% |
| 2 | 112, 164; 5.2% | 121, 264; 6.3% | 98, 186; 2.4% | 106, 234; 5.0% |
| **4** | **121, 274; 3.9%** | **130, 326; 5.5%** | **112, 222; 2.0%** | **124, 278; 4.0%** |
| 8 | 130, 314; 3.3% | 143, 335; 4.3% | 121, 267; 1.4% | 130, 318; 3.4% |
| 16 | 144, 329; 2.9% | 162, 331; 3.7% | 134, 329; 1.1% | 146, 329; 2.8% |
| 0.7.0 | 112, 326; 3.7% | 113, 330; 6.2% | 112, 326; 1.3% | 112, 326; 3.4% |

Four is the lowest of these at which the general hospitals' flooded sets are no larger than 0.7.0's. **It is not free.** Uneven hospitals' flooded sets go from 6.4 to 6.8 at 250, and 40 far nodes with no lag have a p99 of 130 ms, against 106, for the same size.
On Phenopackets, with 40 nodes, sets were within 0.2% of 0.7.0's, and 1% larger with lagging plug-ins, where the p99 went from 354 to 194 ms.

## What was tried

These are for 250 general hospitals on crowded machines, with no load reports, on seed 0. There 0.7.0 gave 93 and 327 ms, at 8.8%.

| Option | Result |
|---|---|
| Each node's chance from its own 64 samples, and wait while the gain outruns the time (`own-samples.patch`) | 93, 189; 10.1%, or 108, 249; 7.1%. A link has under one sample of a lost packet, so with loss alone luck set the p99, at up to 148 ms. |
| The same from all nodes' samples | Not built. Liars could then shorten the wait for honest nodes. |
| Count the nodes within their timers, with a fixed gain | 97, 195; 9.0%, or 106, 280; 7.2%. As good, and steady. But it is blind to a flood. |
| **That, with a measured gain and a part for lost packets** | Flooded sets went from 42.6 to 38.2, in a shorter run. |
| Price the wait again at every reply | A test showed that it then dropped nine replies that were waiting to be read. It is priced at wake-ups. |

The first version cost the loop twice what 0.7.0's did to find the next wake-up. Stopping at the first node that outlasts the next look brought that back, to 0.9 ms a batch against 1.0 to 1.1, on a busy machine.

## What was left alone

- **Forty nearby nodes** wait as before, at 4 and 11 ms. Their p99 under stalls is the least timer. [One of 4 ms](pump.md#on-a-quiet-machine) gained 1.5 to 3.3 ms of about 21, still missed 15, and is untried on real links.
- **The gap between sends** does not follow a measured cost. On one hub of 250 nodes, loads of 83 and 250 a second put a batch at 9 ms of the loop and 9 of the pump, in a gap of 29 to 45.
  Halving the gap would save 8 to 11 ms, and fill the loop, as [it once did](pump.md). It would double the nodes' wakings too. A batch has since become cheaper, and I did not time a shorter gap after that.
- **The client's choice of hub.** `experiments/likely-gain/choice_of_hub.py` runs the real client against hubs that are modelled on a cluster's. It gave 153 and 369 ms, where the cluster gave 139 to 171, and 349 to 452.
  Raising the loads at which a near hub counts as full took the far hubs' share from 28% to 5%, and gave 149 and 360. Near hubs are far from a third of the nodes, and slow down as they get more.
  In that model the p99 is packets that are lost on the caller's own link, which only a second request could mend.

## What stands in the way

The median target of 100 ms at 250 nodes is out of reach at this price. The farthest nodes need 68 ms, loss and stalls take that to 89, and the gap, two disks and the caller's link add about 60.
A lossy far link is held up for a tenth of the time. Only a second connection, or a relay in each region, would bring those replies in time.
