# Drawn cases covered short typed questions 83 to 91%

Found by the review that opened the round. `node cases` cut every case to 32 words, and a shorter question tells less.

## What was tried

Ten general hospitals of 40,000 notes with right codes, 2,500 cases, a budget of 2, and the scorer of 0.3.0. One draw. The columns are typed
questions by their words, of which there were 106, 285, 626, 1,903 and 2,000.

| Calibrated on | Under 16 | 16-19 | 20-23 | 24-31 | 32 or more | Mean set |
|---|---|---|---|---|---|---|
| Typed questions | 81.1% | 89.5% | 93.0% | 96.3% | 98.6% | 34 |
| Cases of 32 words | 78.3% | 90.2% | 92.7% | 96.0% | 98.6% | 34 |
| 24 words | 82.1% | 91.6% | 94.1% | 97.0% | 98.8% | 43 |
| 20 words | 84.9% | 94.4% | 95.4% | 97.8% | 99.2% | 67 |
| 16 or 12 words | | | | | | All 1,003 |
| A spread from 12 to 32 | | | | | | All 1,003 |

**A spread fails**, and so would cutoffs for each band of lengths below 20: too many short cases get no support, so the cutoff is zero.
Each cut held from its own length up. Typed calibrations fall short on short questions too, but there the lengths are a fair sample, so the average holds.

## The fix

A drawn case carries its length, and the epoch refuses shorter questions. Draws remember the limit, since a sample taken under it has no short
question. Having no default would have broken every script that runs `node cases`.

**Wrong guess.** The default was first cut to 24 words, which refuses only 17% of these questions. The review's script then gave 95.4% of the 691 that were
answered. But on other data, with a fresh seed and 7% wrong codes, 24 words gave a zero cutoff, so the default is 32 again. [first-cases.md](../first-cases.md#coverage-by-the-length-of-a-question) has that table.
The script was not run again: at 32, all its questions of up to 24 words are refused.

Hubs could have guessed from the cases' lengths, which would also cover older files. But a form's questions can all have one length too.

The tests are `tests/end_to_end/test_short_questions.py` and `tests/hub/test_fewest_words.py`. Without the refusal, the first covers 142 of 202
questions that give one finding. **Wrong guess:** it first cut questions to their opening words, and covered 201 of 202, since those notes begin with the best finding.

## Cost

After a calibration on drawn cases of the default length, half of these typed questions are refused, though those of 24 to 31 words were covered 95.0 to 97.2%. Where short questions are easy, as in `synth`'s
workload, they are refused all the same, until cases are drawn with fewer `--words`. Cases that were drawn before have no mark, and set no limit.
A case, a draw, `unasked` and an epoch's summary each have one more optional field.

## The limit was raised, kept or lost

Found by the tester of the fixes to cases.

| How it showed | Cause | Fix |
|---|---|---|
| Adding 10 longer cases to 709 took the limit from 32 to between 36 and 40 | The quartile was of the added cases alone | Stored cases count by their lengths. Counting each as the stored limit was rejected, since many small additions would then never raise it. |
| A typed file left the limit at 32, if typed extra cases were stored | Nothing said whether extra cases were drawn | `unasked` has the optional field `has_typed_extras` |
| The last release's `calibrate` dropped `fewest_words`, and questions with one finding were covered 71.5 and 82.3% | That command doesn't know the field, so a hub sees a typed file | None in the code. An upgrade step has the operator upgrade their own machine. |

The tests of the first two are in `tests/hub/test_fewest_words.py`.

## The last release's command

That command still dropped the limit, and stood as a known issue. It passes a case's `group` on, so a drawn or exported case now repeats its number there,
as `cut at 32 words`, and hubs read either. With the real 0.3.0, `calibrate`, `cases export` and `calibrate` on that export all kept the limit.
The test is `test_a_command_that_drops_the_field_keeps_the_limit`.

A field that the old command refuses would have stopped its `evaluate` too. **Cost:** 0.3.0's `evaluate` shows those marks as groups.
Files that 0.3.0 drew have no mark, and need the upgrade step as before.
