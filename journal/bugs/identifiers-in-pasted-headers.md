# A pasted chart header passed the identifier check

**Found by** the review that opened the round.

**How it showed.** All of 22 ordinary forms went to every hospital: aligned columns, `**MRN:** 4417702`, `Mrs de Souza`,
`1-555-810-7203`.

**Cause.** The patterns allowed at most six plain characters between a label and its value, and few forms of each value.

**Fix.** `wire/layout.py` strips markup, filler and bracketed qualifiers, and the patterns read three forms of the text: as
it is, a column to a line, and all on one line. The patterns also gained particles, table headings and more forms.

**Test.** `test_no_layout_hides_an_identifier` in `tests/reading/test_identifiers.py`. The review's script passes 0 of 22 on.

**What failed.** Stripping asterisks turned NegEx's `Mr. **NAME[AAA]` into a name: 25 false alarms in 1,188. Lower-casing
the tag left 10, since "patient name: name" matches another pattern. Leaving such tags alone gave none.

**Cost.** A Synthea note takes 137 µs to check, from 3.6, and a NegEx sentence 13 µs, from 1.1. A megabyte of hostile text
takes 278 ms, from 53, and counts against its token's time. False alarms stayed at 0 in 11,635 texts.

**Still open.** Most names with no label or title pass. No pattern can find them all.

**Second attempt.** The tester of this fix found that deleting markup and running lines together made a name of
"Patient name: [removed]" and the next line's first word. After an upgrade, such a consortium answered 0 of 300 questions.
It also got 16 kinds of table through. `wire/layout.py` now deletes nothing that could be a value. It cuts lines into
cells, and pairs each label with the cell beside or under it. The figures above are of the first attempt, and privacy.md has
the present ones.

With every stored case flagged, the drift check had no question to replay, and passed drifted nodes. Such nodes are now
missing: `test_p1_a_node_is_not_counted_unchecked_when_no_case_may_be_replayed` in `tests/hub/test_drift.py`.

**Third attempt.** The tester of clients got 14 of 14 pasted forms through: rows with an empty cell or a quoted comma, a title
row, `COVID-19` as a heading, and a bold, wrapped or differently spaced "Ada Okafor is a 54-year-old". Empty cells were dropped, so a
row no longer matched its header, and markup was removed only from texts with a label. `wire/tables.py` now follows a table for
each separator, with `csv`, and by position where only spaces align it. Markup is always removed. Combining accents are deleted,
and not composed, to keep the time linear. The tester's script now passes 0 of 14 on, and its two false alarms are gone.

To spare redacted notes, `Name` heads no column if the cell beside it is empty, blanked or a number, since the row is then a
form's. So a name still passes under a header such as `Name`, nothing, `Bed`. A stored table with `Name` over `Folic Acid` is newly
flagged if its rows have empty cells, as it already was with full ones.

The tests are `test_no_other_column_hides_a_row` and `test_no_markup_space_or_accent_hides_an_identifier`, with 19 more clinical and
redacted texts that must pass. False alarms stayed at 0, and catches at 362 of 494. At a load average near 100, the corpora's texts
took 5 to 19 µs of processor time each, from 4 to 10. The costliest 20,000 characters found took 80 ms, from 33.

**The empty heading, tried again.** Letting `Name` head its column beside an empty cell found the name, and refused 3 of the tests'
clinical texts, all forms with the name left blank. `| Name | |` over `| Ada Okafor | 7 |` has the very layout of one over
`| Heart Rate | 70 |`. It stays open, in `tests/known_issues/test_headings.py`.

**Ordinary openings.** The tester of the node's fixes found six questions that the third attempt newly refused, such as "In the Emergency
Department, a previously healthy 34-year-old". The earlier wording again holds for any two capitalised words. An adjective or a line break
now needs a common given name, or "is" after a name that starts a clause and is on one line. So "Ada Okafor, a frail 88-year-old" passes
again, as it has the layout of "Atrial Fibrillation, a frail 88-year-old". The tests are in `tests/reading/test_openings.py`.

**The empty heading, a second attempt.** A form's keys and values take turns. So `Name` beside an empty cell now heads its column if a word such as `DOB`
or `Problem` stands where a value would. Of 2,000 random tables with such a heading and 0 to 4 more columns, 1,024 are refused, from 492. Of 2,000 random
forms with a blank name, 183 are refused before and after, and of 45,051 other texts, 155. Both kinds of layout are model-written. A first rule, that two
fields stand side by side, refused 29 more of the forms, since `Ward` and `Bed` are values too. The test is
`test_a_name_is_found_though_the_next_column_has_no_heading`. A table with no such heading still has a form's very layout, and stays a known issue.

The tester of the readers' fixes found that a spacer column puts a form's key in a value's place, so `Name,,,Age,45` was refused. A field that has
a value of its own beside it no longer counts. So a table headed `Name,,,Age,Ward` passes again. The figures above are from before this.
The test is `test_a_spacer_column_makes_no_table_of_a_form`.

## Bare names, tried

Three rules were added in turn to today's check, outside the product. The names are the benchmark's 78 with no title. The clean texts are every second one of its
corpora, and the second rule learnt ordinary words from the other NegEx sentences and cases. The 20 phrases are model-written, such as "Back from Sri Lanka".

| Also refuses | Names found | NegEx, of 594 | Cases, of 4,616 | Synthea, of 607 | Phrases, of 20 |
|---|---|---|---|---|---|
| Nothing | 26 | 0 | 0 | 0 | 0 |
| Any two capitalised words | 62 | 33 | 106 | 607 | 20 |
| Unless one is an ordinary word, or "syndrome" or the like follows | 59 | 13 | 44 | 9 | 6 |
| A common given name and another word anywhere, with the same exception for eponyms | 26 | 0 | 0 | 0 | 3 |

The best refuses 1 to 2% of clean texts, with no way round it, and so would refuse nearly every file of cases. None was kept. A trained recogniser was not tried.

## A blank name's next key, tried

`Name`, two tabs, `Heart Rate`, `70` has the layout of the same row with `Ada Okafor`, so only the words tell them apart. The attempt spared a short
list of measures, right after the label and before a number. `experiments/last-reads/compare.py` has 10,000 blank forms, and as many filled forms
and tables, in eight layouts. They are model-written, and half of their keys are on the list, so the gain says little about real forms.

| Rule | Blank forms refused | Names caught in forms | In tables | Blank forms that name a relative refused, of 144 |
|---|---|---|---|---|
| Any measure with its number (another draw) | 3,034, from 4,799 | 7,896, as before | 6,244, from 6,743 | Not measured |
| Only if another measure or nothing is below | 4,138, from 4,732 | 7,942, as before | 6,711, as before | 24, from 72 |

The first lost tables headed like `Name`, `Heart Rate`, `2021`. The second lost forms with a name under `Next of kin`. Both are caught only by
this false alarm, so neither rule was kept. The second is in `not_kept.patch`, beside the script.

**Since 0.5.0**, [any `Name` field is refused](../name-fields.md).
