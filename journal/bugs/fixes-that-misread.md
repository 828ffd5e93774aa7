# New rules for forms, style sheets and names changed what notes said

**Found by** the tester of the fixes to the readers and to `node cases`. None was in 932df4e.

| How it showed | Cause | Fix |
|---|---|---|
| An open collapsible section was dropped: 0 of 20 right, and now 20 | Only a selector's last step was kept, and no rule could show text again | Ancestors, media and the cascade are followed. What can't be checked may show text, but never hides it |
| `Assessment: -pneumonia -review` was denied: 0 of 20, and now 20 | Any two dashed words were denials | They need a plus beside them, and must come before the assessment |
| A case kept its assessment after "effusion?" | `A:` was taken for an answer's label | It is one only before a bare yes, no or the like |
| "No fever" became "fever" for a contact named "No Contact" | Names were deleted after the meaning was checked | A sentence goes unless the word stands as a name does and the rest reads the same. Placeholders are no names |

Reading the rules again found more of the kind: nested bullets on one line, a cross used as a tick or for "times", choices
followed by another field, "Gout No fever Smoker No", a cell's first word joined to its label's denial, and
`text-line-through: none`. Each rule was narrowed. `visibility` in a style sheet is no longer read, since a child can undo it.

**Tests.** `test_no_layout_hides_or_denies_what_a_note_affirms` and the last two in `tests/node/test_faithful_cases.py`.
One older row had `p .x` strike out an element in no `p`. That was the bug, so the row now has its `p`.

**Cost.** `-fever -chills`, `● Gout ○ Asthma` and a cross with no tick are read as present, as in 932df4e. A page with a style
sheet is parsed twice. A case loses more sentences that have a name. Neither was measured.

**Two leads.** `PrivacyFloor` began to count spellings of an id as one patient under the same fingerprints, so `READING_RULES` now
covers it. A wiped node with a `corpus` does index its excluded patients again. See [that bug](excluded-patients-return.md).

## The narrowing misread too

**Found by** the tester of the summaries and last fixes. Under the title "Discharge Summary", `Asthma No Gout Yes` was reversed, as in
932df4e: 0 of 20 right, and now 20. So were signs after `Summary:`, and "Ruled out" over a paragraph.

**Cause.** The pattern that cuts cases at the assessment also switched forms off for the rest of a note. It was made to match too much.
**Fix.** Yes and No are read everywhere. Bullets are assumed only from a list's heading to a form's. Ending that at a blank line
was considered, but assessments have blank lines.

**Comparison with 932df4e.** 9,340 texts were read by both, word by word: synthetic notes, NegEx's sentences and the FHIR sample's
notes under 3 headings, and 116 model-written layouts under 11. No sign differed in the 8,064 of the first three sources, which
so say little about forms. The layouts showed six more reversals, and each rule was narrowed: a clause after a minus or a cross,
two fields as one label, "Gout resolved? A: No", nested bullets, a new subject in a relative's cell, and any `th` taken for a heading.
Leaving a doubtful "No" without its colon failed, since it is still read as an answer. The label is split before its last word.

**Tests.** `test_a_form_is_read_under_any_title` and new rows in `tests/files/test_markup.py`.
**Cost.** `Asthma Attacks No` as a line's first field leaves asthma present, and a minus before a long name denies nothing, as in 932df4e.

## A fourth pass

The tester of the third pass found two more. "Smoking, reports gout" under the heading "Denies" denied gout, so more words now show that
such a paragraph is not a bare list. And `Father +stroke -early heart disease +asthma` gave the patient asthma, since the inserted clause ended
the father's reach. Such a line is now left as it is. Both are in `tests/files/test_markup.py`. That list of words can't be whole.

## Checklists, fields and questions

The tester of clients found that columns headed No, Yes were read in reverse, that Word's paragraphs parted boxes from their labels, and
that menus, text fields and `TYPE=CHECKBOX` were lost. `files/answer_columns.py` now gives each box or mark its column's heading. Narrow rules
also read the six layouts that the passes above had given up, and short questions are rewritten as notes are.

**Comparison.** 47,575 texts were rewritten before and after: the lines of the public data sets, the FHIR sample's notes, and every
string of the earlier reading tests under three headings. Only `Heart Failure No Gout Yes` changed, for the better. The real texts have
few forms, so they show only that prose is untouched. **Tests:** `tests/files/test_checklists.py`.

