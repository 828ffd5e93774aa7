# The page weighed a numbered line as one condition, and left out a second column of diagnoses

**Found by** a tester of the pages.

**How it showed.** `1. recurrent otitis 2. asthma 3. idiopathic pneumonia` became one candidate, with the promise. In a sheet, a column with `recurrent otitis?` was left out unasked, though it had the right answer.

**Cause.** Only a line's first number was seen. A column was settled by cells that *are* names, so one whose cells only *hold* names was no rival.

**Fix.** Counts that go up by one within a line are a choice like any other, which is settled only if every part is in the catalogue. A name that stands in another column unsettles the column.

**What failed.** My first pattern took `4. E. coli infection` for two rows, since E is the fifth letter. An existing test caught it. Counts must now have one shape, with words between them.

**Cost.** One more question for a sheet whose notes name a condition. Only one column can be chosen.

**Tests.** `tests/page/test_true_words.py`.
