# The page saved a diagnosis for the wrong patient

**Found by** the review that opened the round.

**How it showed.** Confirm one answer, type another question over it, and ask. The old form stayed open under the new
set, and the second patient's diagnosis overwrote the first's. A save that failed after "Next patient" was not reported.

**Cause.** Only "Next patient" reset the form. A save's outcome was shown only if the form still held its id.

**Fix.** Every question empties and closes the form. A save that fails once the form has moved on gets a notice at the
top of the page, which can bring its text back. Signing out drops that text, and keeps the id.

**Tests.** `test_a_form_never_stays_open_under_another_patients_set` and
`test_a_save_that_fails_after_the_next_patient_is_reported_and_can_be_repeated` in `tests/page/test_confirming.py`.

**Cost.** A half-typed confirmation is dropped when a new question is asked.
