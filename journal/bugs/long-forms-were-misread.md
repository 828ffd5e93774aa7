# A form's "No" counted as present in a long question

**Found by** a tester of the clients. With 40 lines, all of 11 forms got the right set. With one more blank line, 7 lacked the diagnosis.

**Cause.** Nodes rewrite a form only in a question of up to 40 lines and 2,000 characters. Hubs refused what nodes would skip for lack of a
hint, by a second copy of the conditions, which left out the length.

**Fix.** A hub compares what a node would read with the full rewriting, and refuses any question for which they differ.

The same tester then showed short tables that no rule fits: bold headings, emoji, commas for borders, and a tab that the page had trimmed.
A hub now refuses any question in which a lone mark is left in a cell, beside a heading such as "No". Lists under "Denies the following
symptoms:" or "No evidence of:" are refused too. Reading those as headings was tried, and denied the complaint after the list.

A tester of the fix found three faults in it. `CN IX, X` beside any "no" was refused, so both headings must now come first. A checklist of 20,000
characters held a hub for up to 95 ms, so one with over 200 boxes or cells is refused unread. And if every stored case had markup, no node could be checked after
the upgrade. Replays now skip only cases with identifiers, since a misread case repeats its score all the same.

**Cost.** Such questions are refused. A hub rewrites a short form twice. That was not timed.

**Test.** `tests/reading/test_everyday_wording.py`.
