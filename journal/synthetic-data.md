# Synthetic data that stays hard

**Decision:** put the difficulty in the cases, and not in a shortage of notes.

## The problem

The average of all hospitals should pick the right answer 75–90% of the time, both at 4,000 notes a
hospital and at 2 million. Noise in the notes, such as miscoding, averages away as the corpus grows. Only
ambiguity in the question survives 80 million notes.

So each disease has five forms with the same main findings. Four clues tell a form from its siblings,
and a case shows each only by chance. About 18% of cases show none.

| Chance of each clue | Weight | Average is right, 4,000 notes | 2 million |
|---|---|---|---|
| 0.55, 0.45, 0.35, 0.25 | score^4 | 81% | |
| the same | exp(score) | 89% | |
| **0.5, 0.38, 0.28, 0.18** | score^8 | 82% | 87% |

The first row looked right, but only because the scorer was poor: a better one reached 89% on the small
corpus. The clues were made rarer before any benchmark ran, and a test now pins the files' checksum. At
2 million documents, exact search gives 86.9% and the shipped one 86.6%.

## Other choices

- **Candidates are whole families.** A list of the answer, its four siblings and 45 strangers would show
  which disease is meant. Ten whole diseases don't, though the speciality shows.
- **Rare conditions are 1.2% of questions.** The cutoff is near the 3.6% quantile. If more questions than
  that were known to 8 hospitals or fewer, it would be zero and every set would be all 50.
- **Small corpora get fewer diseases**, down to 10, so that 4 hospitals of 300 notes still calibrate.
- **Rarity is by hospital, not by count.** A rare condition is absent from six hospitals in seven, so it
  stays rare at any size.
- **Notes are drawn in blocks of 20,000, each with its own seed**, by NumPy. One hospital's stream needs
  no other's, so hospitals can be indexed in parallel with no corpus file.

## Harder notes

Each plain note names its diagnosis exactly as the candidates do, and names nothing else. A scorer that
ignores negation loses nothing on them. The default notes now name look-alikes that were ruled out, past
conditions and relatives' conditions, and use synonyms and codes. On coded notes, the mentions that are read as
present or possible all agree with the code. With contexts ignored, under half of mentions do.

A live cluster of 40 hospitals and 4,000 notes, at a privacy floor of 5 with no attack, gave these mean sizes at
2068de9. Coverage was 98.7% or more in each, on 1,500 questions and one seed.

| Notes | Lists of 50 | No list |
|---|---|---|
| Plain | 3.8 | 4.2 |
| Harder | 5.1 | 4.6 |

- **The world is the same**, so the two kinds share a catalogue and differ only in how notes are written.
- **Denied findings are informative**: they come from the disease's usual findings and its look-alikes' clues. Random
  ones would be noise that any scorer could ignore.
- **Hospitals code to different degrees**, and a third not at all, so that neither codes nor mentions are enough.
- **The fault tests and the published figures stay on plain notes.** Their limits were set on those bytes.

## General hospitals

The harder notes had one code each, and a short tail. The default is now general hospitals, which
keep those difficulties and add a long tail, codes for lasting conditions, an assessment and shorter questions.

Prevalence falls by the same factor from each condition to the next. That needs only a running product, so every machine gets the same
bytes. I expected 500 such conditions to be too many for 4,000 notes, and tried fewer first. With 40 hospitals at floor 5 and no
list, an early fitted scorer gave sets of 3.4 of 200 and 5.1 of 500. So the world stayed the same as the plain one. The cost is that
the rarest 1% of cases spread over 212 conditions, and answers list nearly all of those as not excluded.

With hospitals that fit models, the demo's 4,000 notes and 2,500 calibration questions no longer fitted in two minutes on two cores. On a busy
machine, 2,000 notes and 1,000 questions took 139 s, and 600 questions took 100 s. Sets grew from 5.3 to 5.8, of 250 conditions.

## What it doesn't show

The notes are short, share a few templates and have a few thousand distinct words. The reading rules and the
templates have one author, so the rules read them perfectly. Real notes will index more slowly and give
larger sets. The data tests the rule and the system, and says nothing about clinical accuracy.
