# `node cases` mislabelled, garbled and miscounted visits

The review that opened the round found these. The tests are in `tests/node/test_faithful_cases.py`.

**Answers.** Any undenied mention in the assessment's first sentence could replace the first diagnosis, so a history or a
"rule out" did. Asking the reader for "present" is not enough, since "a man with gout presents with overload" passes. The other
diagnosis must now be the sentence's subject.
My first rule also refused "Probable gout" and any name with "chronic", which I took for the safe side. It left shuffled codes as answers, and
`benchmarks/first_cases.py`, on 8 coded hospitals of about 50,000 notes, gave sets of all 500 conditions where 932df4e gave 4.3.
With those allowed, one draw gave 5.1, and 2,500 notes got the same answers as on 932df4e with a catalogue.
Only a condition's first spelling was looked up in the catalogue, and now all are.

**Lines.** Each line was a sentence, so dropping one could cut "no" from "chest pain". Joining lines with a space also let "No fever"
deny the next line. Wrapped lines are now joined, and others get a full stop. Rules for wrapping can't be complete, so the case is also read
again, and a sentence whose contexts differ from the note's is dropped. The cut at `--words` backs off by the same test.
My first rules missed double spacing, hyphenated words, and a capitalised word after a full line.

**Patients.** The draw now tells patients apart as the index does, and remembers every spelling that it met. A FHIR patient is
remembered as `Patient/7`, since a bare `7` also excluded whoever had that record number. `--out` inside a source is refused.
