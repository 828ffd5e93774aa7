# The guide: ask the nodes about single words

With whole votes, three missing nodes filled Phenopackets' sets, and an attack filled those of all three public sets. The plan was to distil a small
model from the nodes' replies to a third of the cases, and to add it to every vote as a head start. Both halves of that plan changed.

All tuning was on `public_workload.py --seed 1`. [The table below](#measured-on-the-public-data) reports seed 0, which splits the same examples differently, so it is not
independent data. Unless a table says otherwise, a figure is the size of the guide's own sets at 97.5% coverage, for Phenopackets, Banking77 and CLINC150, from one draw.
The scripts are in [experiments/guide](experiments/guide).

## What teaches it

| Taught by | Phenopackets | Banking77 | CLINC150 |
|---|---|---|---|
| For scale: the mean of all 40 nodes, asked live | 2.9 | 25.7 | 25.8 |
| Replies to whole teaching cases, by logistic regression | 11.6 | 22.1 | 77.3 |
| That, with the nodes' reader | 11.6 | 29.5 | 74.3 |
| That, with the small reader and half of the weight on labels | 9.5 | 14.9 | 67.4 |
| Replies to each common word alone | 3.0 | 21.5 | 46.5 |
| That, with the catalogue's own words | 5.1 | 20.4 | 31.5 |
| That, with pairs of words too | 4.0 | 21.8 | 33.6 |
| Single words, in the final form | 1.6 | 21.4 | 30.7 |

665 cases can't carry what 3,900 notes know about 230 diseases. But a node's score is nearly a sum over words, so asking one word at a time reads the
whole model out. It needs no learner, and so none is written twice. It is also a design in which a teaching patient can't leak: the table never sees which
words go together. A model that is fitted to whole cases can single a patient out by a combination of common words, as the control in
`test_a_snooper_with_the_whole_guide_learns_no_teaching_patients_diagnosis` shows for one that is fitted to labels.

The price is extra questions at a first calibration, even with the guide off. With 7 nodes and 2,300 cases, that took 8.5 s against 7.0 s for a repeat.
Phenopackets needs its 1,500 words: 1,000 gave 3.5 against 2.8, 600 gave 7.0, and leaving out denied words gave 36. A scorer that makes nothing of one word
will teach a poor guide, which is then not used. No language model was tried.

| Each change alone | Before | After |
|---|---|---|
| The 4-norm over nodes in place of the sum | 12.6, 21.1, 40.8 | 2.0, 22.6, 31.8 |
| The norm's 3/4 power in place of its root | 3.0, 26.2, 37.3 | 2.0, 22.6, 31.8 |
| Ignoring lifts of up to 2 levels, which are rounding | 2.2, 22.3, 31.8 | 1.8, 22.8, 34.5 |
| Dividing a candidate's weights by the 3/4 power of their length | 3.5, 21.2, 31.1 | 2.8, 21.0, 31.4 |
| Weighing words by rarity | 3.3, 20.6, 34.4 | 2.8, 21.0, 31.4 |
| Dividing by the question's length | 9.2, 24.4, 29.9 | 3.3, 20.6, 34.4 |
| Only 64 candidates for a word | 2.8, 21.0, 31.4 | 2.2, 21.0, 33.0 |
| Not kept: smoothing over look-alike conditions | 2.8, 21.0, 31.4 | 3.8, 20.7, 30.8 |
| Not kept: learning again from its own chances for the teaching cases | 2.8, 21.0, 31.4 | 3.2, 18.3, 29.1 |
| Not kept: counts of words by label, at each set's best weight | 2.8, 21.0, 31.4 | 2.5, 12.7, 26.8 |
| Not kept: those, only where 5 patients have both | 2.8, 21.0, 31.4 | 4.7, 17.2, 31.8 |

Banking77 misses its aim of 12 and 18 because its hospitals know too little at a floor of 5. Only labels with no floor come near, and those are single patients' diagnoses.

**The reader is its own, of ten lines.** The nodes' reader gained nothing in the one comparison above, which was made before the change to single words. It also changes between
releases, while a guide can't be taught again on the same cases, and two releases must read it alike during a rolling upgrade.

## Poison

A norm that is nearly a maximum lets one liar drown everyone. Trimming the 8 largest would leave nothing of a disease that 3 hospitals know. So each node gets one
*trust*, fitted to the teaching labels in 20 steps.

| 8 liars | No trusts | Trusts |
|---|---|---|
| Are honest | 1.9, 22.6, 34.9 | 1.6, 20.7, 31.2 |
| Say nothing | 2.1, 24.1, 35.6 | 1.8, 22.3, 31.6 |
| Back any 30 for each word | 223, 71, 123 | 1.7, 24.1, 31.8 |
| Back near misses | 9.7, 58, 77 | 1.8, 22.7, 31.9 |
| Teach their own gifts, with noise | 5.2, 26.9, 50.2 | 1.9, 19.1, 38.0 |

## How it meets the votes

The head start was to be a part of a vote, with the ramp and the bar chosen together. These are estimates from one group's cutoffs, with the best of 18 ramps in each cell.
A cell has the size with 3 stalled, and then under attack. The pilot has 40 general hospitals of 3,000 notes, and 300 conditions.

| The head start of the r-th hardest answer | Phenopackets | Banking77 | CLINC150 | A pilot |
|---|---|---|---|---|
| None | 75, all | 49, 61 | 84, all | 177, all |
| 0.2 of a vote | 5.3, 97 | 24, 50 | 40, 116 | 126, 247 |
| 0.4 | 2.2, 3.0 | 23, 32 | 32, 48 | 129, 173 |
| 0.8 | 2.1, 2.2 | 23, 24 | 31, 35 | 144, 153 |
| A whole vote | 2.2, 2.2 | 23, 23 | 32, 32 | 147, 147 |
| That, at a rank that pays for no choice | 1.6 | 20 | 31 | 121 |

The guess was that mixing would win where the nodes know more than the guide. It gains a tenth there when stalled, and paying for the choice loses more. A whole head start also needs
no table, no search and no price for muting. So the rule wraps the ordinary one, whose table stays only to mark precautions. The cost is that live replies hardly matter, as the report and the manual say.
With tens of thousands of cases the choice would be cheaper, and mixing may then win. That was not measured.

## Measured on the public data

These are mean sizes for open epochs on the [public data](../docs/developers.md#data-and-credits), with 40 hospitals and nobody muted. The worst attack is the worst of 33 ways for 8 liars to poison the guide.
They then flood, while 3 more nodes are cut off. Ranges are over three draws of the teachers and the liars. The guide's form was chosen on another split of the same data.

    python benchmarks/guide.py WORKLOAD --min-patients 5 --seed 0    # and seeds 1 and 2; a floor of 1 for Phenopackets

| Data, and its conditions | 3 nodes stalled | The worst attack | The least coverage | A snooper's guesses: teaching patients, and others |
|---|---|---|---|---|
| Phenopackets, 230 | 1.9 to 3.4 | 5.3 to 10.1 | 96.2% | 79%, 79% |
| Banking77, 77 | 25 to 28 | 27 to 34 | 95.5% | 61%, 60% |
| CLINC150, 150 | 24 to 44 | 45 to 58 | 95.9% | 72%, 71% |

The snooper reads the whole guide, knows three of a patient's words, and picks one of five diagnoses. Advice takes 18 to 70 µs a question, on one core of a shared x86-64 server.

On a running cluster of 3 hubs and 40 nodes, 8 liars hid the answer from the start, and the 3 best-informed other nodes were cut off. Phenopackets' sets held 2.3 conditions, and covered 98.1%.
With `--lie flood:zero`, they held 2.4 and covered 97.5%.

    python benchmarks/cut_off.py WORKLOAD --guide

A hacked hospital's own patients have no promise. If they are the hardest, it can raise the bar by teaching the cases that it gave. So hubs lower the bar
to under what it would be without the 8 nodes that the guide leans on most. That held all patients at 95% in the attacks below, but at only 94.5% in one made-up network.

## Liars that know cases

**This design leans harder on secrecy than the planned one.** A liar writes weights directly, where before it had a fifth of each target. Liars that knew every case took coverage to between 66% and 87%,
against 94% reported for the plan. With the caution below, it is 97%, 82% and 88%. So the record of shown cases matters.

- It is a growing map from a keyed hash to the first time that a node saw the case. It is not in the ledger: a trial would then need a majority, and each calibration would raise the mark that nodes pin.
- A trial shows every case. So the record carries the trial's guide to every hub, or the usual first step would forfeit it.
- A shown case is charged to the rank, and not dropped. Short, hard wordings recur, and dropping them would flatter the bar. For the same reason, only whole cohorts teach for having been shown.
- After every hub is restored, nothing tells a case that was shown since the backup from a new one. Only the nodes could keep that, as they keep removals. That is not built.
- No case names its patient, so two questions about one patient count as two. Such a pair shares only words with the guide. Its effect was not measured.

**Liars whose patients are the hardest fifth, and who teach just those cases,** keep the promise for the others' patients, but took all patients to 87%, 92% and 91%.
No hub can tell that from an honest specialist. The *caution* lowers the bar to that of a second guide, fitted without the 8 nodes that the hardest teaching answers lean on. A lower bar is always sound.

| How the 8 are found | Liars repeat each other | Liars share the weights out |
|---|---|---|
| No caution | 87.6, 91.5, 91.5% | 87.0, 92.0, 90.5% |
| The most helpful overall | 92.5, 96.4, 91.3% | |
| A search, from what each node gives alone | 97.1, 96.0, 95.3% | 92.2, 92.0, 91.6% |
| That, and from what is lost without each | 97.1, 96.4, 95.1% | 96.9, 96.1, 95.3% |

With honest nodes it takes sizes from 1.6, 22.3 and 31.9 to 2.1, 23.4 and 31.9. It also makes sizes vary more. In two later draws of the teachers and the liars, poison took Phenopackets to 6.0 and 6.3 at 99% coverage, and one honest draw
of CLINC150 gave 40. The likely cause, which was not checked, is that the second guide then lacks 8 good hospitals beside the liars.

It is a search and no proof, and a better attack may pass it. In the tests' made-up network it finds the liars and still gives only
92.5%, since the poisoned guide is worse than the second on new patients. Serving the union of both guides gave 97.5% there, but honest sizes of 2.3, 25.7 and 44.7. That was too dear for patients whom nothing promises to cover.

**The caution was too weak, by that same cause.** Measured again with a later scorer, CLINC150 gave 94.8% and 94.9% in two of three draws. I took that for sampling, until the split of seed 79 gave 94.1%.
The caution is about 0.1 under this attack and 0.7 to 1 otherwise, so raising it to a power acts mostly where it is needed. These are from `stronger_caution.py`, over four draws on that split.

| Power | Least coverage | Mean honest size |
|---|---|---|
| 1 | 94.1% | 36.9 |
| 1.25 | 95.1% | 37.8 |
| **1.5** | 95.9% | 38.8 |

The made-up network went from 92.5% to 94.5%. I did not tune on Phenopackets, where the cost is largest: its worst attack went from 6.3 to 10.1, past the aim of 7. CLINC150's went from 50 to 58.
