# What automatic muting earns, under whole votes

[muting.md](muting.md) has the policy that this replaces, and the reason for the paid rank, which stays.
[results.md](../docs/results.md) has today's figures.

## The problem

Whole votes changed what muting is for. A node that stays down now costs size, and nothing muted it. And the old policy
[muted honest nodes](bugs/honest-nodes-muted-with-liars.md), for three reasons:

- One of its five signs was giving *nothing* to candidates near the cutoff. A hospital too small to fit a model does just that.
- When few nodes stood out, it filled the group with the next most suspect, and the liars' saving paid for all.
- To make room it released stallers, priced as if they would behave, and then forgot what they had done.

## Where it earns its place

| Hospitals | The worst attack with nobody muted | With the liars muted | So |
|---|---|---|---|
| 2 million and 400,000 notes | Bounded by the cap | A third less, at 2 million | The bound of that epoch, which allows for 8 *more* liars, is every candidate. A hub can't know that it muted the right ones, so it keeps the bound and mutes nobody. |
| 50,000 notes | Every candidate | About a tenth of that | Kept |
| Public sets | Every candidate | Every candidate, with 3 cut off | It still ends a flood or a dead node while the others reply. |

With today's scorer and [the discount](discount.md), hubs mute nobody at 50,000 notes either. On the public sets muting cuts a flood by 39 to 69%, but for one that was already
within a tenth of the muted size. It no longer cuts the very worst attack anywhere, since that also cuts off 3 nodes. It stays for floods and dead nodes among small hospitals.

`benchmarks/ramps.py --muting` gave these, for a flood with nobody cut off, before and after a minute. No honest node was muted.

| The liars calibrate | Phenopackets | Banking77 | CLINC150 |
|---|---|---|---|
| Honestly | 34, not muted | 66 to 40 | 116 to 69 |
| With zeros | 100 to 32 | 72 to 40 | 141 to 69 |
| High | 24, not muted | 22, not muted | 22, not muted |
| The worst is cut by | 66% | 44% | 51% |

A later choice of ramp gives Banking77 a step. Its worst flood is then 57 and nobody is muted, while its calm size goes from 29 to 44. The other two are unchanged.

So it earns its place against liars that hold only their own nodes. Against those that also cut off 3 others for each question, it gains nothing, and only [the guide](guide.md) helps.

Deleted, since none cuts the worst size: muting for slow replies and the price of a wait, padding, promised sizes, replacing one flooder by another,
the pruning of bystanders, and the estimate of every muting. A hub now asks the real rule. First it replays with the suspects' replies set to no
support. That is a lower bound on the size after muting, since each group that then keeps a candidate is also a group of the muted rule, with a cutoff no higher.
Only if that saves a fifth does it build a table.

**The loss:** with no useful bound, liars that reply just before the deadline now set every wait until an operator mutes them. They look exactly like a slow honest node.

## Finding a flood without an estimate

A node's *share* of a candidate is its part of that candidate's votes. I summed shares over several parts of the served sets, on 200 or 400 questions, and divided by the median node's.
Each cell is the least liar's, and then the highest honest node's. The data is 50,000 notes of seed 79, and the tests' 13 made-up nodes. A first look used 200 questions of seed 78, which no reported size does.

| Sign | No flood | Full flood | A flood with 5% of a unit | Made up: `frame` | Verdict |
|---|---|---|---|---|---|
| The weaker half of the set | 1.9 | 11.5, 3.1 | 2.3, 1.9 | 2.0, 1.1 | Kept. Honest nodes with few notes name more, and reach 2.0. |
| That, less its share of as many near misses | 1.2 | 14.4, 1.8 | 3.1, 1.1 | 0.6, 1.1 | Kept. It is blind to liars that waste votes outside the set. |
| Candidates under 1.25 times the cutoff | 2.4 | 9.4, 2.5 | 2.4, 2.1 | 2.1, 1.1 | Worse. After a zero calibration, `frame` scores 1.0. |
| That, less all near misses | 1.1 | 9.7, 2.5 | 1.8, 1.4 | 0.7, 1.1 | Worse. Three liars with spare votes score −11. |

The whole set, and its weakest quarter, were also worse than the weaker half. Neither kept sign can be raised by giving nothing, so a small hospital is safe from both.

- One allowance of 1.25 for all broad nodes missed `frame`, which then kept 1.5 times the muted size. Each node's own breadth at calibration is now the
  allowance, up to 1.6, since liars can rehearse.
