# Refused changes of hubs took effect later, and a move could strand a replica

**Found by** the review that opened the round.

**How it showed.** After a refused `hub move` and `hub remove`, the next `hub add` carried out both. A mistyped IPv6 host
was stored, and broke `renew`. After a move, a replica with an empty disk never voted, and a restore hung. A move
overrode sites' own addresses for hubs that had not moved. `--caller` changed a profile's mode and replaced a link. A
failed `consortium init` blocked the retry, and `cluster restart` after `hub remove` ended in `KeyError`.

**Causes.** The authority wrote its folder first and told the replicas second. Only the lower name of two replicas
dialled, and what it knew of moves was on the disk that it had lost. A move signed every hub's address.

**Fix.** Each change is checked, told to the replicas, and only then written. The statement's number is spent even if
it is refused, since a hub may have taken it. The higher name dials too, after 3 s without a link, and hangs up before
its hello if the other has dialled in meanwhile. A statement names only hubs that moved or only answer. A profile is
rewritten through its link, with its owner and mode. A failed founding removes what it made.

**Tests.** `tests/provision/test_changing_hubs.py`,
`test_a_replica_that_has_lost_word_of_a_move_is_dialled_by_the_others` and `test_a_process_restarts_after_a_hub_is_removed`.

**What is left to the operator.** If every disk is lost and two replicas moved after the backup, neither knows where
the other is. The restore's first step now copies the authority's `addresses.json`. A statement that an earlier release
signed still names every hub.

**Cost.** One new file in the authority's folder, `last-signed`. The protocol is the same.

**Also here.** `hub remove` under load lost 3 and 6 draws, because the replicas took only summaries from a removed hub in
its last 2 s. They now take its draws too. `tests/hub/test_peers.py` checks that; the loss under load was not measured again.

**Two changes at once.** The tester of restores ran `hub remove` and `hub add` together. In 2 of 6 tries both exited 0 and
one was undone, since each signed the whole list as it had read it at its start. A change now locks `authority/` and reads
the list again, and a second is refused. In 8 tries after that none was undone, and 5 had one command fail. The tests are in
`tests/provision/test_changing_hubs.py`.

## Two copies of the folder

**Found by** checking this entry's caveat. [The check for an older folder](older-folder-undoes-a-hubs-removal.md) runs before a command signs,
so a change from another copy that was saved after the check was undone, and both commands succeeded. Two copies could also sign one number in
one second. The loser's next try would then take the winner's statement for its own.

**Fix.** The request says which number it replaces, and a replica that is past that refuses it with 409. Numbers count microseconds. The test is
`test_a_change_from_one_copy_of_the_folder_does_not_undo_one_that_overtook_it`.

**Cost.** `PUT /v1/addresses` takes an optional `replaces`, which is neither signed nor stored. A hub of an earlier release ignores it.

**Still open** if each of two replicas writes its change before it hears of the other's, in `tests/known_issues/test_orders_at_once.py`. Orders have no
compare-and-set: a replica takes a write even after it has seen a higher ballot reserved. Changing that was too risky so close to a release.
