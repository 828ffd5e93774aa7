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

## Smaller choices

- Rare words are counted by patient. Counting notes would let one patient's eight notes expose their name.
- Patients are stored as 32-bit hashes. A collision merges two patients, which only makes the floor stricter.
- A `patient_id` column is refused. Ignoring it would silently make every note a patient of its own.
