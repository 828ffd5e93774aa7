# A caller that shares an address with a flood can be turned away

**Found by** the author of the HTTP server, and still open. A hub that has no time for new connections turns them away unread,
so it knows only their addresses.

**Tried.** A second reader proposed `http-reuse always` for `examples/haproxy.cfg`. I wrote its test first, and that passed
without it: 60 callers' new connections made at most 20 at the hubs, against 60 with `http-reuse never`. So the recipe
already reuses connections, on which a hub shares its time by token. The setting was left out, and the test stays.

**Left.** Callers behind one NAT, or behind a balancer that opens a connection for each request. Reading each connection's
token first would cost the handshake that turning it away saves.

**Tests.** `test_callers_new_connections_are_not_new_ones_at_the_hubs` in `tests/examples/test_load_balancer.py`, and
`tests/known_issues/test_crowded_door.py`.
