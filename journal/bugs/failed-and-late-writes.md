# A refused write, or a late copy of one, undid a later write

**Found by** the review that opened the round.

**How it showed.** A hub was cut off after its majority read and said `not_saved`. The next write to that key was
acknowledged elsewhere. When the hub came back, a removed issuer and a barred clinician were let in, and 21 of 85
corrected diagnoses went back. A paused hub that read an old request after it resumed did the same.

**Cause.** A version was one more than the key's version at that hub, so a failed write and the next shared a counter.
An unchanged value got no new version. And nothing told a late copy from a new request.

**Fix.** `hub/consensus/ballots.py`. A write's version is a ballot that was first saved on a majority. The reservation is
an ordinary entry of the map, so hubs of 0.3.0 copy and count it, and no message or file format changed. An order that
must act at once takes the version just above the known one, which is below every later ballot. The client and the page
reserve the ballot themselves and send it with each copy. A muting saves its ballot as an order before it writes its
epoch. A write with no ballot is dropped if its caller has hung up.

**Tests.** `test_a_failed_order_undoes_no_later_one` and its neighbours in `tests/epoch/test_orders.py`,
`tests/hub/test_confirmation_store.py`, `tests/client/test_ballots.py` and `tests/faults/test_confirmations.py`. The
simulation now fails writes on purpose, and checks each saved order against every earlier one. The review's scripts give
0 of 3 and 0 of 150. The first now cuts its hub off during the reservation, so the tests cut at the write itself.

**Ideas that were dropped.** Storing a request's id stops a copy only if another copy succeeded. Times from callers'
clocks would let a slow clock's correction lose. Taking a new ballot when a write is overtaken is the bug again.

**What failed.** The first check that the simulation needs the reservation passed without it: its stand-in yielded to the
loop, and so the ballot was sent after all. Mutings became orders, so a test of lost epochs that made them by muting
now saw lost orders too. It calibrates instead.

**Cost.** One more save on a majority for each write, and one more call from the client. Of two writes to one key at
once, one may get 409. A backup's count of orders includes the ballot's entry. The guarantee needs every replica upgraded.
A caller that sends no ballot, through a proxy that hides its hanging up, can still have a late copy act.

## Writes with no ballot

**Found by** checking that last sentence. It holds: a lift that waited at a cut-off hub ended a bar that had been acknowledged since.
And our own `examples/haproxy.cfg` was such a proxy, since HAProxy keeps a request's connection to the server after the caller closes.

**Fix.** The example sets `option abortonclose`. In the backend alone it did nothing with HAProxy 2.6.12, so it is in `defaults`.
The test is `test_it_tells_the_hub_that_a_writes_caller_has_hung_up` in `tests/examples/test_load_balancer.py`.

**Still open** for other proxies and broken networks, in `tests/known_issues/test_orders_at_once.py`. A late request with no ballot has the
same bytes as a new one. Two remedies were considered and not built. Refusing all such writes breaks earlier clients, and orders that must act
with no majority. Refusing one whose key changed while it waited also refuses sound writes at a hub that is catching up, and misses a paused hub.
The client library sends no ballot only with an order that takes trust away, after 1 s, or to hubs of an earlier release.
