# The default scorer: search, profiles, or both

**Decision:** profiles alone. A question is compared with the words that mark out each candidate's
patients. Mixing in a search made some sets smaller, but the search gives more of a patient away.

## The problem

Version 0.1.0 searched for the best 100 patients, and gave nothing to a condition that lacked 5 of
them. Once 3.6% of right answers have no support outside 8 hospitals, the smallest cutoff is zero and
`calibrate` refuses. At the production floor it refused CLINC150 and Banking77.

## How the options were measured

The experiments are in `experiments/scorer/`, and run at c5329bb with `FOLDER` holding the workloads.
`sweep.py` runs prototypes that are told each note's condition, on a quick stand-in for the rule at
power 1. On four workloads its sizes were within 5% of the exact rule's. Cells are the mean size of 50 with no
attack, and then under a flood. The number after a workload is its floor. Each is one draw, and a
difference under about 10% means little.

`workloads.py` makes three more kinds of medical data, all with a long tail of rare labels. *Tail* is
Phenopackets with all 573 diseases that have 3 cases. *Definitions* is the Human Phenotype Ontology's
own prose, under 283 labels. *Long* is made-up cases of 190 words, with 600 diseases.

## Search, profiles and both

    B=model=exp,power=24,bonus=0.04,unknown=0.001,prior=0.2,name=0.45,backoff=0.5,pair=0.7
    B=$B,qpivot=10,budget=0.3,most=384,family=0.4,wordidf=1.5
    SETS="synth4k:5 ..." python sweep.py FOLDER $B search=1 search=0.5 ...

| | Synthetic 4,000: 5 | CLINC150: 5 | Banking77: 5 | Phenopackets: 1 | Definitions: 1 |
|---|---|---|---|---|---|
| Search (`search=1`) | 4.4 / 12.3 | 50 / 50 | 21.8 / 50 | 9.9 / 18.7 | 7.6 / 17.4 |
| Both, half each | 3.6 / 8.2 | 14.1 / 37 | 15.8 / 38 | 4.1 / 12.0 | 3.8 / 12.9 |
| Both, 15% search | 3.4 / 7.4 | 13.8 / 43 | 12.7 / 39 | 2.7 / 10.9 | 4.0 / 18.7 |
| **Profiles** | 3.4 / 7.3 | 15.4 / 46 | 14.4 / 42 | 2.5 / 11.2 | 14.9 / 43 |
| ... without pairs of words | 3.6 / 7.7 | 13.7 / 45 | 15.2 / 44 | 2.8 / 11.9 | 8.1 / 32 |
| ... without negated findings | 3.4 / 7.3 | 15.0 / 45 | 14.4 / 42 | 6.0 / 20.6 | 14.9 / 43 |
| ... without the name's own words | 3.4 / 7.3 | 28.3 / 49 | 30.9 / 50 | 2.3 / 11.9 | 21.2 / 47 |
| ... with no borrowing by unknown names | 4.0 / 11.0 | 19.7 / 46 | 15.2 / 42 | 3.2 / 12.2 | 4.1 / 27 |
| Ridge regression in each hospital | 3.3 / 7.1 | 11.1 / 36 | 11.2 / 38 | 2.6 / 12.4 | 22.3 / 45 |

A little search gains about 11% on the two sets of short requests, and nothing on synthetic notes or
Phenopackets. Its large gain on Definitions came from a fault in the profiles, which is mended below.
It was left out for two reasons. A mixture can be unmixed, so it should leak at least what the search does, and
`benchmarks/snooping.py` guesses 37% of diagnoses from the search of 0.1.0 and 29% from profiles. And a
search costs each question a pass over postings, where profiles cost a few dot products.

Ridge regression fits a weight to every word of every patient, with no test for coincidences, so it was
not taken further. Its row is no better than profiles without that test, in the next table.

## Privacy is what the missed targets cost

`leak.py` hands a trained snooper the profiles outright. A blind guess is right 20% of the time.

| A word enters a profile if | Guessed | Synthetic 4,000: 5 | CLINC150: 5 | Banking77: 5 |
|---|---|---|---|---|
| 2 of the condition's patients have it | 58% | 3.4 | 7.8 | 9.2 |
| 3 have it | 47% | 3.4 | 13.3 | 11.6 |
| **3 have it, and beyond chance with one left out** | 29% | 3.4 | 15.4 | 14.4 |
| ... but counts are not rounded | 31% | 3.4 | 14.5 | 14.8 |
| ... but a family's typical words are not shared | 33% | 3.4 | 15.4 | 14.4 |

