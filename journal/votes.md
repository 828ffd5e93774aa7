# Votes: cap each node's support, and choose the cap

There are 40 nodes, a budget of 8 and 3 spare places. [results.md](../docs/results.md) has today's
figures, and [vote-attacks.md](vote-attacks.md) the search for stronger liars. Everything here was tuned on seed 0 of
the general-hospital workload, scored by the fitted prototype, and on the small sets. Seed 12 was kept for the results.
*Large* means 2 million notes a hospital, and *middling* 50,000. Both have 1,003 conditions and 10,000 labelled questions.

## The problem

A hard question's right answer gets about 1% from each node, so the smallest cutoff was 0.4 of one node's unit. An
unfinished node is credited a whole unit, and so one of them kept the whole catalogue. Muting took seconds and had terms,
so liars that took turns won the race. It also blocked a fix for coverage: a node whose scorer hangs must count as
unfinished, and that was too costly to allow.

## The shape of a vote

`experiments/votes/shapes.py` gives exact sizes on 600 held-out questions. The *bound* has 8 liars give the right answer
nothing at calibration and then vote for everything, with 3 more nodes absent. Shapes are in 1,024ths.

| Large hospitals | Calm | 2 unfinished | Bound, nobody absent | Bound |
|---|---|---|---|---|
| No cap | 7.0 | 1,003 | 1,003 | 1,003 |
| Cap at 64 | 7.3 | 8.7 | 1,003 | 1,003 |
| Cap at 32 | 7.7 | 8.3 | 24.6 | 1,003 |
| Cap at 16 | 8.3 | 8.7 | 14.9 | 23.5 |
| Cap at 8 | 9.2 | 9.5 | 15.0 | 18.6 |
| Cap at 4 | 10.2 | 10.5 | 16.4 | 18.9 |
| Straight ramp from 2 to 8 | 9.0 | 9.3 | 14.2 | 17.9 |
| Straight ramp from 4 to 8 | 8.7 | 9.1 | 13.9 | 18.8 |
| Straight ramp from 4 to 16 | 8.0 | 8.4 | 14.5 | 1,003 |
| Log ramp from 3 to 10 | 8.8 | 9.1 | 14.0 | 18.6 |

| Synthetic, lists of 50 | Calm | Bound with honest calibration | Bound |
|---|---|---|---|
| No cap | 3.7 | 50 | 50 |
| Cap at 128 | 4.0 | 13.0 | 50 |
| Straight ramp from 32 to 128 | 4.2 | 50 | 50 |
| Cap at 64 | 4.4 | 7.6 | 21 |
| Straight ramp from 16 to 64 | 4.4 | 8.1 | 50 |
| Cap at 32 | 4.8 | 7.3 | 14.7 |
| Straight ramp from 8 to 32 | 4.8 | 7.3 | 12.0 |
| Square root up to 256 | 3.9 | 15.5 | 50 |

We expected ramps to win clearly, since a sharp threshold would make the bound equal the calm size if hospitals agreed
perfectly. They gain 2 to 5% in large hospitals. But a ramp takes votes from the hardest answers, so it falls off the
cliff sooner, and small hospitals can afford only caps that are near the cliff. A ramp would also need a second number,
and nobody could check a set with `min` and `Merger` alone. The plain cap ships.

Votes are scaled up to about 1,024 inside the rule. The slopes under the cutoffs are whole numbers, and would be 0 to 8
otherwise. The scale is a whole number, so no set changes.

## Choosing the cap

**Paying.** One cap could keep today's rank, and the others share what that leaves over, as the powers did. At 10,000
questions that gives a cap a rank of about 397, against 415 for half of the risk shared among 13. Most epochs will have a
cap, so the half ships. An epoch that then takes no cap pays 3 to 4% in size.

**Estimating.** A table for each cap would take a minute. The estimate fits a plane to the low cutoffs, and takes 1.5 s for
all caps in large hospitals and 4 s in middling ones. Its calm sizes were within 3% on the general-hospital data, and up to
16% low on Phenopackets, but the ratio of two caps was within 6% everywhere.

| Rule for the choice | What happened |
|---|---|
| The least bound | Not built. By the first table's method it costs 1.7 times on middling hospitals, and over 2 on CLINC150. |
| Under a cost of 1.3, the least sum over 0, 2, 4 and 8 bad nodes | Liars that flood at calibration made a cap of 0.01 seem to cost 1.66. The next cap up may have a full bound. |
| The same, but a cap also passes if it is cheap with the 8 suspects muted | That stopped the liars. But honest consortia slipped through too, at costs of 1.43 to 1.73, because muting raises the uncapped size more. |
| Nodes that stand out are replaced by copies of ordinary ones, for the cost only | Honest costs were 1.03 to 1.30 on 11 workloads. Fifteen ways of steering left large hospitals with a cap of 0.01 to 0.03, and 8 unfinished nodes held at most 15.1. |