**Cost.** `READING_RULES` changes, and so do the fingerprints that this release changes anyway. A small hospital at a floor of 1 keeps
its fingerprint, as a test of stored snapshots demands, so it reads questions as before. An ordinary
question takes 2 µs more. The worst of 27 forms of 20,000 characters took 69 ms, so questions past 2,000 characters or 40 lines are left alone.

**No fix is possible** for two. `-gout +crystals` has the very layout of `-asthma +gout`. It stays a denial, since a doubtful condition is
not to count as present, and its test is in `tests/known_issues/test_reading.py`. "Winter pressures" above a list has the layout of "Winter vomiting".

## Findings that the checklist rules denied

The tester of the node's fixes found five layouts that the build before them read rightly. A node's best of 5 fell from 20 of 20 to 0 in
notes, and to chance in questions. Each rule was narrowed.

| Layout | Cause | Now |
|---|---|---|
| `Past`, `Current` below `Yes`, `No` in one HTML table | Headings held to the table's end | A row of other names ends them |
| `Smoker`, `No`, `Yes` below `Now`, `Before` | Any Yes beside a No was a heading, in typed tables too | Not in columns that have just been named |
| `Active diagnoses`, then `❌ gout` | Only known titles made a cross a bullet | Any title does, but a review of systems. More words in the list would not have closed it. |
| `-unwell`, `-cough`, `+smoker` on three lines; `● Unwell ○ Cough` | Questions took the rules for notes | They are bullets in a question, outside a review of systems |

The last two have no one reading (`● Gout ○ Asthma` is a choice), so notes keep theirs. **Tests:** the last four of
`tests/files/test_checklists.py`. **Cost.** `FORM_RULES` changes. A lone cross under a title such as "Symptoms" denies nothing, and a
`Yes`, `No` heading right below a row of plain words in the same columns is not taken for one, both as before the checklist rules.

## Denials that the narrower rules lost

The tester of the late fixes found that this narrowing lost every denial in three layouts, each from 20 of 20 to 0.

| Layout | Now |
|---|---|
| A row of words above `Condition`, `Yes`, `No` | A row that starts with `Condition` or the like is always a heading. With another first word, it has the layout of answers, and is read so. |
| One row answered in a word | Only a row with words in every headed column ends the headings. |
| Crosses under `General` in a review of systems | The name of a system does not end the review. |

The tests are the last three of `tests/files/test_checklists.py`.

## Small hospitals, and lists under a denial

**A small hospital at a floor of 1** read no forms in questions, only so that it kept its fingerprint. That exception is gone, and the
stored sample's expected fingerprint changed, with the same weights. Such a node is missing from its upgrade until the next calibration, as
every other node already was. The test is `test_a_form_in_a_question_is_read_as_in_a_note`, now at both floors.

**Crosses under `Denies`** were a tester's lead. With a colon they were denied already. They were not under `Denies` with none, `Absent:`,
`Not present:`, `Negatives:` or `Denies the following:`, nor after a blank line, and bullets mostly fared the same. `files/denial_lists.py` now gives
each such item an empty box. Adding the colon was rejected, since its reach goes on to a blank line, over a heading such as `Reports`.

**Comparison.** Of about 45,000 texts from the public data sets, synthetic notes and the earlier tests and scripts, one was rewritten differently, and
it read the same. 150,000 random stacks of 2 to 5 lines lost no denial. They showed two wrong ones in the first draft: `Negative for` ran on past
its list, and `- gout - yes` was denied. Both are now left alone. **Tests:** the last two of `tests/files/test_checklists.py`.
**Cost.** `FORM_RULES` changes, and with it the seed of every fit. Names with no mark under a `Denies` with no colon are still present in plain text.

## Unmarked lines under `Denies`, tried

The attempt boxed each line of a paragraph that opens with a bare `Denies` and has only short names, up to a blank line or a known title.
`experiments/last-reads/compare.py` measures it, in model-written layouts, with findings and 89 section titles from the public data sets.

| | Before | With the rule |
|---|---|---|
| Lists of three findings wholly denied, of 1,000 | 0 | 594 |
| Public texts rewritten differently, of 12,427 | | 0 |
| Titles that lose the diagnosis below them, with a colon or after a blank line | 0 | 0 |
| The same with neither | 0 | 38 |

`Denies`, `Fever`, `Complications`, `Gout` has the layout of a list of three names, and no list of titles is whole. It was not kept, since it
loses diagnoses that are read rightly today. The change is in `not_kept.patch`, beside the script.

**Since 0.5.0**, [a site settles dashes and a bare `Denies`](../settled-layouts.md).
