# The counted scorer: synonyms, look-alikes, and no descent

**Decision:** the logistic regression is gone. A hospital learns synonyms from its notes, counts each condition's patients by feature as before,
shrinks those counts toward the condition's look-alikes, and uses naive Bayes with fixed constants.

## The problem

Forty general hospitals of 50,000 notes gave sets of 59 with 3 stalled, and 173 under the worst attack. At 400,000 they gave 20 and 49. An oracle gives 4.

Under attack, votes are nearly steps. A true answer needs nearly all honest votes, and a false one only about 11 of 29. So I judged a few hospitals by the mean μ and
spread σ of their log chances: the *attacked* proxy counts candidates whose μ + 0.4σ reaches the 4th percentile of the answers' μ − 1.15σ. The *calm* one uses ± 0.3σ.
They overstate the real sizes, by up to 1.8 times, but rank designs in a second. Below, 50k is 8 hospitals of seed 79, and 400k is 4. All figures are one draw.

Reading the questions that set the cutoff showed two kinds. Some were vague. In the rest, every hospital gave the right *family* over 95%, and the right
member e⁻⁸. A rare member had no cell for a wording that its common sibling had, and a missing cell meant "no more than usual". Blending in the look-alikes'
total scores afterwards could not mend that.

## Three models

Cells are log loss / calm / attacked.

| | 50k | 400k |
|---|---|---|
| The regression, as released | 2.80 / 73 / 320 | 1.90 / 27 / 76 |
| Embeddings of rank 96 by descent, with no privacy rules, untuned | | 2.03 / 30 / 79 |
| Rates shrunk toward look-alikes, a scale for each feature by descent, no privacy rules | 2.48 / 43 / 162 | 1.78 / 17 / 38 |

I had expected the embeddings to win, since they can share across both synonyms and families. Each row below changes the last row above, alone.

| | 50k | 400k |
|---|---|---|
| Counts under 3 hidden | 2.50 / 46 / 173 | |
| ... and the descent's mask, which closes the village attack | 2.64 / 52 / 210 | |
| ... and 15% of patients left out | 2.75 / 57 / 255 | |
| The generator's own one-word synonyms | 2.21 / 31 / 104 | |
| Numbers by size | 2.46 / 41 / 152 | |
| A looser test of what marks a name out | 2.46 / 41 / 154 | |
| The true main diagnosis of each note | 2.35 / 39 / 141 | 1.69 / 16 / 31 |

## Synonyms

They were the largest gap, and no dictionary knows a hospital's abbreviations. `synonyms.py` has the method. Learnt synonyms beat the generator's list, at 2.14 / 27 / 96 against
2.18 / 29 / 109, because they also join "lymph" and "node" into one finding, and find the abbreviations. It takes a few seconds.

- With no second round, "pain" and "ache" stay apart: calm +22%, attacked +32%.
- Keeping the written words as features beside their meanings was worse: 2.21 / 29 / 121.
- Cosines of 0.6 for pairs cost 12%. Raising both limits from 0.78 to 0.88 gained 5 to 10% each under attack. Two parts, not four, cost `shorthand` 11%. 512 columns did nearly as well as 2,048.
- **Names must not be read through the lexicon when look-alikes are sought.** It merges "chronic" with whichever illness is most often chronic. Reading them plainly took 38% off the attacked proxy.
- It makes mistakes: in a small hospital, "knee" may join "shoulder". On the six kinds of text that have no synonyms, the loss moved by −0.13 to +0.04.

Synonyms come from the whole hospital, and not from the catalogue's groups. Otherwise an admin might merge a patient's word with another's, to lift it over the floor.

## Why no descent

With synonyms, at 400k:

| | |
|---|---|
| Twelve shared scales, and nothing else learnt | 1.74 / 16.2 / 30 |
| A scale for each feature, and a bias for each condition. It leaks. | 1.62 / 14.1 / 26 |
| ... and a correction for each cell | 1.61 / 14.3 / 28 |
| The second row with the mask | 1.72 / 16.1 / 32 |
| No descent, and scales from a formula | 1.59 / 13.4 / 23 |

The mask took all that the descent gave. For the formula I regressed the scale on 18 traits of a feature, on each of nine workloads apart. Three had nearly the same sign everywhere:
the length of its clause (−0.2 to −0.8), the share of a word's uses that are in pairs (to −0.9), and how usual it is (mostly +0.1 to +0.2). So a model is now a function of the rounded counts alone.
No single note is ever a training example, and calibrating with many catalogues averages nothing away.

Each of these is one change from a middling setting, at 50k. They are changes of the logarithm of calm / attacked, in hundredths.

| | | | |
|---|---|---|---|
| Hidden counts taken as 0 | +5 / +14 | No penalty for having many features | +23 / +30 |
| Denied findings at 0.5, not 0.8 | +12 / +9 | Denied findings not counted as affirmed at all | +8 / +10 |
| Numbers as words | +6 / +7 | Exact counts | −2 / 0 |
| Nobody left out | −8 / −10 | No profiles (up to +12 on small hospitals) | 0 / +4 |
| Prevalence to the power 1, not 0.8 | +2 / +7 | An unknown condition has 4 patients, not 2 | −2 / −5 |

So reading numbers by their size, whatever their unit, gains 6% / 7% by itself. Pasted text needs no rule, since a cell counts patients and not notes.

These gained under 3%, and were dropped: a second, broad ring of look-alikes; scaling by a feature's information; raising the prior of a name's own words; dropping pairs that say no more than
their words. A floor under barely known conditions cut small hospitals' calm proxy by up to 20%, and multiplied the attacked one by up to 5.

## Privacy

