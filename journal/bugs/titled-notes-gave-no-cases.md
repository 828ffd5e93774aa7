# A note titled "Discharge Summary" gave no case

**Found by** the tester of clients. `node cases` cut at the first heading, and took the title for one. Of 50 such notes none gave a
case, or all gave just their letterhead. "Pain assessment: 3/10" ended a case too.

A discharge or clinical summary's title now goes with all before it, if it is in the note's first half and follows no heading and no line
that ends a sentence. Keeping the title would have made it the whole case of a note that opens with its diagnosis. `assessment:` after
"pain", "triage" and a few such words is a finding. Any other qualifier still cuts, since a missed cut gives the answer away.
All 50 now give whole cases. The test is `test_a_notes_title_is_not_its_assessment` in `tests/node/test_first_cases.py`.
