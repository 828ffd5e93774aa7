# A hub that was cut off spoke for the consortium

**Found by** a tester of the clients. With one hub cut off from hubs and nodes, but not from callers:

- It served a revoked token on `/v1/checks`, `/v1/shown-cases`, `/v1/stops` and the catalogue, with no end.
- It refused 10 of 24 questions with a new synonym as `invalid_request`, and 8 of 24 to a new service as `not_found`. No caller tries another hub after those.
- `evaluate` took its old epoch, compared the file with the wrong calibration, and said "holds" on the new one's own cases.

**Cause.** Only the roles `read` and `admin` made a hub show that it was current. For `ask` it relied on the nodes' replies, but those
routes and refusals ask no node.

**Fix.** `hub/http/routes.py` has every route confirm first, by a majority of replicas or by the nodes, so a new route is gated unless it is
listed. Questions are listed: an answer is proven by its replies as before, and only a final refusal waits for the confirmation. It becomes a 503 if that
fails, or if it brings a newer epoch. The status, the metrics and the API's description are listed too, since they are a hub's own view. The client's
`summary` asks for `status?current=true`, which is gated, and so mends `calibrate` and `bench` too. `evaluate` now compares each answer with the cases of
the epoch that gave it.

**Considered and dropped.** A lease, by which a hub is current while it has heard from others lately, costs no round, but serves a revoked token
for the lease's length, and the promise uses no clock. Gating the status for `ask` tokens would blind an operator's `status` command, which sends
that token. Basing `summary` on `/v1/services` needs no new parameter, but fails whenever no epoch is served, which is just when one calibrates.

A caller's confirmation differs from an operator's in two ways, so that a flood of them is harmless. Those that overlap share a probe of the nodes, so there are
at most 20 a second. And they never make a replica form a view, which could take the writes away from the majority.

**What is left.** A cut-off hub still shows its status and metrics to a token that was revoked meanwhile. A `not_proven` that the gate then turns
into a 503 stays on the audit record, as does any reply that its caller never got.

**Cost.** One round trip between hubs for each such request or refusal, or 50 ms and one to the nodes at a lone hub. A cut-off hub takes 1.6 s to say 503. A
confirmation makes as many rounds as before, and its revision one more. An answered question reads one more number. None of this was timed.

**Tests.** `tests/simulation/test_cut_off_hub.py`, which tries every route of the API's description, and a lone hub.
