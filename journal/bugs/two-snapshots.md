# Two snapshots that differ by one patient: a stated limit

The review that opened the round asked whether the snooper's 36% of 320 was a real miss of the 33% target. It is: on 4,000 patients,
with lists, 932df4e gave 35.5%, with a standard error of 0.7. Chance is 20%. A rounded count or a threshold shows whoever tips it.

## Noise was tried, and is worse

`experiments/fitted/thinned_nights.py` leaves a tenth of each group out of its profile, by lots that change with each snapshot. Hospitals
index every night, so the snooper also averages several snapshots from before and after. On 600 patients, good to about 4 points:

| No noise | One night | 4 nights | 16 nights |
|---|---|---|---|
| 35.1% | 29.4% | 35.5% | 38.8% |

It would pass the benchmark and leak more in use, since noise that is averaged away takes the rounding with it. It was not shipped. Fitted
models do draw such lots, and were not attacked over many nights.

`tests/search/test_privacy.py` shows which patients leak, and that the others do not.

## Batches of the floor were tried, and change nothing

The idea was to admit new patients only five or more at a time, so that no two snapshots differ by one. It was measured before it was built.
`experiments/fitted/batches.py` attacks the same 2,000 patients with lists, at d181029, in 40 hospitals of about 4,000 notes. Each share is good to about 2 points, and
each gain, which is paired, has its standard error.

| Admitted together | Diagnoses guessed | Gain over one at a time | Came with another of the same disease |
|---|---|---|---|
| 1, as today | 35.2% | | 0% |
| 5 | 35.2% | 0.0 ± 0.5 | 7% |
| 25 | 33.8% | 1.4 ± 0.7 | 30% |
| 100 | 33.9% | 1.3 ± 0.9 | 68% |
| 300 | 29.5% | 5.7 ± 1.1 | 92% |

The snooper watches only the five forms of the patient's disease. The other four in a batch nearly always have other diseases, so they hide nothing. Only a batch
in which most diseases move helps. Here that is 300, and against it a trained snooper still got 32.8%. These snoopers know nothing of the rest of the batch, and one who did would do better.

**Batches of one diagnosis** hide the first four, and give the fifth away for certain. So counting is enough: `batches_by_diagnosis.py`, on 12,000 patients.

| A diagnosis is admitted | Patients who complete a batch | Guessed | Patients who are kept waiting |
|---|---|---|---|
| By fives | 16.4% | 33.1% | 32.6% |
| At 5, 10, 20, 40 and so on | 12.7% | 30.2% | 39.4% |
| By tens | 5.1% | 24.0% | 59.5% |

