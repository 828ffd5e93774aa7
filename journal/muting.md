# Muting: pay for every choice, and judge by replay

There are 40 nodes and a budget of 8. Synthetic data is at a privacy floor of 5, and the public sets at 1.
The *limit* is the mean size with exactly the liars muted, at the rank of a calibration that pays for
nothing. [results.md](../docs/results.md) has today's figures.

## The problem

[The first policy](muting-forecast.md) chose mutings from a secret fifth of the labelled questions, so
that the choice was blind to the cutoffs. It had three faults that no patch would mend.

- The fifth was not secret. Replays drew on it alone, and liars learned it in 30 s.
- The risk of 1 in 1,000 held for each group, and liars could steer which group a hub moved to.
- A policy that may not look at the cutoffs or the served sets can't check itself. One muting took the
  smallest cutoff to zero, and nothing noticed.

Callers could also steer it, since one reworded question counted as many.

## A secret fifth, or a paid rank

The paid rank is a union bound over every group that a muting could leave: 56 in place of 93, at 2,500
questions with 8 muted. `experiments/muting/paid_rank.py` gives each design's mean size with exactly the
liars muted, over 3 draws, with lists of 50 and nobody absent. It ran at 78ba407.

| Data | Questions | Limit | Secret fifth | Paid | Paid, power 2 | Fifth, with the map | Paid, with the map |
|---|---|---|---|---|---|---|---|
| Synthetic | 1,000 | 5.37 | 5.47 | 6.08 | 6.63 | 5.36 | 5.93 |
| | 2,500 | 5.14 | 5.19 | 5.48 | 5.53 | 5.08 | 5.41 |
| | 10,000 | 4.98 | 5.00 | 5.13 | 5.06 | 4.89 | 5.02 |
| Banking77 | 1,000 | 7.68 | 8.00 | 17.8 | 21.4 | 7.63 | 16.6 |
| | 2,500 | 5.87 | 6.40 | 9.19 | 9.51 | 6.11 | 8.68 |
| CLINC150 | 1,000 | 2.17 | 2.47 | 6.27 | 6.86 | 2.30 | 4.42 |
| | 2,500 | 1.70 | 1.75 | 2.35 | 2.17 | 1.70 | 2.22 |
| Phenopackets | 1,000 | 5.15 | 5.93 | 14.4 | 22.3 | 6.03 | 13.3 |
| | 1,995 | 3.52 | 4.15 | 7.25 | 9.37 | 4.22 | 6.98 |

So the fifth is far cheaper, if its policy finds the liars. `experiments/muting/secret_fifth.py` attacks
that policy at 853f7a6, with two kinds of flood and one draw. It gives multiples of the limit.

| | Synthetic | Banking77 | CLINC150 |
|---|---|---|---|
| 1,000 questions, the fifth still secret | 1.10 | 2.05 | 1.17 |
| 1,000, the fifth learned | 1.19 | 1.60 | 1.11 |
| 2,500, still secret | 1.14 | 1.58 | 1.49 |
| 2,500, learned | 1.13 | 2.05 | 1.63 |

At 2,500 questions the paid rank costs no more than liars could take from the old policy. At 1,000 it
costs much more on the public sets. It ships anyway, because only it makes the published risk true, and
because with no attack it costs nothing. The remedy for its price is more questions.

**The map** spreads each node's support over the conditions that its own past replies put together. At
2,500 questions it saves 1 to 6%. That would add a matrix for each node to every epoch, and a step to
every answer, so it was not shipped. It was not attacked. At 1,000 questions it saved 30% on CLINC150.

## Attempts to make the rank cheaper

| Idea | What happened |
|---|---|
| A rank for each size of group | The smallest groups decide the set, and they are the ones that need the lowest rank. So it was not built. |
| Giving all of the risk to the case with 8 muted | 59 in place of 56. It would cost every calibration that is never attacked. |
| Presuming power 2, so that it has the unpaid rank | Built. With the scorer of the time, power 2 beat power 1 on nearly every workload: 11.2 against 18.2 on Phenopackets with the liars muted. The scorer was then made sharper, which gives the same with no new field in the record, so it was dropped. |
| Using only the risk that the unpaid rank leaves over | The leftover saw-tooths with the number of questions, and one more could lower the paid rank by 7. A little is now always kept back, and the fall is 3 at most. |

## Finding the liars

A table takes seconds, so the policy compares mutings with an estimate that takes milliseconds. Most of
its faults came from trusting that estimate.

**It missed a full flood.** After a `cliff` calibration, only groups that hold all 8 liars have a low
cutoff, and a search by regression doesn't find them. On Banking77 it saw a quarter of the true size, and
liars held 2.1 times the size of muting them, unnoticed. The policy now reads the sets that were served.

**The smallest estimate is often for the wrong group.** A flood is priced for the present epoch, so it
looks harmless under any other. Liars that each paid for candidates of their own kept hubs changing
epochs, at 3 times the limit. The policy now takes the likeliest group that pays.

**Stalled nodes looked like liars.** The policy was tuned with every node answering. With two absent,
their zeros stood out. And where cutoffs are near zero, the estimate was half the real size, so every
muting seemed to break its promise. Hubs swapped liars for honest nodes, in 22 to 28 epochs in ten
minutes, and synthetic sets held 9.5 where muting the liars gives 5.8. Signs now count only what a node
answered, and the promise is the size that the real rule gave.

`experiments/muting/signs.py` removes each way of finding suspects, on 158 floods that were worth muting.

