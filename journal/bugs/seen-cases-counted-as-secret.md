# A guide counted cases as secret that nodes had seen

**Found by** the guide's second reader. Liars who know the cases took a guide's coverage to between 82 and 88%.

**Cause.** Hubs knew a case as shown only by a hash of its words, and only from calibrations, trials and evaluations. Real questions are the advised source of cases, and every node has seen those.

**Fix.**

- With the guide on, an operator's calibration looks for each case in the audit record, in a child process of its own: `hub/guide/asked_live.py`.
  A tester found that a question with a final line break was missed, since files are read without one. The usual spaces at either end are now tried.
- New cases are compared with the stored ones: `hub/guide/retold.py`. One that is liker to a stored case than 99% of those are to each other counts as shown, if at least 5% of the new ones are so.
  A fixed likeness was not used, since a form's cases can all read alike.

**What is left.** Hubs keep only a hash of a question, or of a case that is no longer stored, so they can't know it in other words. Keeping more would undo the promise that the record holds no question.
No comparison of words finds a patient who is told in wholly other ones. `tests/known_issues/test_low_coverage.py` has the first.

**Cost.** A file of questions that were really asked gives no secret cases, so it can teach a guide but not set its bar. The search reads every summary. Its time was not measured, and nightly calibrations skip it.

**Tests.** `tests/hub/guide/test_retold.py` and `tests/end_to_end/test_guide.py`.

## A second attempt

Hubs do have the words of a replaced file, until its calibration is pruned. With the guide on, an operator's calibration now compares new and stored cases with those too.
The last test in `tests/end_to_end/test_guide.py` failed without that. It reads every kept calibration, which was not timed.
[What is left](../second-attempts.md#cases-seen-in-other-words) is pruned files, trials, evaluations and live questions.
