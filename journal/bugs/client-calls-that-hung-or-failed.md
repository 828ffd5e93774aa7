# Client calls that hung, failed or went back

## A second loop stranded the first one's calls

**Found by** the tester of clients. An `AsyncClient` gave a new loop the lane of any loop that was not running just then. Calls of the
first loop that waited behind a probe were never woken: 3 and 6 of 9 still waited after 20 s. A lane now passes on only if its loop is
closed, or has stopped and every task that used the lane is done. A loop that is abandoned unclosed with such a task keeps its lane.
The test is the last of `tests/client/test_hosts.py`.

## Confirmations failed behind the load balancer

**Found by** the same tester. With `examples/haproxy.cfg` and one hub at a time killed or paused, 25 confirmations failed in 50 s,
and none that went direct. A client with one address has no other hub to try, and the balancer repeats no write. 21 had met a restarted
hub's `epoch_not_ready`, 3 a broken connection, and 1 a hub that lacked the answer's record.

The client and the page now wait out `epoch_not_ready` for 10 s under one ballot, the client gets past one broken connection, and
the balancer retries ballots. None failed in a run of 60 s, whose faults were drawn anew.
The balancer still repeats no confirmation, since the last hub's "nothing was changed" would hide that the first may have saved it.
The tests are in `tests/client/test_ballots.py`, `tests/page/test_confirming.py` and `tests/examples/test_load_balancer.py`.

The last kind was fixed later. When a hub says that it may lack the answer's record, a client with one address tries up to five times under the same
ballot, and the page asks again for 10 s. That is safe, since such a hub has changed nothing. Scripted refusals show it, in
`test_a_confirmation_outlasts_hubs_that_lack_the_answers_record` and `test_a_save_waits_for_hubs_that_are_not_ready`. The run under faults was not
repeated. The cost is that the refusal takes 10 s or more, and not 2 s, when no hub in reach has the record.

## `status()` went back an epoch

**Found by** the check of the promises. With one hub cut off, a client gave an answer of epoch 4 and then a status of epoch 1.
`status()` now asks again, at the next hub in turn, which costs 250 ms each time. A status does not itself raise `highest_epoch`.
The test is the last of `tests/client/test_failover.py`.
