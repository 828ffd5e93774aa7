# A better scorer with nothing shared

**Decision:** a fit now weighs age and sex by each condition's means, skips the words that only lead up to a finding, and has constants
that were fitted to the sizes of sets. Only a snapshot that 0.7.0 made is fitted so. Older ones give the same bits as before.

The goal was half of 0.6.0's sets, with no more leak. **It is missed**, and the factors show why.

## The factors

These are 12 general hospitals of seed 131, with 6,000 questions. *Stalled* and *attacked* are proxies for the rule: the mean vote must reach
the answers' 3.5th percentile, less 12% or 32% of whole votes. Drawing the lots anew moves them by 4% and 9%, so compare within a block.
Each row is one change, alone.

| | Stalled | Attacked |
|---|---|---|
| As it was | 16.4 | 21.5 |
| The generator's own synonyms and fillers | 15.7 | 20.2 |
| Nobody left out | 14.9 | 18.4 |
| Exact cells, with no bar | 13.1 | 15.5 |
| The true prevalences | 15.7 | 19.5 |
| The true distributions of age and sex | 13.8 | 17.0 |
| No ages at all | 16.9 | 22.0 |
| As it was, with other lots | 15.8 | 19.6 |
| Every finding written as one word, with no short forms | 12.1 | 15.3 |

The oracle has about 5 at that coverage. So wording costs a quarter, the privacy rules a fifth to a quarter, and age and sex a sixth.
Those make about 2 of the factor of 3, and the privacy rules can't go. Of the hardest twentieth of answers, a hospital had under 10
patients of only 25%, and over 40 of 44%. I had expected nearly all to be rare.

## What each change gains

These are nine of those hospitals, with 20,000 other questions.

| Each added to the last | Stalled | Attacked |
|---|---|---|
| As it was | 17.5 | 22.0 |
| Means of age and sex, and learnt fillers | 15.2 | 19.5 |
| A fixed list of fillers in place of those, before synonyms are learnt | 14.7 | 18.6 |
| The new constants | 13.8 | 17.4 |

**Age and sex.** A cell of "aged 45 to 52" never passed the test of coincidence, so ages were worth 3% where they could be worth 15%. Sex adds
only 1% here. Showing means for every group would gain 2% more than showing them from 20 patients, rounded in steps of two standard errors.

**The constants** in `recipes.py` come from gradient descent on a smooth form of those proxies, over three consortia at once: the general
one, 15 uneven hospitals, and 12 of 4,000 notes. `experiments/unshared/descent.txt` has the rough scripts. They gained 7% and 8% on the first, 9% and 5% on the second, and 27% and 31% on the third.
Sixty constants gained only 1 to 8% more than these twenty. What they learnt:

- A smaller hospital should be less sure. Its evidence fades with the rarity of its patients' conditions.
- A rare condition with no look-alike here gets up to 20 times the prior. The rule needs most votes for a true answer, so a node must not
  rule out what it can't judge. Past 400 unknown conditions they share that, which is reasoned and was not measured.
- A missing cell says half of what it seemed to.

My first descent scored only each question's 100 likeliest conditions, and claimed up to twice those gains. It had learnt to put chance on the
conditions that nobody counted. A weighted sample of the others ended that.

**Those constants failed on small general hospitals**, which were not among the three. Nine of 8,000 notes, on seed 8, gave these proxies.

| | General, 8,000 notes | Synthetic, 4,000 |
|---|---|---|
| As it was | 130, 165 | 5.6, 8.0 |
| The fitted constants | **227, 215** | 4.5, 5.7 |
| With no benefit of the doubt | 120, 144 | 4.7, 6.1 |
| With no fading | 163, 170 | 4.2, 5.6 |
| With no fading, a third of the doubt, and less of the profiles | 100, 117 | 4.6, 6.2 |

So a hospital moves to the last row as its rarity goes from 0.2 to 0.3. That row was chosen on these data. Six hospitals of 40,000 notes with
5,000 conditions had also got worse, from 694 and 1,008 to 853 and 1,101, and were not run again. The next step is a descent that includes both.

**The fitted gain of single words was taken back.** It was 1.22 plus 0.13 times the logarithm of the word's usual share. On the long vague questions of
`tests/search/test_blend.py`, rare conditions then got 58% of the weight, where their true share is 12.6%. The test allows twice that share.

| `word` | `word_if_usual` | Rare conditions' share |
|---|---|---|
| 1.22 | 0.13 | 58.5% |
| 1.22 | 0.06 | 27.9% |
| 1.22 | 0.03 | 22.0% |
| 1.22 | 0 | 19.2% |
| 1 | 0.03 | 29.2% |
| **1** | **0** | **22.6%** |
| 0.8 | 0 | 29.6% |
| Every constant as before the fit | | 14.1% |

The first guess was the constants for small hospitals, but both sizes shared this one. Both now have 1 and 0, as before the fit. Keeping 1.22 without its
slope would weigh every word more than either recipe did. These rows are on the test's own data, and **the sizes of sets were not measured again**.
Every other figure here for the new constants, the snoopers' too, predates this change. The fingerprint of new snapshots changed with it, so that stored models are fitted again.
That also draws their lots anew, after the rows above were measured. The next descent should include such questions.

## On fresh seeds

[The results](../docs/results.md#set-sizes) have the real rule's figures. The gain under attack is smaller there than by the proxy. The eight largest hospitals
lie there, and the proxy was tuned on hospitals that were larger than the rest. Those runs, and the snoopers', came before the change for small hospitals.

A reply took 18.4 µs where it had taken 16.5 at 4,000 notes, and 27.7 for 30.1 at 8,000. With 5,000 conditions it took 85 for 82. Each is one run on busy cores.

## Leaks

| Snooper, where chance is 20% | Before | Now |
|---|---|---|
| The best simple attack, at 4,000 notes | 26.2% | 25.4% |
| A trained one | 27.2% | 24.9% |
| That, with two snapshots | 29.2% | 28.8% |
| Single words, among five forms at 50,000 synthetic notes | 21.4% | 20.6% |

None of those aims at the means. `experiments/unshared/trait_snooping.py` simulates one that reads them outright and knows the true ones. It gets
21.2% to 22.6%. Beside a snooper of words that has 27%, independent evidence of that size would give about 27.5%. That sum was not run,
nor were the snoopers of lists, of chosen catalogues or of general hospitals.

## What failed, or was left

| Idea | Result |
|---|---|
| Learning fillers from the labels, as tables do | 9% **worse** than the fixed list. "Discharge" and "fluid" are mostly in routine sentences, and were lost as findings. Counting denials too lost "confusion". |
| Telling fillers by their company | "Also" and "fever" were alike by it |
| Ten settings of the shrinkage and the look-alikes | All within 1% better and 4% worse |
| The true families as look-alikes | 2% and 4% |
| That, and cells counted over a whole family before the bar | 8% and 12%. **The best idea left.** The catalogue must not choose the families, or an admin could lift one patient over the bar with a group of their own. |
| Undoing the false synonyms, such as "sole" and "nail" | 4% and 5% with the generator's help. Barring common words from the first round, or a stricter cosine, gained nothing. Looser pairs gained about 3%, which is near the noise. |
| Taking every rarer short form for its word | 1% and 2%, and "confusion" became "confirm" |
| Expanding initials | Not built. Questions with initials are no commoner among the hardest. |
| Taking off a hospital's leaning to a speciality | Nothing |
| Calibrating on a node's own held-out notes | Not tried. A constant that is fitted to patients can show one. |
