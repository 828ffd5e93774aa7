# A note titled "Discharge Summary" gave no case

**Found by** the tester of clients. `node cases` cut at the first heading, and took the title for one. Of 50 such notes none gave a
case, or all gave just their letterhead. "Pain assessment: 3/10" ended a case too.

**Tried, and undone.** The title went with all before it, if it was in the note's first half and followed no heading and no line that
ends a sentence. `assessment:` after "pain", "triage", "nursing" and a few such words was a finding. All 50 then gave whole cases.

The tester of the readers' fixes showed what that broke. Findings that end in "BP 150/80." passed for a letterhead above `Clinical summary:`,
and a real title may head a text that was all written after the diagnosis. In both, 600 of 600 cases were the plan, and 0 of 300 new
patients were covered, against 296. Those notes are invented, and each condition has its own drugs, so that is the extreme.

Asking for a later heading, and no diagnosis before it, was not built: `Discharge Summary` / `Overloaded. Started on furosemide.` / `Plan:`
meets both. So the cut is at the title again, and only a pain score out of 10 is a finding. The tests are `test_b1_the_plan_is_never_the_case`
and the two after it, in `tests/node/test_first_cases.py`. The first bug is open, in `tests/known_issues/test_titled_notes.py`.

**Since 0.5.0**, [a site lists its sections](../settled-layouts.md).
