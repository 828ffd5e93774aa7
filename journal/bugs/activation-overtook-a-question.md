# A new epoch overtook a question, and sound nodes declined it

**Found by** a full run of the tests. In `test_p4_every_node_rolls_over_to_a_new_snapshot_under_load[40-1]`, 2 of 3,514 answers each lacked two sound nodes.
Their sets were valid, but could be larger. With the budget in use, they would have been refused.

**Cause.** It came with [an earlier fix](liars-chose-an-epoch.md). A hub proves each question once it has the next epoch's table, and nodes score those whatever they have pinned.
But the last hub to build its table also sets off the activation. Here that came 40 ms later. By the nodes' logs and records, two questions from that hub reached them just as
they pinned the new epoch. They were not proven, so they must have been let in before the table was ready.

**Fix.** A hub begins to prove questions, waits for its unproven ones to settle, and only then counts its table as ready. It waits 250 ms at most, so liars can't hold an epoch back.
A question that takes longer than that to reach a node can still be declined.

**That was not enough,** as a tester of the fix showed. A hub proved questions only once it knew the epoch to be *saved*, and an answering-only hub learns that with the
activation. With the budget in use and nodes paused for 100 ms, 14 questions were refused in 13 epochs. A hub now also proves them for 30 s from when it has built any later table.
That is bounded, since a record that is never saved would otherwise cost a probe for each question for ever. The tester's script then had none refused in 38 epochs, over two runs.
`test_it_proves_questions_once_it_has_the_next_table_but_not_for_ever` failed before.

**Tests.** `test_no_activation_overtakes_a_question_that_was_asked_before_the_last_table` in `tests/epoch/test_replication.py` fails without the wait.
`tests/hub/test_ending_epochs.py` checks which questions are awaited. The race is rare on real processes, so a pass of the first test there shows little.

**Cost.** Under load, an epoch begins up to 250 ms later. Questions wait for a probe from when their hub has the table, which is a little sooner than before.
