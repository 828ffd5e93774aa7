# Replays passed two kinds of changed node

**Found by** a tester of the core, on plug-ins of their own.

**A standby skipped its replays.** A host hung, a changed standby began to repeat the 1,200 cases, and the first host woke and finished them. The list of cases left was
the member's, and any link worked on it. Now a link of another process drops that list, and a round whose link was replaced meanwhile counts for nobody.
`test_p1_an_old_process_that_wakes_repeats_no_case_for_its_standby` shows it. The standby begins again when it returns.

**A noisy node lost answers unseen.** With 1,000 conditions a reply is full, and an answer that it leaves out was taken to be at its last level. That fall was under the
limit for a loss. Now an answer that is left out is doubted once even that fall is three times the noise. Taking it for a whole loss would flag answers that merely tie for the last place.
`test_p1_an_answer_that_leaves_a_full_reply_is_lost_unless_it_nearly_tied` shows both.

**Not fixed: a third.** A new process is excused a case that it fails three times, and may have changed on just those. Never excusing one would keep a node out for a single
poison case, which another test forbids. `tests/known_issues/test_unseen_changes.py` shows it.
