# Hubs waited for each other after three quick changes of epoch

**Found by** a tester of [the handover between epochs](overtaken-answers-were-asked-again.md), which had caused it.

**How it showed.** With slow plug-ins and a deadline of 20 s, an operator muted, lifted and muted while two hubs had questions out. Those were answered at 8.1 s, and nothing else until 22 s.

**Cause.** A hub told the others only of the newest epoch, so it could skip one. Each hub's answers in that epoch waited for the other's word, which waited for those answers.

**Fix.** A hub tells the oldest epoch in which it has a question out, whenever that rises. The tester's case now ends at 8.2 s.

**Test.** `test_p6_hubs_do_not_wait_for_each_other_after_several_quick_changes`.

**What is left.** The tester also saw, by reading, that an answer waits only for its own deadline. So if the new epoch's is shorter, an old answer can still be overtaken.
A longer wait would break the new deadline, and was not tried. `tests/known_issues/test_retries_across_epochs.py` shows it on the handover alone.
