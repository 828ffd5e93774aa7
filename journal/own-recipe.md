# Each fit sets its own constants

**Decision:** a fit mixes four recipes, by the rarity of its conditions and by how wordy its notes are. It reads those from the counts
that have passed the privacy rules, and from the notes' median length. Only a snapshot that 0.8.0 made is fitted so.

## The problem

A reviewer's consortium, with short notes on rare diseases, had its sets doubled by 0.7.0. None of our generators showed that, so `examples/rare_workload.py` draws notes from Orphanet's
frequencies. These are 40 hospitals of 25,000 notes, on seed 22, by the real rule after an honest calibration.

| | Nobody missing | 3 stalled | Bound |
|---|---|---|---|
| Before 299ee197 | 39 | 127 | All 1,000 |
| 299ee197 | 67 | 183 | All |
| 0.7.0's constants, on today's counts | 55 | 126 | All |
| Now | 78 | 111 | 614 |

So the regression shows, at 1.7 and 1.4 times, where the reviewer saw 2 times under stalls. The loss of the bound does not, since this consortium had none. The last row's calm size is larger because a ramp with a bound became worth choosing.
[The results](../docs/results.md#set-sizes) have the other data. The reviewer's consortium was not available, so nothing here was measured on it.

## How it was measured

A condition's level is a weighted sum of terms, so its weights can be fitted to the log loss of questions by Newton's method. `experiments/own-recipe/scripts.txt` has the rough scripts.
Twenty consortia of 4 to 15 hospitals were used: seven of rare diseases, three general, two from `concordance synth`, seven from `benchmarks/text_kinds.py`, and that of `tests/search/test_blend.py`.
Cells below are log loss / stalled / attacked, each size at its best step, by the rule's estimate. All are tuning data, and one draw.

| | Rare, 50,000 | Rare, 15,000 | General, 50,000 | General, 10,000 |
|---|---|---|---|---|
| 0.7.0 | 1.55 / 7.0 / 136 | 3.14 / 213 / 424 | 1.71 / 12.7 / 19.8 | 3.15 / 87 / 272 |
| 0.7.0 with no benefit of the doubt | 1.55 / 7.1 / 135 | 3.15 / 207 / 419 | 1.73 / 12.9 / 20.6 | 3.13 / 92 / 249 |
| 40 terms, fitted to that consortium's own questions | 1.35 / 6.1 / 81 | 2.87 / 164 / 318 | 1.66 / 12.0 / 18.6 | 2.97 / 75 / 186 |
| Those, fitted to a smooth form of the sizes | 1.66 / 4.1 / 105 | 3.02 / 150 / 279 | 1.74 / 12.3 / 18.1 | 3.07 / 69 / 194 |
| The general hospitals' constants for all | 1.74 / 12.8 / 215 | 3.26 / 269 / all | 1.67 / 12.7 / 18.7 | 3.00 / 73 / 203 |
| The rare ones' for all | 1.37 / 6.4 / 88 | 2.90 / 175 / 339 | 2.74 / 56 / 96 | 3.84 / 180 / 614 |
| Linear in three traits of the counts | 1.38 / 6.2 / 91 | 2.91 / 172 / 325 | 1.70 / 13.1 / 19.5 | 3.04 / 79 / 227 |
| **Four recipes** | 1.37 / 6.3 / 90 | 2.90 / 165 / 300 to 312 | 1.67 / 12.4 / 18.5 | 2.99 / 80 / 202 |

I had blamed the benefit of the doubt, and it hardly mattered. The best constants differ by the *kind* of notes, and little by a hospital's size. On short notes the profiles' gain should be 0.6 to 0.7, where the general hospitals want 0.05.
Without the profiles, the loss there is 0.12 to 0.19 higher. That a cell exists also says more than its rate: a pair's cell is worth about 1.4 whatever its count. I take it that both come from the floor, which hides most counts of a rare condition.

Notes count as wordy only if they are long *and* their marks have a weak lift. The lift alone fitted as well, but a few common diseases lower it, and short notes would then get the general hospitals' constants.

## Held-out likelihood lost

The quarter of the patients whom the counts leave out are a free held-out set. Each hospital refitted its constants to up to 1,000 of them, held near the four recipes' mix.

| | Rare, 15,000 | General, 10,000 | Uneven, 15,000 |
|---|---|---|---|
| Four recipes, which were tuned on these among others | 2.90 / 167 / 312 | 2.99 / 80 / 202 | 2.38 / 6.6 / 18.1 |
| Refitted: the evidence's gains | 3.05 / 199 / 345 | 3.07 / 85 / 217 | 2.40 / 6.9 / 18.9 |
| ... and the profiles' gain and two slopes | 3.05 / 204 / 416 | 3.19 / 107 / 330 | 2.41 / 7.2 / 20.2 |

Notes are not questions, the profiles have seen those patients, and no case has an unknown condition. It would also open a leak: a profile holds its condition's names, so a catalogue's words would meet single notes.
A refit on the hospital's own codes, with profiles that leave the held-out patients out, would mend the second fault and the leak. It was not built.

**So the four recipes are still fitted to generators.** With each consortium left out in turn, a close variant's loss was about 0.1 above the consortium's own best, and 0.05 when it was included. `prose` is 0.3 above even so.

## What it costs

A fit of 14,600 short notes took 7.0 to 7.9 s, against 7.0 to 7.8. One of 47,000 general notes took 13.2 to 14.3 s, against 11.2 to 13.9. Those are three runs each, in turn, on busy cores. The code that answers a question is unchanged.
At a privacy floor of 1, which no recipe was tuned on, the rare hospitals of 15,000 notes went from 9.3 / 40 to 8.6 / 36.

On fresh uneven hospitals the worst attack fell from 255 to 140, but `scapegoat` rose from 42 to 140 and `brink` from 55 to 91. They do the same to 0.7.0's hubs with the new scores, by steering them to a longer ramp.
The rarest answers' coverage there fell from 92% to 87%. On the general hospitals it went from 91% to 90%.

The cells, and the lots that make them, are as before. The snoopers got 25.8%, 25.9% and 27.9% for 25.4%, 24.9% and 28.8%, and the snooper of words 21.5% for 21.6%. Chosen groups gave 22.5% and 19.7% of 240. Chance is 20%.

## What stands in the way

The floor. Nine more terms, of which squares and roots need native code, gained only 0.04 in all, and counting words outside the vocabulary gained 0.01 at most. At 25,000 notes, the hardest 4% of answers are known to few hospitals,
and a reply can name only 256 of the hundreds that a node can't judge. A rule in which a node abstains on the conditions that it doesn't know might do better, and was not tried. Nor was anything for hospitals of under 1,000 patients, which fit no model.
