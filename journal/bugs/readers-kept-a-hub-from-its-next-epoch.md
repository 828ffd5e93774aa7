# A reader's requests kept a hub from its next epoch

**Found by** two testers, one of the audit record and one of large inputs.

**How it showed.** After 45 abandoned requests to explain old answers, a hub built 40 to 50 tables, and refused every question as `epoch_not_ready`
meanwhile. With 400 waiting it reached 7 GB. One call to `/v1/checks` on 50,000 cases cost another service 32 s of refusals.

**Cause.** All slow work shared one child and one first-come lock. Each explanation loaded its calibration before it queued, and went on after its
caller had left.

**Fix.** Readers' work has a child of its own, at niceness 10, which ends with each piece. If the next epoch's table finds the main child at other
work, such as a step of a calibration, it gets a child too. `hub/http/inquiries.py` lets explanations and lists of cases load one at a time, groups
those of one epoch, keeps 64 for a token, and cancels one whose caller has left. Afterwards each hub of the first script built 6 tables and refused
nothing, and the longest gap in the second was 0.1 s.

Cancelling the reader's work and starting it again, as for a trial, was the other option. It was not built: it kills the child that holds the
calibration, and frequent epochs would starve a count that takes 47 s.

The count for `/v1/checks` still outlasts its caller, on purpose, since it can take longer than any caller waits. A service has only one, and the
next calibration's replaces it.

**Tests.** `test_the_next_epochs_table_waits_for_no_other_work` in `tests/hub/test_tables.py`, and `tests/hub/test_inquiries.py`.

**Cost.** Each old table, count or list of cases starts a process. While two or three children work at once, each holds a calibration. Explanations
no longer run side by side. None of this was measured.
