# Muting by a forecast from a secret fifth

This was the policy of 0.1.0, at 87e40e9. [muting.md](muting.md) says why it was replaced.

Figures in threes are for the synthetic data, Banking77 and CLINC150, at 40 nodes and budget 8. The
scorer changed twice during this work, so figures compare within a section and not between sections.

## The problem

A flood took sets from 2.7/5.3/2.2 to 6.0/13.1/5.8, and after sly calibration to 7.6/17.7/8.1. Muting
exactly the liars gave 2.9/6.4/2.5. So muting is enough, and the whole difficulty is knowing whom to
mute, against liars who know the policy, without reading the scores that set the cutoffs.

## Could a static change avoid the problem?

No. `experiments/muting/score_maps.py`, mean size with no attack:

| Map of each node's support | Synthetic | Banking77 | CLINC150 |
|---|---|---|---|
| Power 1 | 3.25 | 4.52 | 1.66 |
| Power 1.5 | 3.05 | 4.52 | 1.68 |
| Power 2 | 2.97 | 4.65 | 1.69 |
| Power 4 | 2.95 | 4.92 | 1.74 |
| Squared, not scaled again | 3.18 | 4.59 | 1.69 |
| The best three candidates only | 3.26 | 4.54 | 1.67 |
| Squared, capped at half a unit | 3.06 | 4.76 | 1.74 |
| Squared, weighted by support for hard answers | 2.97 | 4.68 | 1.66 |
| Squared, weighted by support for all answers | 2.94 | 4.51 | 1.69 |
| Squared, strong nodes weighted down | 2.98 | 4.68 | 1.77 |

Nothing beats the best of powers 1, 2 and 4 by more than 1%, and none takes away a liar's unit.

Choosing the power went wrong twice. By forecast size alone, a 7-node cluster got power 4: the size
with no attack was the same (4.1), but the smallest cutoff fell from 273 to 21, and a flood filled
all 50 places in place of 11. At 4 nodes the cutoff was zero. An end-to-end test caught it, and the
choice now adds a tenth of the flood that the cutoff would allow. Then I favoured power 2, which had
won everywhere. A sharper scorer made it lose by 1 to 2% on both public sets. The forecast ratio of
two powers has a standard deviation of 2 to 3%, so a higher power must now win by 4%.

## The live watch, design by design

**1. Forecast the size for any muted group, and mute the best group.** The idea was that a direct
measure can't be dodged: whatever liars add, muting them takes away. It failed, because 500 questions
place the cutoff only roughly. On one CLINC150 draw the forecast cutoff was 4,045 and the true
one 2,242. A flood pays exactly up to the true cutoff, so sets of 8.1 were forecast as 1.8.

**2. Six levels, and a ratio of ratios.** Sizes are forecast at 0.35 to 1.3 times the cutoff, and the
level with the most growth is used. The evidence is the group's gain on live questions over its gain
on the set-aside ones, which cancels the forecast's error. Over 6 draws of each data set:

| Traffic | Growth | The ratio of ratios, for the best group |
|---|---|---|
| Honest | 0.98 to 1.05 | 1.00 |
| Honest, the hardest third only | 1.31 to 1.46 | 1.00 to 1.01 |
| A flood of a quarter of the questions | 1.23 to 1.43 | 1.20 to 1.43 |
| A full flood | 2.0 to 2.6 | 2.0 to 2.6 |

Growth alone would have muted on hard questions. The ratio lets the bar be as low as 1.09.

**3. Whom to suspect.** Liars among the 8 top-ranked nodes, under a flood that spends a fifth:

| Sign | The rest goes to true scores | The rest backs the answer |
|---|---|---|
| Rise in blame for doubtful candidates | 7.3 to 8 | 0 to 0.3 |
| Rise in *aim*: the share of support for runners-up that lands near the cutoff | 7.2 to 8 | 8 |
| Support near the cutoff over support for hard answers | 2.3 to 7.8 | 1 to 7.5 |
| Least support for hard answers, after sly calibration | 6.3 to 7.3 | 6.3 to 7.3 |

Blame alone points at honest nodes when liars back the answer, since the liars then make fewer wrong
guesses than before. The search starts from blame, aim and least support. Adding their sum as a fourth
sign found nothing more at the worst draw, and put an honest node in place of a liar once in 36 floods.

