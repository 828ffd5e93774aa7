# After a cut, a replica believed that it had caught up

**Found by** two testers of stored data.

**How it showed.** Just after a cut healed, a backup gave no warning and lacked 13,249 of 29,271 summaries. Confirmations of real
answers got 404, and `GET /v1/audit` lacked up to 500 of the last 500 answers with no `unread_hubs`.

**Cause.** All three asked whether the replica had *recovered*, which is set once in a run. A backup read a majority only for the
orders. Reading showed two more ways: a hub that had linked but not yet said that it keeps a record was neither away nor ahead, and
answering-only hubs were never counted as ahead.

**Fix.** `hub/audit/catching_up.py` works out the lag for epochs, orders, confirmations and summaries, from the present links. A
backup, a list and a 404 also start a round. Each other hub packs what waits and echoes the round with its counts, and the asker
waits until it has those. A backup also warns if two hubs that could hold both copies of a summary are away.

**What lost.** Resetting the latch with each link. A pause or a cut of under 4 s keeps its link, and a slow line lags on an old one.
`voting` still means recovered: such a replica does vote, and the alerts now say that it is catching up.

**Tests.** `tests/hub/test_audit_catching_up.py`, `test_just_after_a_cut_a_list_and_a_backup_are_whole_or_say_that_they_may_not_be`
and `test_a_replica_that_was_cut_off_knows_that_it_lacks_confirmations`.

**Cost.** A backup waits 1 s longer, and up to 10 s for the copying. A page of the list takes a round trip, beside the one for its
diagnoses. Neither was timed. A hub of 0.5.0 echoes nothing, so during an upgrade its last report stands in.
