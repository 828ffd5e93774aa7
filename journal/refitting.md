# Second designs for the fitted scorer

The regression described here has since been [replaced](counted-scorer.md).

**Decision:** a group leaves out the few patients by whom it differs from any word, pair or code in the index. Profiles no longer
raise a word that most of a group has. A fit weighs a patient's own scraps as if the cells had been counted without that patient.
The first closes the attack with two clubs, and the second mends a loss on templates. The third helps a large hospital, but
**sets at 50,000 notes are no smaller**. [fitted-scorer.md](fitted-scorer.md) has the first design. Every figure is one draw.

## Why lists got worse

Lists had grown by 11 to 17% on three [kinds of text](scorer-workloads.md). The rule's size is too rough to find out why: on
`uncoded`, two settings gave 3.8 and 5.3 from nearly the same scores. So these are the mean set by the plain average of 15 hospitals, itself
averaged over five coverages from 97.5% to 99%. Cells are seed 0 / seed 1, with seed 2 in bold. Seed 2 was run only after the choice.

| Words raised to naive Bayes's weight | `uncoded` | `templates` | `comorbid` | `prose` | `presentations` |
|---|---|---|---|---|---|
| None | 5.2 / 4.1 / **5.3** | 9.5 / 6.1 / **7.5** | 11.0 / 11.8 / **10.7** | 10.8 / 11.7 / **7.8** | 7.1 / 7.2 / **8.2** |
| All | 4.7 / 3.8 / **4.9** | 21.2 / 8.1 / **15.5** | 11.0 / 13.7 / **11.9** | 5.7 / 6.7 / **3.8** | 3.4 / 3.1 / **3.1** |
| Those that at most about half of the group have, which ships | 4.7 / 3.8 / **4.9** | 8.5 / 5.3 / **7.0** | 10.8 / 13.4 / **11.7** | 5.7 / 6.7 / **3.7** | 3.4 / 3.0 / **3.0** |
| Those that under 40% have | 4.7 / 3.9 | 8.7 / 5.3 | 9.9 / 11.9 | 6.4 / 7.4 | 3.3 / 3.0 |

Raising was the cause, and on other seeds it did far more harm than the first draw showed. A ward's template is in all its notes and
in no question. Raising it gained nothing, and the condition still paid for it in its prior. The loss on `uncoded` was noise. The change
for longer names was not tried apart. **`comorbid` is only partly mended**: it is still up to 14% worse than with no raising. The last row
mends it, and costs `prose` 12%. These three kinds now count as tuned on.

On seed 1, a cost of 0 or 0.35 in the prior made `comorbid` 19.3 or 16.1, and one of 1.1 made `templates` 16.3. Raising only words that are 4 times
commoner in the group, or raising the weak ones less, left `templates` at 7.8 and 8.6.

## Two clubs

Noise could not hide the one patient between two clubs: [five ways were tried](fitted-snoopers.md). But the first club can see
the second, since its name is a word that nearly all its patients have and few others do. So each group looks for such *twins*, and keeps
only the patients that it shares with them. Both clubs are then the same group. The index alone decides, so two catalogues show no more than one, and it
works for profiles, and with no codes.

| Diagnoses guessed, where chance is 20% | Profiles before | Fitted before | With twins |
|---|---|---|---|
| Clubs of 15, at 4,000 notes | 27–29% | 33% | 21% of 1,600 |
| Clubs of 50, at 20,000 notes | 32–33% | 35–38% | 22% of 480 |
| Clubs of 15, each in a catalogue of its own | 27% | 25% | 19% of 1,200 |
| Clubs of 15, and the first has 4 more members with other diseases | 25% | 28% | 27% of 1,200 |

The last two are `experiments/fitted/harder_clubs.py`, and are good to about 3 points. **The last gets round the rule**, though it stays under the limit of 29%.
It was not run on clubs of 50. The rule also misses a twin that is a phrase of three words, a twin with many mentions that aren't labels, and a group
of over 1,023 patients, whose postings are cut short. Leaving out 15% by lot stays for those, and for two snapshots.

It costs about nothing: the general hospitals below went from 24.3 to 24.4, lists moved by under 2%, and a profile takes no measurably longer to make.
The trained snoopers gained under a point, and [results.md](../docs/results.md) has them.

Three other designs were not built. Refusing or joining near names in one catalogue leaves two catalogues to compare. A hospital whose diagnoses have words
already fits no name from its text alone, so doing more there leaves uncoded hospitals open. A share for small cells had been tried, and gave 33% and 36%.

## Size

These are general hospitals of seed 0, by the plain average as in `experiments/fitted/sweep.py`, on 8,000 questions. Sizes are averaged over five coverages
from 94% to 96%, for steadiness. Differences under 0.5 mean little.

| | 10 hospitals of 50,000 | One of 1.3 million |
|---|---|---|
| The first design | 24.3 | 10.8 |
| No mask, which leaks | 22.7 | 9.3 |
| Nobody left out by lot, which leaks | 21.6 | 10.2 |
| Exact counts | 24.7 | |
| Corrections to every cell | | 10.4 |
| Random features in place of masked ones, drawn as often as they are usual | 24.1 | 10.7 |
| ... by the root of that | 23.9 | 10.3 |
| ... all equally often | 24.4 | 9.9 |
| ... by their cells' shares | 24.4 | 10.4 |
| A rate of 0.03 for the scales, where it is 0.1 | 25.2 | 10.0 |
| 20,000 cases of a name, and 5 million scraps | | 10.8 |
| No sharpening | | 10.5 |
| **A patient's own scraps meet cells counted without that patient** | **24.3** | **9.8** |
| ... and cells under the floor are hidden from them, not halved | 26.0 | |
| ... with random features too | 24.7 | 9.8, with the lower rate |

The mask hurts because a small cell then always matches its own patients and never anyone else's, so the fit trusts it too far. Random features
attack that from one side, and leaving the patient out from the other. The second gains as much, needs no new input to the descent, and adds a
point to how often the first answer is right, at both sizes. `experiments/fitted/stand_ins.diff` has both, with their switches, against fitted-2.

On the ten hospitals none of these then gained over 0.7: more sharpening, corrections from 10 patients, a looser test of what marks a name out,
other rates, more shrinking, and 3 passes. A flatter prior lost 2. The largest cost left is leaving patients out by lot, and it stays, since the
snooper with two snapshots is near its limit. Naive Bayes as a further kind of evidence was not tried.

## A limit on patients for each condition

A fit already needs 50 held-out cases of known names, which is about 330 in all. So I tried that as the only limit, on 15 hospitals with no list, by
the measure above. `pilot` went from 2.68 to 2.65, and to 2.67 when 15 held-out cases were enough. `prose` got worse, from 2.7 to 3.4, since the profiles
do well there. The limit stays at 1,000 patients. A limit that counts each condition's patients was not built.
