# Drawn cases kept their diagnosis, its code and the record's numbers

**Found by** a tester of a hospital's tools, with one hospital and made-up notes that all had the fault.

| What stayed in the case | Cause | Before | After |
|---|---|---|---|
| "Seen for pneumonia", where the catalogue says "Pneumonia, unspecified organism" | A catalogue's name replaced the assessments' own words, and had to match in full. | 9 of 10 cases. With made-up names, coverage was 68% and 61%. | 0 of 10 |
| "Visit code J45.9", where the catalogue has J45 | Only the catalogue's id was sought. | 600 of 600, and coverage of 73% and 76% | 0, and 98.9% |
| `943 476 5919`, where the record has `9434765919`, and seven like details | They were compared word by word. The CDS service had a better copy of this check. | 8 of 8 | 0 of 8 |

**Fix.** A case's names now include its own assessment's opening, and those of other notes with its bare code, if they share a word with a known name. A code in a text also
counts as each broader code, in `calibrate`'s check too. Cases and charts share `files/terms/particulars.py`.

**My wrong guess.** At first any opening counted, and I thought that losing a complaint which the assessment repeats could only enlarge sets. A tester
showed that it drops the hardest visits: coverage was 84 to 90%, against 97.5%. An opening with no word of the catalogue's name is not sought now.

**Test.** `tests/node/test_drawn_and_excluded.py`.

## One shared word was both too little and too much

**Found by** a tester of the clients. With a catalogue of "Acute X", visits assessed as "Acute weakness" were dropped, and coverage was 78%, against 96.6% in
0.5.0. And an abbreviation with no word of the catalogue's name stayed in the cases, for 74%, as in 0.5.0.

**Fix.** `node/opening_names.py` takes an opening for a name if it is part of one, or if it is usual for the code and three quarters of its notes have
that condition. A visit that such an opening tells is an easy one, so losing it is safe. The same two cases now gave 96.6% and 97.7%, once each.

**Left.** A name that is rare, or that two listed conditions share, stays in a case. A complaint that is part of the condition's name, such as a headache,
is still taken out. The time of a draw was not measured.

**Test.** The last of `tests/node/test_drawn_and_excluded.py`, which failed before.

## A wrong guess at a name cost the draw its hard visits

**Found by** a tester of those fixes. "Losing it is safe" was wrong: a symptom can open one code's assessments and still be in many complaints, and all
the vague visits went. And a name with a side or a site, or one that two conditions share, stayed in the cases.

**Fix.** No visit is left out for a name. If no sentence would remain, only the name's words go, and a case with none left reads "Unspecified." So more
can be cut: a visit's own opening goes too, if a word of it is in a name or recurs for its code, and most other codes' openings lack that word.

| Made-up notes, one run each | Coverage and set size before | After | Control, after |
|---|---|---|---|
| A symptom as the assessment | 88.3%, 1.16 | 100.0%, 8.40 | 97.4%, 2.26 |
| A name that two conditions share | 82.8%, 5.38 | 98.0%, 12.94 | 98.9%, 13.64 |
| A name with a side and a site | 86.0%, 6.20 | 98.1%, 11.71 | 98.6%, 11.82 |
| "Acute weakness" | 97.1%, 9.02 | 97.4%, 9.56 | 96.5%, 9.01 |
| An abbreviation | 97.4%, 10.83 | 97.5%, 11.36 | 98.2%, 12.16 |

**Cost.** Sets grow where assessments repeat the complaint, as in the first row. Real notes were not measured.

**Left.** A rare name with no word of the catalogue's stays, since it looks just like a rare complaint. To cut every opening would mend that, but cutting is not
surely safe: a case with no findings can score its answer higher than a misleading complaint does. What remains of a sentence may still hint at the answer.

**Test.** The last three of `tests/node/test_drawn_and_excluded.py`. Seven of their eight cases failed before.

## Half of that was undone

**Found by** a tester of that fix. Cutting a visit's own opening also cut misleading complaints, and what was left of a note with no heading held its treatment.
Both were worse than 0.5.0, so both were undone. A visit with a heading for its assessment is still kept, with only the name's words gone.

| Made-up notes, one or two runs each | 0.5.0 | With all of the fix | Now |
|---|---|---|---|
| A misleading visit, assessed by its symptom | 98.2% | 89.0%, 89.3% | 98.5% |
| 70% of notes are one line with no heading | 98.0% | 93.2% | 98.5% |
| A symptom as the assessment | 96% | 100.0% | 100.0% |
| "Acute weakness" | 96.6% | 97.4% | 97.7% |
| An abbreviation | 73.6% | 97.5% | 98.2% |
| A name that two conditions share | Under 95% | 98.0% | **82.2%** |
| A name with a side and a site | Under 95% | 98.1% | **89.1%** |
| 40% of assessments repeat a symptom, among stock sentences | 98.5% | Refused as copies | **Refused as copies** |

The last three rows are open, in `tests/known_issues/test_names_in_drawn_cases.py`, and the last is worse than 0.5.0. Four rules for what names a diagnosis have each failed on another kind of note.
The tester's idea is left to try: take out only the words of a guessed name, and always keep its sentence.