**4. The smallest group is the wrong group.** A packed flood collapses when 4 or 5 of its liars go, so
the search muted 4 to 7, and the rest aimed again. Nodes that stand out as the group does are now
added: exactly the 8 in 36 of 36 full floods. Members that don't add to the ratio are dropped, since
they got in by forecast error and would take a liar's place.

**5. Muted liars won their places back.** In the first simulation, 8 muted liars that backed the answer
looked better than any honest node, and the policy swapped them for 8 honest ones. Evidence is now
judged with all muted nodes left out. Only the price of a swap counts those that come back.

**6. The cliff.** Liars gave every answer their whole unit, except on just enough questions to lower the
true cutoffs. The forecast took them for the best nodes, left them out of each candidate's best group,
and missed a full flood: 2.4 to 3.3 times the usual size, for ever, in 5 of 6 runs. 500 questions can't
tell 3.4% from 3.9%, so no better estimate helps. A second, *wary* forecast assumes that the best nodes
lied. My first version recomputed its cutoff for each group, and muted 8 weak honest nodes because
that raised it. With the cutoff fixed and only standouts muted, the full flood was caught in 9 of 9.

**7. How much gain to ask for.** Asking for a forecast gain of 4% left creeping floods of 1.5 times
alone on Banking77, because the forecast overprices muting after sly calibration. A group that stands
out now needs only 0.95. One that doesn't needs 1.25: at 1.04, liars backing the answer got only honest
nodes muted in 3 of 12 Banking77 draws. The price of a low bar is that some mutings make sets larger:
liars that calibrate high and then hide the answer had shrunk Banking77's sets to 3.2, and muting them
gave 5.3. That is the size that any 8 liars can force by stalling.

Liars that frame can still get honest nodes muted. At power 2 on CLINC150 they had 8 muted, and sets
stayed at 1.37 times the usual size over ten minutes, at a cost of 17 epochs.

## Sly calibration

Liars muted at calibration, when they withhold the answer on the hardest 5%:

| Test | Synthetic | Banking77 | CLINC150 |
|---|---|---|---|
| Each node alone, mean of 18 draws | 2.4 | 0.1 | 0.1 |
| The group's joint surprise, mean of 40 draws | 7.9 | 7.6 | 7.2 |

A node that backs none of 16 hard answers is not unusual on the public sets. Eight that back none of
the same 16 are. The test muted honest nodes in 2 of 120 honest calibrations, one or two each time, so
such small groups now need far more evidence: 0 of 120. With the final scorer it finds fewer on the
public sets, about 6 and 7, and often takes one honest node along. Liars escape it by keeping 30% of
the hard answers. So it is a help, and what really bounds sly liars is the live bar.

Muting by worst-case size can't find them. Whether zero-calibrated liars are muted or not, the smallest
cutoff is that of the 24 weakest honest nodes. The gain comes only from knowing who the liars are.

## Hazes and decoys

Liars that flood a little at calibration make the watch take their flood for usual. We believed that
this reached 2.15 times the usual size. Once the liars expected power 1, which hubs mostly choose, the
worst of 4 draws was 1.74/2.77/2.60.

The first idea was a longer live window, so that a small excess would add up. It was not built. A haze
leaves no excess over the set-aside questions, and the live floods that were missed already stood 12
to 50 standard errors out. What the watch lacked was suspects, not evidence.

| Step | Why | Worst draw after it, Banking77 / CLINC150 |
|---|---|---|
| Search the calibration at more than power 2 | Squaring crushes a flood that sits beside 65% on the answer, so one priced for power 1 was invisible | |
| Lower the wary bar there from 1.45 to 1.15 | Honest standouts reached 1.07 in 120 calibrations; most hazes that mattered, 1.3 to 1.9 | |
| Try every level in the wary watch | At the level that grew most nobody stood out. At the next, all 8 did. | 1.88 / 1.78 |
| *The liars add decoys* | Each wastes support on a hopeless candidate of its own, so its aim looks ordinary | 2.06 / 2.12 |
| At calibration, try the nodes that calibrated best, with no other sign | A cliff must look the best, or the plain forecast sees it. Honest best groups gain at most 1.19 in 160 calibrations, and hazes that held 1.9 times gain 1.4 or more. The bar is 1.3. | |
| Live, add the rise in support near the cutoff as a sign | It is an amount, not a share, so decoys don't dilute it | not run / 2.06 |
| Search two levels, and let a group with no sign pass on gain times swelling | The search had found 6 to 8 liars, at gains of 1.17 to 1.20 against a bar of 1.25. The one framed group had a swelling of only 1.11. | 1.87 / 1.94 |