That is the general case. If a condition's scores are the same for the same notes, and change at least once in every *m* of its patients, then one patient in *m* tips them. A snooper who
knows the other notes then guesses at least 20% + 80%/*m*: 36% for fives, at a common condition. So a rule meets the target only by ignoring more patients at a time than the floor, and those that
did here kept two in five out of the index. What that costs in set size was not measured. It would also need one diagnosis for each patient, known before any catalogue is.

**Removed and changed patients** leak as much. A removal is the same two snapshots in the other order. A note that gains its diagnosis a night later gave 36.5% of 1,000.
Neither can wait for a batch: an excluded patient must go before the next calibration, and a withdrawn note should go at once. Dropping four others with them is a batch of five again.

So nothing was built, and the same notes still give the same scores, with no memory of earlier snapshots. A hospital that fears this snooper should index seldom.

## One exact count was found and closed

A name borrows from its three rarest words, and takes its family from the rarest. Those were ranked by exact counts. So a made-up
name could compare a diagnosis's count with any other word's, and notice one patient at any count. I found it by reading. They are now ranked
by rounded counts, which changes the fingerprint at any floor over 1. The test is `test_a_made_up_name_cannot_compare_two_words_exact_counts`.

A trial with another string in the fingerprint redrew the fit's lots, and the test of a village's postcode then failed by 0.02. Over 100
draws its two cases differ by 0.009 on average, and each spreads by 0.07. So that was noise, and a later change of fingerprint may meet it again.

## Two more ideas, weighed and not built

Leaving out the same patients every night can't be averaged away. But it protects only those whom it leaves out, and sets would pay for
the lost notes. Counting only a group's first 5, 10 or 20 patients hides a newcomer at the end of an export, but one in the middle
displaces another, so that two patients show. Any scorer that depends only on its snapshot, and that learns at all, has a patient who tips it.

## Why it has no complete fix

**The same notes must give the same scores**, or a node that loses its disk could not rejoin. Take a condition that a hospital knows, and remove its patients one at a time. With all of them it is known, and with none
it is not, so some one removal changes a reply. A snooper who sees both snapshots names that patient's diagnosis. So the only scorer with no such patient learns nothing.

What a design can choose is how many patients stand at a step. `experiments/counted/tipping.py` counts that for 12,000, in hospitals of 4,000 notes. It counts only the group's size, so real attacks get more.

| A condition's scores change at | Diagnoses guessed, at least |
|---|---|
| 5, 10, 20, 40 and so on, as today | 30.4% |
| 5, 20 and 80 | 27.5% |
| 5, and never again | 26.7% |
| 20, and never again | 20.8% |

So nearly two thirds of this part of the leak is the floor itself. I guessed that the second row might just meet the target of 33%. [It does not](#coarser-steps-and-higher-floors).

**Secret noise** is the one way out of that argument. To hold a snooper to 33% of five for *every* patient, the two snapshots' counts must lie about half a standard deviation apart. A patient has some 36 features, so each
count needs noise of 12, and a count must be 36 to be believed. I put that into the cells and turned the profiles off. These are the [proxies](../counted-scorer.md), as calm / attacked.

| | As it is | With that noise |
|---|---|---|
| `synth`, 4,000 notes, of 500 | 6.6 / 39 | 346 / 498 |
| General, 50,000 notes, of 1,000 | 22.8 / 103 | 275 / 737 |
| General, 400,000 notes | 12.3 / 21.8 | 35 / 170 |

The constants were not tuned again, which overstates the cost. But the trial is also too kind: groups' sizes, the vocabulary and the synonyms stayed exact, and it pays for one night, where *n* nights need √*n* times the noise.

Lists in hospitals of 1,000 patients now use a fitted model, whose lots drown the benchmark's attack: it got 18% and 25% of 96, with two blends. That is no cure. The empty question shows only priors, and still got 33% of 120.

## Coarser steps and higher floors

`experiments/counted/steps.py` attacks every design on the same pairs of snapshots. Only the profiles answer, as in a small hospital. In a large one, a snooper gets them by padding its list with names that only
the profiles know. Each cell is the benchmark's attack, and then a classifier that trained on other hospitals' pairs. The standard errors are 0.8 and 1.2 points.

| A group's counts change at | 4,000 patients, in hospitals of 4,000 notes | 1,600, in hospitals of 12,000 |
|---|---|---|
| 5, 10, 20 and so on, as today | 35.3%, 38.4% | 37.4%, 38.2% |
| 5, 20, 80 | 34.0%, 36.7% | 35.7%, 37.4% |
| ... and so do the hospital's counts of each word | 34.0%, 37.3% | 33.8%, 34.9% |
| 5, 80 | 33.9%, 36.5% | 34.6%, 37.5% |
| A floor of 6 | | 33.0%, 34.1% |
| A floor of 7 | | 33.4%, 34.4% |
| A floor of 10 | 25.5%, 27.3% | 27.5%, 30.4% |

**No steps meet the target**, not even with none between 5 and 80. What is left is the floor, and the tests by which a word enters a profile. Rounding touches neither. So their cost in set size was not measured.
**The trained snooper is new, and the leak is 38%, not 35%.**

**A floor of 10 meets it, and ruins the hospitals that it protects.** By `experiments/counted/blends.py`, forty of 4,000 notes go from sets of 6.3 with 3 stalled, and 9.3 flooded, to 44 and 94. General hospitals of 50,000 go from 17.7 and 26.7 to 31 and 53.
It hides a patient by not knowing their condition. So the default stays at 5, and a hospital that prefers that trade sets `min_patients`.

Noise, batches, steps and floors have now all been measured. I know of nothing else to try.
