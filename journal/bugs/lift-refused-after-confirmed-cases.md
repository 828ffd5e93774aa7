# `mute --lift` was refused for good after confirmed cases

**Found by** a tester of the core's answers.

**How it showed.** Most cases were confirmed ones, and a muted hospital had changed its scorer. The lift said that it was down at calibration, however often the operator calibrated.

**Cause.** Such a node counts as silent on the confirmed cases that it may have indexed, and the check took that for being down.

**Fix.** A node that answered half of the cases from files was not down. With no such cases hubs can't tell, and the refusal now says to add some.

**Test.** `test_a_node_that_counts_as_silent_on_the_confirmed_cases_can_be_lifted`.

**Cost.** None. The node then counts as it would had it never been muted.
