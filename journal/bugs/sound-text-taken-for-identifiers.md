# Scores, states and counts were taken for identifiers, and cells were split wrongly

**Found by** testers of the fixes to text.

| How it showed | Cause | Fix |
|---|---|---|
| A chart's `GCS 14/15` and `pain 10/10` were left out | Nearly any two numbers with a slash were a date | Not if neither can be a month, or if they follow a scale's name and end with its top score |
| `PT: AWAKE, ALERT` was refused | It has the form of `PT: SMITH, JOHN` | It passes if both words are on a list of states |
| `fluid, cell 50000-75000` was refused | "Cell" labels a phone number | It passes after a sample's name, as a range of round numbers |
| `day\night` was refused, and cut in two in a note | `\n` was always a line break | Not where it starts one of a few words |
| `{'asthma', 'gout'}` in a cell kept its quotes, and a JSON object became two names | Both were read as PostgreSQL's arrays | Python's sets and tuples are read, and an object is refused |

**My wrong guess.** I first deleted a score before looking for dates, which would have let `mar 14/61` through. Now only its slash goes.

**Left.** `cough 3/7` has the very form of the third of July, so it stays left out and counted. `+BS` in a long question stays refused, now with the true
reason. Nodes don't rewrite such a question, and `no rash +cough` would then deny the cough. Only the reader can tell those apart, and the check can't use it.

**Cost.** The two exceptions for questions run only on one that was about to be refused.

**Tests.** The last ones of `tests/cds/test_chart_senses.py`, `tests/reading/test_identifiers.py` and `tests/files/test_exported_cells.py`. The sound
texts failed before, and each has near twins with a real date, name or number.

**A leak from the first fix.** A tester found that `chest pain 25/10` and `blurred vision 24/12` went to every hospital, since any first number passed
for a score. Now it must be one that the scale has. `test_a_date_that_the_scale_has_no_score_for_is_left_out` failed before. A date that is also a grade
or a range, such as `fell 3/4`, passed before and still does. I tried no fix for that.