The first row nearly meets CLINC150's target of 7, and gives away more than half of the diagnoses. A
count is not enough, because two of five patients often share a job or a drug by chance. Of the 29%, 25
points come only from which conditions reach the floor, here and in other hospitals.

Two leaks came through chosen candidates, and were closed in f8aa0bb. A longer name took mentions from
a shorter one even if one note had it. And a padded name hid its family, and so showed a small group's
own counts.

### Two snapshots: a miss

A snooper with replies from before and after a patient was added guesses 32–33%, against 45–58% from
the search. The aim was 30%. Any fixed threshold shows who crossed it, so only noise helps.
`snoopers.py thinned` has each snapshot leave out its own random 15% of patients. The two attacks then
get 22% and 28%, and sets grow by 5–14%. It was not shipped. A condition with exactly 5 patients would
be lost more than half of the time, and every new snapshot would be a fresh draw that a hub could
average away. That last attack was not run.

Giving the snooper unrounded weights (`snoopers.py unrounded`) left the best attack on one snapshot at
29.1%, so the defence does not rest on the rounding.

## Weights that were fitted to short text

The first weights were tuned on short questions, for hubs that then chose power 2. They failed twice.
Hubs now keep power 1, whose rank is free, unless sharpening gains much. And on the first medical prose
that was tried, unknown names won far too often, for two reasons:

- An unknown name borrows from the patients who mention its words. For "syndrome" or "abnormal", that
  is the whole hospital, whose profile resembles every long question. A weight is now only what exceeds
  the hospital's usual share. Scaling a word down by its commonness, or by how little its patients
  agree, did as well on Long and worse on Phenopackets.
- An unknown name had a fixed credit of 0.04, which is much when all likenesses are small. It now gets
  the known candidates' mean. With no limit on that, "Hodgkin lymphoma" beat the known "non-Hodgkin
  lymphoma" in a short list. The tests of reading caught it, and the credit now stops at 0.06.

`benchmarks/set_sizes.py`, with the same hub, just before c5329bb and at it:

| | Before | After | No list, before | After |
|---|---|---|---|---|
| Synthetic 4,000: 5 | 3.9 / 10.4 | 3.7 / 8.1 | 4.4 | 4.4 |
| CLINC150: 5 | 12.2 / 47 | 10.5 / 35 | 44 | 42 |
| Banking77: 5 | 23.8 / 47 | 17.0 / 43 | 38 | 30 |
| Phenopackets: 1 | 2.6 / 18.5 | 2.3 / 11.1 | 9.6 | 6.8 |
| Tail: 1 | 3.9 / 23 | 3.3 / 16 | 39 | 33 |
| Definitions: 1 | 7.0 / 20 | 4.3 / 26 | 60 | 27 |
| Long, 8,000 notes in all: 1 | 24.3 / 49 | 12.2 / 42 | 287 | 203 |

Every one of these was looked at while tuning, so none is a fair test any longer. The first look at
Definitions was one, and it found sets up to three times larger than they needed to be. Other text may hold
such a surprise too. The correction for usual words costs Phenopackets 4–20% with no list, and it stayed.

`parts.py` and `weighings.py` tried other ways to weigh the same likenesses:

| Tried | Result |
|---|---|
| Weights as a power of the ratio to the best, or sharper for longer questions | No better on average |
| At least 1–3% of the best weight for an unknown name | Sets up to a third larger. It was meant to keep cutoffs above zero. Without it, under 2.5% of answers lacked support in 32 hospitals on eight hard workloads, where a refusal takes 3.6%. Dropped. |
| Matching names by runs of 4 and 5 letters | Banking77 19% smaller, CLINC150 8% smaller, Phenopackets 9% larger. Not shipped, as it did little for any medical set. |
| More weight for the name | The same trade |

## What is left

With no list, a node names only its best 50. If the floor hides most of a long catalogue from most
hospitals, rare answers are named by under 9 of them, and `calibrate` refuses. That happens at a floor
of 5 on Phenopackets, Definitions and Long, which have 100 to 1,000 notes a hospital. Their lists of 50
are not refused, but sets hold 28 to 39. A sentence model does not depend on the hospital's counts, and
does better on short requests: see [model-scorer.md](model-scorer.md).

The real scorer is behind its prototype on Banking77, at 17 against 14. My guess is that clinical
negation misreads requests such as "my card is not working abroad", but I did not test that.
