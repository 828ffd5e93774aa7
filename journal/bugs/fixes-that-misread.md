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
covers it. A wiped node with a `corpus` does index its excluded patients again. That is open, in `tests/known_issues/test_reading.py`.
