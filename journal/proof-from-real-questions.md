# Only real questions prove coverage

## The problem

A consortium with no labelled cases could draw some from its notes, and its answers then said 0.95. On made-up notes whose
cases kept a rare name for their diagnosis, sets covered 82%. Three releases had added rules to make the cut fairer: names
learnt from assessments, remnants for vague visits, and a word limit with a charge for stray cases. Each rule had a
counter-example, since a rare opening may be a name or a complaint. No cut makes a note a sample of typed questions.

The same went for calibrations of 0.5.0. Release 0.6.0 looked for signs of an unfair sample and mended those, but a
calibration that had lost its repeated wordings looked just like a sound, smaller one.

## The options

A model with ten nodes and two liars gave these medians of 40 runs, for the lowest coverage while 95% was claimed.

| Method | Cases name their answer | And liars help, then hide | And misses are seldom confirmed | Sound cases, with those liars |
|---|---|---|---|---|
| As in 0.6.0 | 82% | 82% | 82% | 96% |
| Adaptive conformal inference | 82% | 61% | 62% | 81% |
| An anytime test halves the rank | 81% | 82% | 82% | 96% |
| Claim nothing until confirmed cases prove it | 96% | 96% | No claim | 97% |

Both feedback loops claim first and correct later, and liars can drive the first. So the last was built.

## The design

- A case is *drawn* if its row has `fewest_words` or a `draw_mark`, if it has the id of a stored drawn case, or if a release
  before 0.6.0 stored it. An epoch that scores any such case is unproven. Hubs refuse with `not_proven`, or give leads.
- Drawn cases never join real ones. They are dropped once 199 real ones are there. Holding them unscored was considered,
  but nothing would read them, and they are patients' words.
- Leads and those refusals are on record and sampled. They count toward no live coverage. No node sees a refused one.
- Hubs promote on the best *window* of the sample. The try keeps every member's scorer, so it seats nobody, and an older
  snapshot keeps more cases usable. Unattended changes to an unproven epoch take no try's number, since they claim nothing.

### Which confirmed cases

The model looked at the first 300, 1,000 and 3,000 sampled answers, with diagnoses that came at once. That fails in
use. The newest answers always lack theirs, the first are often people trying the page, and a lag soon ends the oldest.

| Tried on paper | Why not |
|---|---|
| Any period, with the charge for its unconfirmed answers | Liars choose which questions are refused, and so which period looks best |
| One lag in the epoch, which fixes the start | It is another option that every operator must get right, and it doesn't choose the end |
| A further try's number for each window | A try's share falls as n^1.5, so 16 windows would cost as much as 170 |
| The newest few windows, with equal shares | Liars can delay a try, and so choose among more than those |
| A share for each window by its place in the sample | Chosen. A late start costs rank, but slowly. |

Waiting for a window's diagnoses is free, because the bound with u unknown answers holds for every set of u at once.

A night does not promote. If its window gave a zero cutoff, the night would be held back, and no new snapshot would serve.

The same idea pays for [the cut that liars could move](bugs/liars-moved-the-cut.md). Equal shares for its 30 or so cuts
were built first. One hospital with another lag would then cost a period of a few hundred cases most of its rank, as that
file had foreseen. So no cut at all has half of the risk, and the file alone a quarter.

## Measured

    python benchmarks/proof.py W --budget 2 --runs 40

Ten general hospitals of 20,000 notes and 300 conditions, seed 31, with 12,000 typed questions as the population. Two liars
back every case's answer, and hide every question's. Sizes are medians, with no attack. 2,500 typed cases gave 10.7.

| Diagnoses that come | Runs proven by 4,500 sampled | First proof after | Epochs | Least coverage of any | First size | Last size |
|---|---|---|---|---|---|---|
| All | 40 of 40 | 300 | 120 | 95.95% | 38.6 | 10.7 |
| 98%, at random | 40 of 40 | 1,000 | 81 | 98.28% | 42.7 | 22.2 |
| 98%, and the rest are of the hardest 5% | 40 of 40 | 1,000 | 84 | 97.45% | 39.4 | 14.9 |
| A tenth of the hardest 5%, and all others | 0 | | | No claim | | |
| 30% | 0 | | | No claim | | |

The first proof is dear: its rank is only a few, so sets are about four times those of typed cases. Here the drawn cases happened
to be harder than typed ones, and their leads held 98.2% in 17.9 candidates. So this run shows that the claims hold,
and not that leads fall short. `tests/hub/test_unproven.py` has drawn cases that do. Forty nodes were not run.

## The guide's secret cases

Hubs searched the audit record and every kept calibration for cases that nodes might know in other words, and missed
those of trials, evaluations and pruned calibrations. No search can find them all. A case from a file is now secret only
for a guide that was frozen before nodes had seen anything, or on the operator's word with `--new-guide --force`. Cases
that are added later count only for that first guide. Confirmed cases count if they were asked after the guide was taught.

Counting only those confirmed cases was considered. It would end the guide for any consortium that has only a file, where
the first calibration is sound as it stands.

## What is left

Hubs promote only an epoch that is wholly unproven. If a proven one lacks cases for one kind of question, those are
sampled too, but an operator must run `calibrate --confirmed`. An epoch with no catalogue can be proven only by a file.