Stronger liars then beat this, and [the choice gained a second opinion](vote-attacks.md#liars-could-choose-the-cap).

The first version judged up to 8 bad nodes, and chose 0.0225 with a bound of 16.0 where 0.016 gives 14.0. The estimate
doesn't know that floors are loose. Judging 10 bad nodes as well stands in for that, and keeps a margin from the cliff.

**Middling hospitals get no useful bound.** A cap of 0.002 would give 66 with honest calibration, at 1.7 times the calm
size. Under the limit of 1.3 they get 0.0225, which makes up to about 4 unfinished nodes cheap and leaves the rest to muting.

## The power

A flat scorer, made by taking the fourth root of the synthetic scores, gave a bound of 6.4 with a cap alone and 7.4 with a
power of 4 and a cap. With zeros at calibration it was 50 against 17.8, but at a cap that costs 1.3 times. That one case
did not pay for tripling the list, so new epochs have no power.

## The bound

`size_bound` supposes that the nodes that vote least are the liars, by five mixtures of their votes for hard answers and for
near misses. Two passes of every single swap found 0 to 4% more, in 12 cases, and took 900 evaluations where this takes 8.
A node that was silent on a labelled question has another's reply stand in, or a calibration with stalls would understate it.

Liars that flood at calibration inflate it, to 54 where they can reach 21, since their replies count beside the supposed 8.
That errs on the safe side, and the choice of cap does not use it.

## Strata

We guessed that a cap would hurt rare conditions, and first left strata uncapped. With the 600 rarest as a stratum of large
hospitals, coverage was 97% and `not_excluded` held 6 either way. One unfinished node made that 598 with no cap, and 10
with it. Three fill it regardless. So strata are capped, unless they have too few cases to pay for the choice.

## What muting is still for

**The bar** was 4%, and honest hospitals that code few notes passed it. It is now 20%.

**"Never raise the bound" has a trap.** Muting 8 liars that calibrated honestly raises the bound, since the hub must suppose
8 more. So liars that only stall could never be muted, and would hold every answer until the deadline. Muting was the wrong
tool for that. An unfinished node now costs one vote, so a hub simply stops waiting for its stallers. That needs no epoch
and no proof beyond P6, since a whole vote is always safe. The bench of absent nodes, with its deeper floors, was not needed.

The other trap is a bound that is already useless. Muting raises 45 of 50 to 48, and would be refused while a flood goes on.
So a bound counts only if it is at most half of the candidates.

**Slow specialists and slow liars** differ only in how many topics they are slow on. With no useful bound, a slow reply now
counts by its share of the fair sample, where 1% of answers used to be enough. Liars can therefore set the p99 of a small
consortium by replying late to a fifth of the questions. Unfinished questions keep their old price.

**The debt** counts reviews, and not questions. Counting questions, with a limit of 8, would set aside any honest node that
is paused once while it holds a batch.

**A node that is paused for 0.3 s, again and again,** was not muted on a live cluster of 40: 100 pauses left 38 of 22,682
answers unfinished with a chosen cap, and 24 of 22,862 with none. That passed by luck of scale. An unfinished question was priced
as if it had waited out the deadline, so 1 in 400 would have been enough, and a slower scorer holds more questions when it
is paused. The hub gives up on such a node within some 25 ms, so the price now follows the answer's real wait. With 1 question
in 100 unfinished, the simulated node is muted at the old price and not at the new. Simulated liars always wait out the deadline,
so their figures stand.

**A muting filled every set, twice.** With no useful bound, muting flooders that also stalled took the smallest cutoff to zero, and
a rule was added against that. The next independent run then muted one liar, which took the smallest cutoffs from 12 and 10 to 8 and 0,
with nobody and with three absent. All 5,972 sets with three absent held the whole catalogue, and the mean rose from 518 to 705. The
replay let it pass, since ending a stall may cost 2.5 times the size. The rule now covers every number of absent nodes.

**A refused muting still costs a table.** The policy could propose again every 30 s, for as long as a flood that may not be
muted went on. It now rests, where the cap holds. We looked because one simulated honest hour, on the synthetic set with no list,
took far longer than the others. That run was still slow after the change, so this was not its cause, and we haven't found it.

## Second designs for the missed targets

Both ran `benchmarks/muting_limit.py` for ten minutes, on the tuning draws. Each is a one-line change.

| Change | Data | Calm | Worst attack |
|---|---|---|---|
| None | Large | 9.1 | 16.9 |
| Mute even where the bound rises | Large | 9.1 | 12.9 |
| None | Middling | 24.9 | 81 |
| Let a cap cost 1.8 times | Middling | 31.5 | 54 |
| None | Banking77 | 7.8 | 14.2 |
| Let a cap cost 1.8 times | Banking77 | 11.8 | 19.5 |
| None | CLINC150 | 2.3 | 7.5 |
| Let a cap cost 1.8 times | CLINC150 | 4.1 | 6.6 |

The first two rows with no change predate the liars' last improvements, which only made them stronger.

We expected muting 8 liars who calibrated with zeros to lower the bound. It raises it, from 19.8 to 22.3, because the rank falls and
the bound supposes 8 fresh liars. So the rule against raising it costs a quarter of the worst size in large hospitals. It ships all
the same, since it is what stops liars from getting honest nodes muted. Allowing a rise of a fifth is the next thing to try.

A dearer cap meets the middling target of twice the calm size, but costs 1.5 times on every calm day, and hurts Banking77.

## Time

With the built-in scorer, 700 conditions are named for each question. The bound then decided a million candidates in one call, with
the GIL held, and the hub stood still for 7 s. It now takes them 8,192 at a time and releases the GIL. The choice took 22 s there, and
takes 8 s on a thinned sample of the weak candidates.

Against d48cfc5, in three alternated runs on a quiet 32-core machine, at 300 a second with 50,000 synthetic notes a hospital, no list
and stalls (`benchmarks/cluster.py W open honest liars --slow --seconds 8`):

| | d48cfc5 | With the cap and the audit summaries |
|---|---|---|
| p99 in ms, no liars | 28, 28, 21 | 28, 35, 34 |
| p99 in the liars' first 15 s | 783, 919, 538 | 37, 33, 406 |
| p99 with 8 liars | 30, 32, 22 | 25, 25, 39 |
| Cores of the three hubs, no liars | 1.6, 1.7, 1.4 | 2.0, 1.8, 1.9 |

The liars no longer cause an epoch. We have not found out where the hubs' extra third of a core goes.
