# A node of 0.5.0 got a question refused at a change of epoch

**Found by** a tester of the fix in [liars-chose-an-epoch.md](liars-chose-an-epoch.md).

**How it showed.** With nodes of 0.5.0, of which 2 of 7 were down, a change of epoch sometimes gave a final 409.

**Cause.** Such a node ignores a hub's proof, and declines a question once it has pinned the next epoch. The hub can't tell that from a liar's choice, so it may not ask in the new epoch.

**Fix.** It asks that node once more, as a replay of the old epoch, which nodes score whatever they have pinned. It does so only for a question whose epoch it proved current
beforehand. The epoch and the deadline stay, so a liar gains nothing, and no node's word for its version is needed.

**Test.** `test_a_change_of_epoch_refuses_nothing_beside_a_node_of_the_last_release`. The known issue's version had no proof, and declined as `failed`, which is just what
the test of liars must see refused. Its node now acts as 0.5.0 does.

With real nodes of 0.5.0 and 100 changes of epoch, 3 of 44,444 questions were refused before, and none of 40,830 after. That is one run each, and too few refusals to prove much alone.

**Weighed.** Holding questions back until the change would stop answers for as long as the slowest hub builds its table.

**What is left.** If the new epoch names a new snapshot of that very node, it drops the old one at once, and can't score the replay either. `tests/known_issues/test_retries_across_epochs.py` has that.

**Cost.** That node's record shows the question as declined, and then as a replay.
