# Slips, short forms and a cleaner lexicon

**Decision:** the lexicon also holds each common word's prefixes and one-letter slips. Small hospitals lean more on their profiles.

## Finding the gap

I changed the generator, not the scorer, to see what perfect reading would give. Cells are the [proxies](counted-scorer.md) on seed 79, as calm / attacked, by `experiments/counted/refit.py`.

| | 50,000 notes | 400,000 |
|---|---|---|
| As it was | 23.0 / 98 | 13.0 / 23.4 |
| Questions with no abbreviations | 20.8 / 89 | 11.3 / 19.1 |
| Each finding is one word, in notes and questions | 17.8 / 78 | |

So wording is at most a quarter of a middling hospital's sets, and the rest is too few patients. A question's abbreviations are its own clinic's, so no number of notes teaches them.

| Each added to the last | 400,000 notes | `shorthand` |
|---|---|---|
| Before | 12.9 / 23.3 | 32.7 / 141 |
| Prefixes, and letters dropped, doubled or swapped | 12.6 / 22.7 | 12.2 / 83 |
| Synonyms by pairs must share 40% of both words' pairs | 12.0 / 21.3 | |
| A stem and any one more letter, for "scarr". Dropped. | 12.1 / 21.3 | 12.4 / 85 |
| The sexes have fixed meanings | 12.1 / 21.2 | |

I found the third row by printing a lexicon: "high" had joined "fever", because "also high" and "also fever" keep the same company. Every raised result then counted as a fever. The last row gained nothing that I could measure,
since this generator makes little of sex. It stays because "man" and "woman" had become one word. Initials, such as "CT" for a finding, are still lost.

An index holds only hashes, so the letters come from the stored documents. Only stems are used, since a fingerprint covers those and not their endings.

## The small hospitals that had got worse

The counted fit had made `synth` worse under attack, and `comorbid` when calm. Lists showed one cause: in `synth` the profiles alone beat the fit, and the blend gave the fit its full weight however rare the conditions were.
These are for 12 hospitals, with *r* the rarity of the average patient's condition.

| The fit's gain, and the profiles' | `synth` | `comorbid` | `uncoded` | `shorthand` |
|---|---|---|---|---|
| 1, and 0.1 + 0.5r | 6.3 / 29.9 | 24.4 / 128 | 8.2 / 48 | 35.2 / 129 |
| 1 − 0.7r², and the same | 6.3 / 27.8 | 23.0 / 129 | 7.2 / 44 | 29.3 / 126 |
| **1 − 1.3r², and 0.1 + 1.5r²** | 6.2 / 25.1 | 21.9 / 128 | 6.9 / 49 | |
| 1 − 2r², and 0.1 + 0.5r + 1.2r² | 5.9 / 19.9 | 20.2 / 125 | 7.4 / 63 | 26.2 / 148 |

No row is best everywhere, so a hub that chose among a few could gain up to a fifth on small hospitals. That was [measured, and not built](blends.md).

## Forty hospitals

By `benchmarks/ramps.py`, with one rule for both columns, as stalled and then attacked. The second is the worst of two or three ways of calibrating. No seed here was tuned on.

| | Before | After |
|---|---|---|
| General, 2 million notes, seed 77 | 10.4, 15.1 | 10.1, 14.4 |
| General, 50,000 notes, seed 78 | 19.2, 39.9 | 18.9, 39.3 |
| `synth`, seed 5 | 7.7, 19.3 | 7.3, 15.0 |
| `comorbid`, seed 0 | 25.3, 70.7 | 25.3, 66.9 |

**So the proxies promised more than general hospitals got, and `comorbid` is not mended when calm.** The large fall from the figures in [counted-scorer.md](counted-scorer.md) is the hub's discounting, and not the scorer's.
One way covered 94.9% of 5,000 questions at 50,000 notes, so I scored all 20,000, and got 95.5%.
The 2 million notes took about an hour to generate and index. `keep.py` keeps about 150 MB of each hospital, from which all forty are fitted and scored again in under four minutes.

**Tried at 400,000 notes, and dropped.** Each is one change from 12.3 / 21.8.

| | |
|---|---|
| A common word that marks no condition out, such as "also", ends a clause | 11.7 / 21.3. With a smaller scale it gained up to 13% on three other workloads, and lost 15% on `templates`. |
| No profiles and no names | 12.1 / 21.7 |
| Numbers count only in pairs | 12.4 / 22.0 |
| Prevalence to the power 1 | 12.4 / 22.7 |
| A third of the stray rate | 12.7 / 23.1 |

The constants are near their best. An oracle gives about 5 where 2 million notes give 10, so the next gain needs another kind of model, perhaps one with several presentations of each condition.

## Indexing on several cores

A note took 95 µs: a third to read the export, three fifths to turn it into terms and store it, and the rest to sort and invert. The middle part depends only on its batch, so up to three children now do it.
The export's reader keeps state about patients and exclusions, and stays in one process. It is now the limit, so more cores gain nothing.

On four cores, 373,000 notes went from 30.3 s to 19.5, in one run of each, with the same digests. [25 million](huge-hospitals.md) were run later.
