# Foreign negations, titles, UTC days and token limits

**Found by** readers of this journal, where each stood as a limit. A tester of the node found the last.

## A negation in another language counted as present

`kein Fieber` was read as a fever, since the reader's cues are English. Teaching it each language's scopes was not tried:
many negate from behind, or within a word. `files/other_languages.py` only finds the words. A question with one is refused,
and a note loses what the word may deny, with a report. Stopping the index was rejected, since one leaflet in Spanish would
stop a nightly job. The first list had 不, which would have deleted 心不全, heart failure.

At first a note kept the words before "sin" or "ohne". A tester showed that "Hantavirus Sin Nombre was ruled out" then read as
"Hantavirus", so the whole sentence goes, and with it a name such as "migraña sin aura".

The list is model-written, and no list is complete: Italian `non` and Spanish `no` are left to the English rules. It found
nothing in the 120,000 lines of NegEx, Phenopackets, Banking77 and CLINC150. Its time was not measured.
Test: `tests/reading/test_other_languages.py`.

A second attempt was to replace the list with a language identifier ([the script](../experiments/language_check.py)). It was
given 14 model-written questions in languages that the list lacks, and the same 14 denials at the end of an English question.
Each row refuses a text whose chance of being English is under the limit.

| Library and limit | Foreign questions refused | Mixed ones refused | NegEx's sentences refused | Lists of three findings refused |
|---|---|---|---|---|
| py3langid, 0.1 | 14 | 0 | 7.2% | 19.6% |
| py3langid, 0.001 | 13 | 0 | 0.0% | 0.0% |
| Lingua, 0.1 | 14 | 2 | 7.6% | 15.0% |
| Lingua, 0.001 | 10 | 0 | 0.0% | 0.0% |

It was not kept. It misses mixed text, so the list would have to stay beside it. The best row also refuses sound Latin, such as
"pectus excavatum, pes planus, ectopia lentis, genu valgum, cutis laxa, coxa vara", and every question of a consortium whose
notes are in another language, where names match today. The bug stays open.

## A title in the style of its items became a condition

Signs of a title decided when to ask, and `winter pressures` has none. Those signs are gone. A plain list of conditions
now starts with a column's name, or comes with `--header` or `--no-header`. That costs every bare list one flag, and no
longer depends on its capitals. Test: `tests/files/test_titles.py`.

A tester of that fix found that a rule or second title under `Conditions` then became a condition. Now such a rule is
dropped, only a bare column's name spares the flag, and the old signs in its text are back for the line under a header. A second
title with none of them is still read as an item.

## An evening note got the next day's diagnosis

With no offset anywhere in an export, a time in UTC kept its own date. Exports wholly in UTC had the same fault. Indexing
now stops and asks for `time_zone`, but only if a note and a condition could be tied by such a day. Leaving those notes
uncoded was rejected, as a whole export could lose its diagnoses. Its time was not measured.
Test: `tests/files/test_wrong_diagnoses.py`.

## A long question outside ASCII passed a model's limit

`most_characters` counted characters, and now counts bytes. Cutting only after a refusal would have kept fingerprints, but
a passing error 500 would then change a score. So each node with a model is scored again once, and reads less of such a
question. Test: `tests/node/test_model_limits.py`, on a stand-in that takes a token for each byte.
