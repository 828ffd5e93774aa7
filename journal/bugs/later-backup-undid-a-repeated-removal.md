# A later backup undid a revocation or an erasure that the operator had repeated

**Found by** a tester of the operator's tools.

**How it showed.** Monday's backup was restored. Repeating Tuesday's revocations and erasure gave `not_found`. Tuesday's
backup was restored later, and a revoked admin token and an erased question came back.

**Cause.** A removal that found nothing left a claim, which stopped late writes but not a merge. Issuing a token
withdrew only the kinds that the hub knew. An erasure of an unknown answer left nothing.

**Fix.** A claim now hides any earlier value of its key, for tokens, members and issuers. Issuing withdraws every kind.
An admin's erasure of an unknown id is saved before it is refused, and the client tries its admin token for that. The
commands still say `not_found`, so that a mistyped name is noticed.

**Tests.** One in `tests/epoch/test_lost_orders.py`, and one in `tests/end_to_end/test_changed_surroundings.py`.

**Cost.** Two more small entries for each token. Unmeasured. The order rests on the hubs' clocks, as all does after a
loss of every disk.
