# Refusing what identifies a patient

Every hospital sees every question, and the only guard was a sentence in the manual. A question with a name, a
record number and a birth date went to all 40.

## Refuse, and don't redact

Redacting would answer a text that the clinician did not write, and suggest that the rest had been cleaned.
A refusal reads only the request, so liars can't steer it, and labelled cases pass the same check as live ones.
Its code stays `invalid_request`, which released clients already handle.

## What counts as plain

A false alarm blocks a clinician, or a whole file of cases, so a pattern needs a label or an unmistakable form.
I did not try a trained recogniser of names, which costs milliseconds and a large install. These were left out
for the clinical text that they would catch:

| Pattern | Would also refuse |
|---|---|
| A given name and a surname, anywhere | Charles Bonnet syndrome, Marcus Gunn pupil |
| Two capitalised words and an age | Weight Loss, 70 year old |
| Any full date, or one after `b.` | Dates of scans, and "Hep B. 12/03/2020" |
| Any long number | Platelet counts and SNOMED codes |
| `MR` and `MS` in capitals | Mitral regurgitation and multiple sclerosis |

The first patterns were written before they met NegEx, Phenopackets or Synthea's notes. They raised no alarm in
those 11,635 texts, and caught 311 of 494 made-up identifiers. After I added four of the missed wordings they
caught 362, with no alarm still. That rate says little: the wordings are model-written, and several are there
because I knew that they would be missed. Bare names are the weakest, at a third. The NegEx sentences are the only
real clinical prose here, so false alarms in a real clinic are unmeasured.

## One pass

Python's `re` tries every pattern at every position, and each pattern would need its own argument that it can't
backtrack. RE2 runs them all as one automaton, at about 2 ns a character, and says which matched. It adds 1.6 MB
to an install. Text that is made of the patterns' own pieces builds new states at first: 4 ms for 20,000
characters, and 0.2 ms once they are cached. Sixteen times its default memory hardly changed that.

RE2 can't exclude a word, so "The Patient is a 54-year-old" reads as a name. When a name is found, a second pass
puts such words in lower case and looks again. That costs about 50 ns a character.

## Figures in 0.5.0

`python benchmarks/identifiers.py DATA` raises no alarm on 9,232 Phenopackets cases or 1,215 Synthea notes. Of 1,188 NegEx sentences, it refuses the 11 that
have a redacted `Name` field. It catches 362 of 494 made-up identifiers, in the model-written wordings that it was tuned on. Such texts take 5 to 21 µs each.

## Stored cases

An older hub stored whatever it was given, and sent it again in each replay, each calibration with no file, and
its numbering of common candidates. All three now skip it. Refusing such a calibration would have left an operator
with cases that they can't edit, so it leaves them out and says how many.
