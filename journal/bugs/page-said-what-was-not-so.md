# The pages misreported five states

**Found by** a tester of the pages, in Chromium. The second was a lead from reading, which the test then showed.

| How it showed | Cause | Fix |
|---|---|---|
| With a revoked token, "Confirm the diagnosis" reported an outage, and the patient's text stayed | Only writes passed on a 401 | Reads do too, so the page hides the text and asks for a token |
| Back undid an operator's sign-out | The cached page kept its token in memory | It stops when it is left, and reads the tab's token again when it returns |
| One epoch's reasons were drawn on another's set | Nothing compared the epochs | The page says to ask again. Reasons also raise the lowest epoch that it takes. |
| The shorter list's 80% stood under a row that was not on it | The sentence ignored the clinician's list | The figure is given only while all of that list is shown |
| A refused save became "may not have been saved" | One notice served every unfinished save | A sure refusal says "was not saved" |

**Tests.** The last two of `tests/page/test_confirming.py`, `test_back_undoes_no_operators_sign_out`,
`test_reasons_of_another_epoch_are_not_drawn_and_no_older_set_follows_them` and `test_a_list_that_hides_the_shorter_list_says_so`.

**Cost.** After any new epoch, even a muting, reasons take a new question. After a reload only the answer's id is known, so the notice is
the doubtful one.
