# Denials after "no history", under headings and after "Negative"

**Found by** two testers of the clients. The first three rows were caused by [an earlier fix](denied-history-denied-the-complaint.md). Sets are of a toy clinic.

| How it showed | Cause | Fix |
|---|---|---|
| `No history of confirmed X` made X present: 9 of 9 sets wrong | "No history" counted as a whole phrase even before "of", so "confirmed" could end its denial | It is not whole before a cue that attaches to it |
| `No significant history:` denied the complaint below it: 5 of 5 sets empty | Every denied history had become a heading | With a qualifier it heads nothing. Hubs refuse that, a colon in mid-sentence or at a line's end, and `No FH - X` |
| `HIV negative symptoms began` no longer denied HIV | The phrase that spares "negative symptoms" hid the cue | It denies the word before again, as in 0.5.0 |
| `No signs of: X`, and a list whose second item had an "and", were present: 15 of 17 sets wrong | The hub's check wanted a line break, and looked only at the first item | `files/misread_denials.py` refuses them all |
| `Negative chest pain` denied only "chest" | A leading "Negative" reaches one word | Hubs refuse it before common names of several words |
| `Parents report fever` was a relative's | Only the singular verbs were listed | The plural ones are too, but not after "both" or before "they" |

None of those sets is wrong now. All but the first row's and one list are refused.

**Comparison.** The reader marked 12,268 public texts and 4,471 strings from the tests of 0.5.0 just as before, and none is newly refused. Of 2,990
model-written combinations, 844 changed, and I read a sample of each kind. Edition 3 read everything as before. With no punctuation, `depression negative
symptoms` again denies the depression, as in 0.5.0.

**What failed.** I first had the reader deny whole names such as "chest pain" and "hearing loss". But a word of any cue makes the next word in capitals look
like an acronym, so `WEARS HEARING AIDS` came to name AIDS. And restoring every "negative T" denied a word of "double-negative T cells", so only T waves count.

**Left.** A comma can't be settled: `No fever, terrible cough` has the form of `No fever, productive cough`, which is how denials are listed, and refusing
both would refuse most reviews of systems. `No history: fever` at a sentence's start is like that too. The lists of long names and of verbs are not whole.
Notes can't be refused, so in them `No FH - gout` and the lists above still count as present.

**Cost.** More questions are refused, and drawn cases lose such sentences. One RE2 search replaces a slower one. The hub's check of a NegEx sentence took
21 to 22 µs before and 23 after, and of a Synthea note 234 to 246 µs before and 114 to 198 after, on a busy machine.

**Tests.** The later half of `tests/reading/test_everyday_wording.py`. Each test of a fault failed before.

## More from the same tester

| How it showed | Cause | Fix |
|---|---|---|
| `Negatives:` over a list denied the complaint after it, and so did `Covid test, negative:`. 7 of 7 sets were wrong, and none in 0.5.0 | Nothing but a blank line or a colon ended a heading's reach, and a comma counted as a heading's start | "Presents" and its like end a denying heading. A comma starts none. Hubs refuse both layouts |
| `No medical history, including X` made X present | The comma ended the denial | "Including" attaches |
| A chart's code for X with the text `X in mother` or `Rule out X` was asked as present, 8 of 8, and so was `Pt has no` before a synonym | The check of labels saw only cues before a word | `is_not_had` in `cds/sentences.py` |
| `Fever ✖`, `Doesn´t` and Excel's `_x000D_` were misread | The hub's check lacked them | They are refused |

The tester's cases now give no wrong set. No public text reads differently, and 403 of 4,670 model-written ones do. I first made "presented with" one cue, which
would have given `presented with her mother for fever` to the mother. The new tests of faults failed before.

**Not fixed.** A fitted model ignores what a question gives to a relative or only looks for, but the scorer's profiles count it. Their features are the keys of a
stored index, so a new rule would change old snapshots' scores under the same fingerprint. It needs a new layout and a measure of set sizes, which I did not try.

## What those fixes broke

**Found by** a tester of the fixes, on a real hub.

| How it showed | Cause | Fix |
|---|---|---|
| `Denies: c/o X` and `Denies: rash (c/o itch), X` made X present | "C/o" ended a list wherever it stood | Not before the first item, after "any" or "or", in brackets, or before a comma |
| `+ve: a, b, -ve: c` made c present, and `Positive: a, Negative: c` was refused | No comma could start a heading | Undone. Hubs refuse `, negative:` however it is spaced, unless its sentence opens with `Positive:` or the like |
| A positive troponin named `Blood test for troponin` was left out | It seemed only to be looked for | A laboratory's result or a quantity is left out only for a relative or the past |
| `no PMH complaining of:` and `Vomited 3×` were refused | The exception had one spelling, and any last `×` was a cross | A closed list of openings passes, and so does `×` after a count |

**Left open.** The undoing brings back the misreading of `Covid test, negative: cough` in notes. I judged `Positive: a, Negative: c` the commoner, without a count.
A list under `Denies:` with a wrapped item or `No travel` after it stays refused. The same check stops a complaint there from being denied in silence.

**My wrong guesses.** I first let the verb end a list only at a phrase's start, which denied the cough in `Negative: rash, and presents with cough`.
I also skipped the whole check for a laboratory's result, but the reader marks `in mother` as it does `rule out`.

**Cost.** The exceptions run only on a question that was about to be refused. I did not time the reader again.

**Tests.** The last ones of `tests/reading/test_everyday_wording.py` and `tests/cds/test_chart_senses.py`. Each fault's test failed before.
