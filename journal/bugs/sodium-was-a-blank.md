# A raised sodium was taken for a blank field

**How it showed.** Of 4,000 made-up questions, 29 had a finding that was only sought, and those that were looked at had `raised Na.`
or the like. It was unseen until questions had a reading to list.

**Cause.** `NA` is a form's blank, and a blank at a sentence's end needed no colon before it. The word before it was then taken for
a label that nobody had answered, and a fitted model left it out.

**Fix.** In a question, `Na` is a blank only after a colon or a like prompt. Notes keep the fault, which can only enlarge sets.

**Tests.** `tests/reading/test_questions.py`, and for notes `tests/known_issues/test_misread_text.py`.
