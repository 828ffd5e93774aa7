# Reading values as high, low or normal

**The problem.** `Na 121, K 7.2` and `Na 158, K 2.1` gave one set. A number was a word, which a fitted model sorted by size. So a
value matched only notes with the same name, the same unit and nearly the same number, and never `low sodium`.

**The design.** One table and one judgement serve notes, typed questions, findings and charts. A value has a level only if every unit
and range that could apply agree. That one rule covers a missing unit, an unknown sex, `child` with no age, rival assays and `<5`.
The table is model-labelled. Nobody has checked it, or its LOINC codes, against a laboratory's.

## Decisions

**A stand-in word, and no rewriting into text.** `No abnormal sodium, cough` would deny the cough, and `No fever, high potassium`
the potassium. While the rules read, one made-up word stands for a value and takes its context. So no cue changed, and no edition
was needed.

**Levels come after findings.** A typed value first becomes a finding as it was written. The patient's age is then taken from the
findings, as for data. A reading that is sent back thus gives the same bytes, which 150,000 random texts confirmed.

**The number is dropped.** Two notes whose values share a level and a degree give the same index, so a snooper has less to ask than
before. A value with no level stays a word, under the privacy floor as it was. No snooping benchmark was run again.

**Levels alone lost something.** An old test told `CRP 21` from `CRP 213` by size, and both were now `high`. So a value a third of
the way, by ratio, to the end of what is believed is `very` high or low. Two forms of that failed:

- As a word of its own, `marked` paired with `sodium` in both directions. `Na 109, K 8.4` then gave the opposite disease seven times
  the right one's weight. It is now scored as one word with its test and direction.
- `mild` for the others would let them count against an extreme value's diseases. But it would have shown `K 6.7` as mild.

So a mildly raised value no longer speaks against a disease whose values are extreme.

**A text that reaches the scorer is read too.** A plug-in that wraps the built-in scorer passes it text, whose numbers a new index
lacks. That needs a new fingerprint, which only a snapshot with `has_values` gets. Any other keeps its fingerprint and its lots.

**No age means an adult,** or `Na 121, K 7.2` could not be judged: potassium's range depends on age. A chart with no birth date is
held to every age, since nobody sees its reading first. Charts go by LOINC code only, as `Glucose` may be of urine.

**No `hyponatremia`.** In a note with no codes that word would count as a diagnosis, and `hypertension` would for every high reading.
A hospital can learn the synonym. Vital signs are the exception, [below](#vital-signs).

## Wrong guesses

Comparing every public text's reading before and after found `glucose-6-phosphate` read as a glucose, and `k-12` as a potassium.
Searching the tests for values found the code `T78.3` read as a temperature. So `T38.5` needs a space or a unit.
No text of `synth`, Banking77 or Phenopackets now reads differently. Eight of CLINC150's 23,700 do, which set a thermostat.

## Sets

These are eight general hospitals of 20,000 notes, with 4,000 cases and 4,000 held-out questions, by `benchmarks/set_sizes.py`.
`benchmarks/values.py` turned four in five findings such as `raised sodium` into values. It draws them by the same table, so this
shows what reading gains, and nothing of whether the ranges are right. Nothing was tuned on seed 741, though it
was measured before the change to vital signs too.

| Workload | No list, before | After | Lists of 50, before | After |
|---|---|---|---|---|
| With values | 31.2, 97.2% | 26.9, 97.2% | 14.3, 97.8% | 13.6, 97.6% |
| In words | 25.4, 97.3% | 25.9, 97.4% | 13.4, 97.9% | 13.4, 97.6% |

## Vital signs

At first a vital sign's level was scored in its words too, as `high systolic blood pressure`. **That made sets larger on a workload
whose questions have no values.** Each of its notes has a random blood pressure and pulse, whose `high`, `low`, `blood` and `heart`
are also those of real findings. Eight hospitals showed 3 to 7%, which was wrongly accepted as a small price for matching `low blood pressure`.
Shorter names were no better. Now each level is one word, which is `tachycardia` or the like where notes have one.

These are 40 general hospitals of seed 606, on one split, by `benchmarks/harvest.py` and `benchmarks/shared_model.py`.

| | No values read | Levels in words | As one word |
|---|---|---|---|
| No guide, stalled | 14.5 | 15.6 | 14.5 |
| No guide, worst attack | 25.9 | 27.9 | 25.8 |
| Guide, stalled | 9.2, 96.5% | 10.3, 96.8% | 10.0, 96.9% |
| Guide, poisoned by `merge`, worst attack | 12.4 | 12.9 | 12.4 |
| The guide's model at exactly 95% of 19,000 cases | 7.07 | 7.49 | 7.18 |
| Its mean logarithm of the right answer's rank | 0.577 | 0.593 | 0.578 |

So most of the guide's remaining gap is where its bar fell. The price is that `BP 80/40` matches `hypotension` but not `low blood pressure`,
and that a chart's `High Heart rate` matches no note's `HR 130`. Laboratory results keep their words, and a hospital whose every note has
abnormal ones may suffer in the same way. That was not measured.

## Cost

Processor times on a busy machine, with the reading of values on and off in turn in one process. Each has two runs.

| | Off, µs | On |
|---|---|---|
| A question of about 30 words with no value | 92, 113 | 108, 127 |
| With 1.4 values | 86, 154 | 211, 364 |
| Indexing a note of `synth`, with none | 43 to 54 | 53 to 72 |
| A note of 150 words, with 2 | 113 to 156 | 149 to 196 |
| With 6 | 114 to 150 | 291 to 337 |

The first version took 240 µs more for a note with two values. Its search let any 80 characters stand between a name and a number,
it looked for every word about the patient, and `np.isin` went over all of a batch's terms. What is left is Python, at about 25 µs a value, and would
need C. A question of 5,000 values took 250 ms on the hub's loop, so only 500 are read, which takes under 50.