| Without | Floods missed | The worst, over the size of muting the liars | Liars muted, of 8 |
|---|---|---|---|
| Nothing | 0 | | 7.94 |
| Trying the top 8 of each sign | 2 | 1.30 | 7.84 |
| Nodes that stand out | 4 | 1.33 | 7.76 |
| A node's share of the support near the cutoff | 0 | | 7.70 |
| That share against its share for weaker candidates | 2 | 1.33 | 7.77 |
| That support against its support for hard answers | 0 | | 7.94 |

The last was removed. So were a cap on each caller's weight, which the sample's turns already give, and
a second look at nodes before their release. `experiments/muting/without.py` removes each mechanism that
is left, and some test fails each time.

## Stallers

- Asking that a staller's questions span 8 topics was meant to excuse one poison question. It let liars
  stall on the 7 commonest topics for ever, which is 10 to 28% of all questions. Two questions now count
  as one only if most nodes scored them alike.
- On real networks, 8 honest nodes at 80 ms were muted for resending packets, against a bar of 1.5 times
  the usual wait. The bar is now 4 times.
- Rationing every epoch would give liars that stall in relay 30 s of full sets at each turn. Epochs that
  only add to a muting soon run out of places, so they are not rationed.

**Still open.** Two unfinished nodes fill every set until they are muted, so a relay gets four turns in
each term, and is the worst attack on an open epoch. A hub could stop waiting for such a node at once and
call it absent, with no new epoch. That needs a proof that P6 survives, since absence would then follow
earlier questions. It was not built.

The cap has since ended the relay where hospitals have enough notes. See [votes.md](votes.md).

## The figures before the cap

These are from commit b28aba5. The synthetic data is `synth`'s default with `--heldout 9000`, at a privacy
floor of 5. The [public sets](../docs/developers.md#data-and-credits) are at a floor of 1. `SCORES` is a folder from
`concordance node score`.

    python benchmarks/muting_limit.py SCORES --seed 2
    python benchmarks/muting_limit.py SCORES --seed 3 --questions 10000 --floods flood solo bait

The real policy meets 8 liars for ten simulated minutes, and each new epoch takes 8 s to save. Three honest
nodes are stalled throughout, or one at 10,000 questions. The liars search 3 ways of calibrating and 8 kinds
of flood, at four strengths each, and play on after the policy reacts. Each row is one draw that the policy
was not tuned on. Other draws, or other lies, may do better.

The *limit* is the mean size with exactly the liars muted, at the rank of a calibration that pays for no
muting. *Paid* is the same at the rank that a hub uses. In the *relay*, two liars at a time finish no question.

| Data | Questions | No attack | Limit | Paid | Plain flood | Worst flood | Times the limit | Relay |
|---|---|---|---|---|---|---|---|---|
| Synthetic, lists of 50 | 2,500 | 5.2 | 5.4 | 5.8 | 6.0 | 6.5 | 1.20 | 14.5 |
| | 10,000 | 5.0 | 4.9 | 5.1 | 5.3 | 5.3 | 1.08 | 13.2 |
| Synthetic, open, of 500 | 2,500 | 5.2 | 5.6 | 6.5 | 6.7 | 7.1 | 1.27 | 104 |
| Banking77, lists | 2,500 | 5.9 | 7.0 | 9.6 | 9.9 | 10.7 | 1.53 | 17.5 |
| Banking77, open, of 77 | 2,500 | 9.6 | 10.9 | 16.1 | 16.5 | 16.5 | 1.51 | 28 |
| CLINC150, lists | 2,500 | 1.9 | 2.1 | 3.1 | 3.2 | 3.3 | 1.60 | 12.3 |
| | 10,000 | 2.1 | 2.0 | 2.4 | 2.5 | 3.0 | 1.47 | 10.1 |
| CLINC150, open, of 150 | 2,500 | 3.9 | 4.8 | 8.0 | 8.2 | 8.8 | 1.82 | 36 |
| Phenopackets, lists | 2,193 | 3.7 | 6.3 | 13.5 | 13.6 | 13.6 | 2.15 | 21 |
| Phenopackets, open, of 230 | 2,193 | 16.3 | 33 | 104 | 37 | 104 | 3.19 | 131 |

Coverage was at least 97.7% under every flood. CLINC150's 10,000 questions leave its hospitals 40% fewer documents.

| Target | Result |
|---|---|
| The worst attack is within 1.3 times the limit at 2,500 questions, and 1.15 times at 10,000 | **Missed.** Floods meet it on the synthetic data only. On the public sets, the paid rank alone costs more than that. The relay misses it everywhere. |
| A plain flood ends within 1.5 times the size with no attack | Met on the synthetic data, and on CLINC150 at 10,000 questions. **Missed** elsewhere. |
| With no attack, sets are no larger than the bare rule's | Met: 4.8 for both in [the comparison below](../docs/results.md). At power 1 they are the same rule, but for the 8% of question counts at which the rank is [one lower](../docs/guarantees.md#how-the-rank-pays-for-choices). |
| A flood or a band of stallers is over within 5 s | **Missed** when last measured: 10 s and 15 s. That was one run of `benchmarks/muting_live.py` on Banking77, just after fc1a6e5, on a 32-core AMD EPYC VM that was full of other work. It has not been measured on a quiet machine. |
| An hour of unruly but honest traffic makes no epoch | Met, with lists on the three public sets, and in an open synthetic epoch |

The relay fills every set until each pair is muted, which takes 44 simulated seconds in all, and does so again after the
first term. The added candidates are marked as precautions. Terms double, so its share of the time falls.

The unruly hour has hot questions, an outbreak every other minute, a hostile caller and two stalled nodes:

    python benchmarks/muting.py SCORES --lies none --minutes 60 --rate 40 --hubs 1 --stalled 2 --unruly
