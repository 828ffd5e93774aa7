# Exports, lists and forms were misread in silence

The review that opened the round found these. The tests are in `tests/files/test_spellings.py`, `test_diagnoses.py`,
`test_code_lists.py` and `test_markup.py`.

**No model with SNOMED first.** A note's diagnoses were one flat list, and only its first item was the main one. They now carry
the number of the condition that each spells. The right answer was first for 69.3% to 78.5% of questions, by the order of the
codes, and is now first for 79.9% to 80.7%. Stored documents hold the numbers as an object keyed by diagnosis, which a reader that expects
a list iterates in the same way. A skipped fit is logged.

**A name beside a coded diagnosis was ignored**, since signs cover a whole passage. Such a note is now stored as up to four passages,
each with its text. That costs a copy of the text for those notes, and no change to searching or to the format.

**Fingerprints differed between runs.** A visit number of two Encounters went to whichever hash sorted first. It now stands for both.
Merging the Encounters was rejected, as an account number may span unrelated visits. The other uses of `hash()` either hash
integers, which are not salted, or only test for equality within one process.

**`E8490` counted for both ICDs**, even when its source was seen to be ICD-10, because only ICD-9 was written onto it. Both are
now, and a source that shows neither is refused. One row of an older test expected that source to be read, and now expects the refusal.

**Smaller ones.** An OMOP source value takes its concept's vocabulary only if it is that code. Base64 is decoded piece by piece, and
strictly. A list with a speciality or an organ on a line of its own is refused. That is a list of words, so an unusual title still passes.

**Forms.** 56 of the 67 notes in `experiments/reading/unseen_layouts.py` were read rightly, and now all are. They are no longer unseen.
The fixes rewrite a note when it is indexed and leave the reader alone, so they change no fingerprint of an existing snapshot, and don't
apply to questions. One pattern to find candidates took 23 µs a note, and several with fixed first characters take 2.5.

## A list's unusual title, tried

Two rules were added in turn to today's, outside the product. There were 600 lists of 30 conditions, from the rare diseases, the FHIR sample and the synthetic
catalogue, each with and without one of 20 model-written titles that today's rules miss, such as "Red flags".

| The first line is refused if | Titles found | Lists with no title refused |
|---|---|---|
| It shares no word with the rest | 584 | 184 |
| Its last word is in no other line, and not in the NegEx sentences or the rare cases | 450 | 80 |

Each refuses 13% or more of sound lists that the release reads, to keep out one condition that no case has as its answer. Neither was kept.