The steps were tuned on 3 or 4 draws.

What failed:

- The same amount as a sign at calibration. With no baseline for each node, liars stood only 0.7 to
  2.6 deviations out, as large honest hospitals do.
- The lower bar for any group. It muted an honest node in 4 of 20 calibrations of 7 CLINC150 nodes, so
  one or two nodes still need 1.45. That made it 0 of 20.
- One bar for the best group at any budget. At 40 nodes and budget 13, honest groups gained up to 1.35,
  so the bar grows with the budget's share.

One cost remains. With highly specialised hospitals and 250 questions set aside, 1 of 20 honest
calibrations muted someone, where none had. That count is from before the stricter bar for small groups.

**Still open:** sly liars with a small flood and decoys sit at about 2 times. Most of that is the low
cutoff, which they get for withholding a few answers that the set-aside questions can't prove. Each
round of new attacks has found more than the last defence allowed for, and the next may too.

## Setting fewer questions aside: measured, and not shipped

| Banking77 / CLINC150 | A fifth | A tenth |
|---|---|---|
| No attack, over the bare rule on all questions, 8 draws | +5% / +4% | +1% / +1% |
| Sly liars at the watch's limit, worst of 4 draws | 1.79 / 1.93 | 2.03 / 2.00 |
| A haze of 25% with decoys, likewise | 1.46 / 1.54 | 1.96 / 2.14 |

A tenth still misses the bare rule, and takes the attacks past 2 times. Its rows tried liars that
expect power 1 only, so they understate the loss.

## Time

- Remembering blame across turns needs no extra state. Each squad is muted when its turn comes, and
  strikes stay in the record. A finding that meets the rate limit is kept until it can be acted on.
- "Release a node if its muting didn't shrink sets" would release the first squad when the second takes
  over. A first offender is released early only if sets would clearly be smaller with it back.
- The latest asking stands for a question. With the first, liars could behave once and flood the repeats.
- Counting each question once hides a flood of the hot ones, so those get a second look.
- Scores are forgotten at each new epoch. Otherwise a node that was cleaned up and let back was muted
  again on the old evidence.
- A calibration ends terms. Keeping them would save one flood of a few seconds, and would keep nodes
  muted after a clean-up.

The child's resident memory on Banking77 stayed at 53.5 to 53.6 MB over 60 derived epochs, each with a
flood to find. With a new policy in each epoch it began at 53.4 MB, peaked at 58.4 and ended at 53.5.

Before the searches above were widened, a review of honest traffic took about 20 ms of CPU at 40 nodes
and 50 ms at 220. One that found a flood took 0.3 s and 2.3 s, and `choose` 0.1 s and 0.3 s.
The hot path takes 1 µs a question. In a thread, the review took p99 at 2,500 questions a second
from 31 to 110 ms, so it runs in a child process.

## Proof of guilt: measured, and not shipped

Counting the liars as missing gives 2.29/3.24/1.31, against 3.12/5.46/1.91 for muting them and
2.91/4.58/1.68 with no attack. `experiments/muting/guilt.py` convicts a node whose own replies (their
top support and their breadth) differ from its own set-aside ones, with a chance of 1e-9 for an honest
node on exchangeable questions. No other node can affect the test.

| Nodes convicted | Synthetic | Banking77 | CLINC150 |
|---|---|---|---|
| Liars, full flood | 8 | 8 | 8 |
| Liars, creeping | 0 | 0 | 8 |
| Honest, no drift | 0 | 0 | 0 |
| Honest, the hardest third of the questions | 1 | 0 | 2 |
| Honest, ten topics asked over and over | 1 | 0 | 0 |
| Honest, lists of 20 in place of 50 | 40 | 37 | 40 |

Ordinary drift convicts honest nodes, and anyone who may ask questions can cause drift. A convicted
honest node plus 8 liars is over the budget, which breaks P1 in silence. The one proof that drift can't
touch is a node contradicting its own earlier reply, and the replay check already counts that as missing.