The trained snoopers of `benchmarks/snooping.py`, on levels, with one snapshot and with two. Chance is 20%, and each is good to about a point and a half.

| | |
|---|---|
| The regression | 26.3 / 29.1 |
| Counts, with 15% left out | 28.1 / 31.9 |
| ... and no profiles | 27.5 / 30.3 |
| ... and all groups of 5 to 19 given one size | 28.8 / 31.7 |
| ... and only cells that are above the usual | 28.3 / 32.0 |
| 30% left out | 26.4 / 30.1 |
| **As it ships, with 25%** | 27.0 / 30.1 |

The counts were the same as before, so I take it that the descent's noise had been hiding them. Only leaving out more patients brought the figures back to within their error. A quarter costs 5% / 9% at 50k, and 10 to 25% on hospitals of a few thousand notes.
Counts are also scaled to their group's rounded size, so that their sum doesn't give the true one.

## Large hospitals

A hospital whose 200,000 notes were simply labelled questions still had a loss of 1.42, and sets of 9.2 alone, where the oracle has 4.6 at that coverage. So what is left is in the
features and the model, and not in the number of notes. Printing the lexicons showed part of it: "aorta", "mitral" and "ventricle" had become one word, since one common disease has them all.

| Each added to the last, at 400k | Loss / calm / attacked |
|---|---|
| The first version | 1.61 / 13.9 / 24 |
| Headings for comorbidities are learnt | 1.58 / 13.6 / 23 |
| Less weight for words that are mostly in pairs, and small ratios kept | 1.57 / 13.0 / 22 |
| Two words need a cosine of 0.99, less what their noise allows; rarer company; a third round | About 1.55 / 12.5 / 21 |

**Headings.** Where the reader did not know a heading such as "Known conditions", a comorbidity that was coded first by chance became a case, and some had 8 times their true prevalence.
Adding those words to the cues would fit one generator, and need every snapshot indexed again. The codes show it by themselves: after that word, the condition is seldom first.
Dropping coded notes that don't name their condition, of which a third are miscoded, gained under 2%, and was not kept.

## The roofline

`experiments/counted/pooled.py` fits one model to all forty hospitals' notes of seed 78, which are 2 million. There are no liars, votes or rank, and the cutoff is set on the questions themselves.

| | At 95% | At 96% |
|---|---|---|
| As a node would fit them | 7.3 | 8.6 |
| With no privacy rules | 7.9 | 9.7 |
| ... and no limit on cases | 7.6 | 9.2 |
| The oracle | 4.0 | 4.6 |

I had expected the privacy rules to cost something. Here they gain, perhaps because the constants were tuned with them on. The limit on cases costs 4%. So the fit throws little away, and most of the gap to the oracle is the kind of model.

## Forty hospitals

By `benchmarks/ramps.py`, with the ramp that a hub chooses. Cells are the size with 3 stalled, and under the worst way of calibrating that was tried: nine for the new general
hospitals, and `honest` and `zero` for the rest. Seeds 78 and 5 were not tuned on. The five kinds of text were, on 6 of their 40 hospitals.

| | The regression | Counts |
|---|---|---|
| General, 400,000 notes, seed 78 | 19.7, 57.7 | 11.1, 19.5 |
| General, 50,000 notes, seed 78 | 58.5, all | 18.1, 54.5 |
| `concordance synth`, 4,000 notes, seed 5 | 9.2, 47.5 | 8.4, **66.9** |
| `uncoded` | 10.9, all | 9.8, 98 |
| `templates` | 15.0, all | 13.2, all |
| `shorthand` | 19.1, all | 16.9, all |
| `comorbid` | 21.7, all | **25.9**, 179 |
| `prose` | All | All |

The regression's first two cells are from recorded support, not levels, which overstates the gain under attack: with levels it got 20, 49 and 59, 173 on seed 79.
The least coverage was 95.5%. For the tenth of questions with the rarest answers, after an honest calibration, it went from 89.0% to 91.3% at 400,000 notes, and from 87.4% to 89.1% at 50,000.
While liars hide the answer, it went from 86.8% to 89.3%, and from 86.6% to 86.5%.

**Hospitals of a few thousand notes gain little, and two cells are worse.** Leaving out a quarter takes back most of their gain. A looser test of what marks a name out (0.8, not 1.1) cut the calm proxy of `comorbid`, `templates`
and `prose` by 15 to 25%. It was not taken, as it weakens a privacy rule by less than the snoopers can measure. The public sets' hospitals fit no model, so their scores are unchanged. A fit of about 4,000 notes takes 0.7 to 1.0 s, and took 0.7 to 0.9.

**Two million notes were not measured.** The gain from synonyms also owes much to this generator, whose findings each have several exact synonyms. Nothing here has met real notes.

## One native call

A reply took 73 to 83 µs through `best` and `reply_to`, on a busy machine, of which reading the question was 10. Most went on a heap of 256 and on Python's lists. With a counting sort and the levels
written in C it takes 31 to 34, or about 38 at the full reach. Giving features no weight where a condition and its look-alikes have no count took a model from 3.0 million weights to 0.4.

## Huge hospitals

Hospital 34 of seed 77, with 2.6 million notes, now indexes in 231 core-seconds and fits in 56. A fit reads at most 4 million passages, which bounds its memory. [25 million notes](huge-hospitals.md) were run later.

## Upgrades

A fingerprint covers lists and catalogues together, so a hospital that can fit gets a new one, though its lists' scores are as they were. Keeping the old fit beside the new for the length of an upgrade would have kept
all its code. A hospital of under 1,000 patients keeps its fingerprint.

## Two snapshots

That leak has [no complete fix](bugs/two-snapshots.md). Moving each group's rounding steps by a secret amount would pass its test, but one patient would tip a count just as often.
