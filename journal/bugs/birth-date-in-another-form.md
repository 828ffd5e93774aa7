# A drawn case kept a birth date in another form

**Found by** a check of the manual's promises.

**How it showed.** The record said `1961-03-04` and the note said `03/04/1961`, which `node cases` left in the case.

**Cause.** The date was sought only as the record writes it.

**Fix.** `node/birth_dates.py` seeks its day, month and year in the three usual orders, in figures or with the month's name in a main
western European language. It looks across sentences, since the point in "Mar. 4" ends one. A day that is spelt out, or a date without its
year, is not found.

**Test.** `tests/node/test_birth_dates.py`, of whose 18 forms 17 failed before.

**Cost.** A sentence with the same three numbers in a row is dropped too. How often, and the time, are unmeasured.

## A day in words, or no year

A reader of that fix saw that "the fourth of March" and "4 March" stayed. Both now go. With no year, two bare numbers go only after a word such as "born", since "3/4" may be a score.
Days are spelt out only in English. A sentence about something else on the patient's birthday goes too, which was not counted. The same test has these forms.
