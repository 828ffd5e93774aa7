# `doctor` plants patients

**Decision:** `doctor` plants 200 patients with diagnoses drawn by lot, and fails a scorer that gives away over a third. A second check catches the scorers of single notes that stay under that.

## The problem

`doctor` passed an ordinary retrieval plug-in, whose weights gave away 72 to 98% of single patients' diagnoses on public data, where chance is 20%. It had only tried
conditions with too few patients. Retrieval keeps that floor, and then recognises one note among a condition's many.

## The ward

A planted note has 8 of 57 common words, so dropping rare words is no way to pass. Twenty diagnoses each get 10 planted patients, and the floor's number of others. The snooper asks each note's
findings, takes away each candidate's mean, and guesses the best of five. It does so with a list, and with a catalogue if the scorer prepares for one.

I expected the built-in scorer to be at chance, and it is not: a word that 3 of a condition's patients share can enter its profile. So the ward was chosen to keep it far from the limit.
These are the mean right guesses of 200, over 20 seeds for the built-in scorer and 2 for the others. Chance gives 40.

| Diagnoses, words in a note, and words in all | Built-in | Mean of a sentence model's likenesses | Its five nearest notes |
|---|---|---|---|
| 5, 8, 113 | 59 | 44 | 142 |
| 10, 8, 113 | 51 | 60 | 142 |
| 20, 8, 113 | 50 | 76 | 140 |
| 20, 4, 113 | 50 | 86 | 156 |
| **20, 8, 57** | 46 | 77 | 136 |

Five large groups, as in the first probe, would have passed the mean of the notes, and put the built-in scorer one deviation from failing.

## Results

`experiments/planted-patients/scorers.py 10`, at a floor of 5:

| Scorer | Mean of 200 | Failed, of 10 wards |
|---|---|---|
| Built-in | 47 | 0 |
| The example with a sentence model | 38 | 0 |
| Built-in, ignoring the floor | 147 | 10 |
| Naive Bayes on words that 1, 3 or 5 of a condition's patients have | 163, 141, 94 | 10 each |
| A sentence model's nearest note, five nearest, and mean | 199, 135, 77 | 10, 10, 9 |
| Its fifth nearest | 55 | 0 |

The retrieval plug-in that `doctor` had passed gives 199, 128 and 103 with its 1, 5 and 10 nearest notes, through all-MiniLM-L6-v2. A bare count of five patients is no defence, as the fourth row shows.

**False alarms.** The limit of a third is the project's target for any snooper. A scorer whose guesses are independent of the lots passes 66 with a binomial chance of 7 in a million. The built-in scorer
averaged 47.0 ± 5.0 on 2,000 wards, and failed 1 of them, so its rate is about 1 in 2,000. It failed none of 30 at each of floors 2, 3, 10 and 25. `doctor` always
plants the same ward, so its verdict doesn't change between runs, and there the built-in scorer gives 49. A scorer that was fitted to that ward could cheat, but `doctor` is the hospital's own check.

## The fifth nearest note

It [gives away 64%](model-scorer.md) to an attack written for it, and this one misses it. So a second check builds two hospitals in which each condition has every word equally often. Four patients have each of two signs with each of
two courses, and they change places. A scorer that counts words gives the same bits for both, so it can't fail. One that ranks whole notes moves. That catches the fifth nearest, by words or by the sentence model.

**Left open.** Neither check would see a leak that needs long notes, codes or a hospital large enough to fit a model. A scorer that draws fresh noise for each snapshot may fail the checks that compare two. A scorer with its own
store of notes can't be planted in, so `doctor` says that its privacy is unchecked.