- I then deleted the second sign as needless. Liars that back the answer went unseen at once, at 1.2 by the first sign. It is back, with a higher bar, since framing took honest nodes to 1.7 on Phenopackets.
- A flood raises honest nodes' shares too, to 3.1 above. So a suspect must also have half of the worst share. Liars of mixed strength are then muted in rounds.

This is evidence, and no proof: an honest node whose votes really did carry a fifth of the sets would be muted. None did in any run.
`experiments/muting/small_hospitals.py` is the case that the old policy failed. No honest node is muted there now. From its start with every place taken, sets stay at 68 of 375: the
oldest mutings are the first to make room, those are liars', and the replay refuses the swap. Trying other swaps would not cut the worst attack, since an attacker can keep the honest nodes cut off.

## Silence

Its price is taken on the labelled questions, with the observed absences laid over them. So a pilot with no traffic can set a dead node aside, and no caller's
choice of questions sets the price.

My first version counted every missing reply. That would have muted an honest node that is paused half of the time, four that restart together, and a slow
plug-in that one busy token had caused a hub to skip. All three had tests. But an attacker can cut off 3 different nodes for each question, and no muting stops that. So muting 3 or fewer
that come and go does not cut the worst attack, and a node that was not asked now counts only beside more than 3 missing.

A reader found a deadlock in pricing the two apart. If liars flood the labelled questions too, muting a dead one saves nothing there, and muting the flooders saves nothing
beside its whole vote. So both kinds are also tried in one muting, on the live sample. That alone did not mend it. In a full set I looked for floods among the candidates that
the plain rule keeps, and a missing node uses up a place there, so the flood fell just short and left no sign. Another node's reply now stands in for the missing one.

Strikes used to last a week. A hospital that restarts every night would then have earned a term of a day in nine nights. They now last 20 terms.

## The policy in 0.5.0

A node is a *suspect* in one of three ways. Being slow, knowing little or calibrating badly is none of them.

| A suspect | Is found by |
|---|---|
| Stays down | Most replicas have not been able to ask it for 5 s. This needs no traffic. If they have lost more nodes than the budget, they suspect none. A node that only one replica has lost stays `missing` there. |
| Keeps giving no reply | It gave no reply by the deadline to 8 different questions, in 6 separate seconds, and 5 times as often as its peers. Short pulses add up over half an hour. A question that it could not be asked counts only if over 3 nodes were missing, and only in 13 seconds of the last 120. |
| Floods | Its votes carry 1.7 times the median node's share of the weaker half of the sets, and either 4 times that or half of the worst node's share. A node that named more than others at calibration is allowed up to 1.6 times as much. One that shuns the candidates just outside the sets is allowed less. |

Each second, a hub draws up to 128 of its answered questions for this, and keeps the latest 512 with no text. Callers take turns in
that sample, and no topic counts for more than twice its share of the calibration. So an outbreak, a hot question or one hostile caller mutes nobody.

**A muting must cut the mean size by a fifth**, by three standard errors. The hub builds the real rule and replays the sample, or for silent nodes
the labelled questions. Flooding and silent nodes are also tried together. It never raises a useful [`size_bound`](../docs/guarantees.md#p7-size), nor takes the smallest cutoff to zero. A muting that fails
this is tried again after 5 minutes, or on stronger evidence.

| Limit | Value |
|---|---|
| A term | 5 minutes, doubling with each strike, up to a day. Strikes lapse after 20 terms. A calibration ends terms and keeps strikes. |
| All places taken | Only a node that was muted for `stalling`, and is back, gives up its place early. |
| New epochs | Those that only add to a muting come at once. Others are limited to 6 in a burst, then one every 30 s, over all hubs together. |

### What liars can keep

- Full sets for the seconds that a muting takes, once in each term. Liars that take turns get that once each.
- Sets up to about two fifths larger than muting would give, or whatever a flood adds while no liar carries 1.7 times its share.
- Three whole votes, by cutting off other nodes for each question or by coming and going. For the smallest hospitals, that fills the sets.
- Places, by keeping honest nodes cut off until those are muted. As many liars then stay unmuted.
- A flood while the recent questions are fewer than 60 or on a few topics only, and a flood of `not_excluded` alone.
- With no useful bound, a wait of nearly the deadline on every question.

[results.md](../docs/results.md) has the measured sizes and times.

## Refusals

A refused muting used to rest the policy for up to an hour, which liars could arrange before a flood. Now only that same muting rests, for 5 minutes, and not if sets have grown by a quarter or the sample has doubled.
One number for both, size times the root of the sample, failed two tests: it falls when quiet callers' old questions expire, which is just when a flood becomes clear.
