# The privacy floor: counting patients is not enough

**Decision:** besides needing 5 patients, cap each patient's weight at the fifth best's.

## The problem

The first floor had two rules: ignore very rare words, and support a candidate only if 5 patients'
notes mention it. Both pass the obvious test, a question with a patient's name. But a mix of common
details can be unique too. That patient's note then scores far above the rest, and the eighth power
hands their diagnosis most of the unit. The count of 5 doesn't help if the diagnosis is a common one.

## What was measured

    python journal/experiments/search/snooping.py 4000

The snooper knows the note but for its diagnosis, which is one of five at random. There were 300
patients, and chance is 20%. Cells are for hospitals of about 4,000 / 200,000 notes.

| Attack | No floor | 5 patients | 5 patients, capped |
|---|---|---|---|
| Ask the note once | 100% / 63% | 45% / 54% | 27% / 20% |
| Compare 50 questions with the patient's details and 50 with a decoy's | 99% / 83% | 47% / 62% | 27% / 23% |
| Compare details with their halves, 800 questions | 20% / 27% | 31% / 29% | 16% / 17% |
| Name each diagnosis in the question, 500 questions | 100% / 72% | 59% / 64% | 30% / 19% |

The count alone leaks badly, even in a large hospital. With the cap, the large hospital is at chance
within the error of about 5 points. The small one is not: with about five patients for each condition,
one patient often decides whether the floor is met. A threshold can't remove that. Noise could, but
nodes must repeat their scores, and nothing limits how many differently worded questions average it out.

I expected the halves to be the strongest attack, since other patients should cancel. It was the weakest,
and fails even with no floor. My guess is that half of the details already put the patient first.

## What it costs

Set sizes from `floor.py`, as no attack / flood:

| Synthetic notes a hospital | No floor | 5 patients | Capped | Capped, best 50 patients and not 100 |
|---|---|---|---|---|
| 200,000 | 1.83 / 6.35 | 1.90 / 6.43 | 1.97 / 7.53 | 1.93 / 8.36 |
| 20,000 | 2.07 / 6.69 | 2.39 / 7.44 | 2.79 / 10.61 | 2.77 / 11.04 |
| 4,000 | 2.97 / 8.33 | 5.56 / 50 | 6.54 / 50 | 6.10 / 50 |

The cap costs 17% under a flood in a large hospital, more than the count does. It stays, since a leak
under default settings is a fault. The first version looked at 50 patients. At 2 million documents,
100 took the flood from 8.35 to 7.45 for 45% more time, and 200 gained nothing more.

## Every rule in 0.5.0, and its reason

The built-in scorer compares a question with a *profile* of each candidate: the words and pairs that mark out its patients. A snooper can read a
profile by asking one word at a time, so it must look much the same with any one patient as without them.

`min_patients` is 5 by default, and 1 in a test cluster. A floor of 1 turns off all but the rounding. The rules count patients, not notes:

| At a floor of 5 | So that |
|---|---|
| Each name and each code needs its own 5 patients for a profile, or to take mentions from a shorter name. Otherwise it is scored by its words. | No candidate or synonym can probe for a rare diagnosis or a phrase. |
| A word needs 5 patients in the hospital, and 3 with the condition. It must be commoner there than chance explains, even without one of them. | Surnames, jobs and coincidences don't show. |
| What is typical of a family of conditions takes its weight from the family. | Ordinary findings don't show which small group a patient is in. |
| Counts are rounded down to 5, 10, 20 and so on. | One patient seldom moves a weight. |
| Two groups of 6 to 1,023 that differ by under 5 patients both leave those out, if 5 remain. | Comparing them shows nobody. |
| A word or pair that is under the floor is treated as absent, and a longer phrase is sought in the same notes whether or not a few have it. | Reply times don't show one note's words. `benchmarks/reply_time.py` measures that. |
| Chances are rounded down in steps of 9%, and none under one in a million is sent. | Small differences vanish, for plug-ins too. |

A document with no `patient` is [refused](../docs/hospital.md#indexing-notes). A plug-in scorer must
[apply the floor itself](../docs/hospital.md#writing-a-plug-in).

### A fitted model

A hospital of 1,000 patients or more also [fits a model](../docs/hospital.md#the-built-in-scorer).
With a catalogue an admin chooses the groups that it is fitted to, so it keeps the floors on names and words, and these rules too:

- A catalogue's words meet notes only to find those groups, and a synonym affects another name only where 5 patients have both.
- A list's words meet only the model. A word is in a condition's name there if 3 of its patients have it in a diagnosis or an assessment, and 5 in the hospital.
- The model learns nothing from a group but how many patients it has, and how many of them have each word or pair. Those counts are rounded, and under 3 is hidden.
- A word must mark out some name far beyond chance.
- Each group leaves out about a quarter of its patients when words are counted, by lots that change with any one member.
- How usual a word is, and which words mean the same, come from the whole hospital. A word needs 10 patients to get a synonym,
  and their likeness must show in findings that 5 patients have beside each.

## Smaller choices

- Rare words are counted by patient. Counting notes would let one patient's eight notes expose their name.
- Patients are stored as 32-bit hashes. A collision merges two patients, which only makes the floor stricter.
- A `patient_id` column is refused. Ignoring it would silently make every note a patient of its own.
