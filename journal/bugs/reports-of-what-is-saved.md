# Hubs and commands misreported what was saved

**Found by** the review that opened the round, and the last by the operator's-tools tester.

| How it showed | Cause | Fix |
|---|---|---|
| `audit` listed erased and outdated diagnoses | The client kept whichever hub's copy came last | A hub reads a majority first, or marks its page. Current pages win, and the command warns of the rest. |
| Confirming a cut-off hub's answer got 404 | A hub gave up after 2 s, whoever was away | 404 needs an echo from the hub that answered, or from all. Otherwise it is 503. |
| `token revoke` said "nothing was changed" after revoking | The client tried twice and kept the last refusal, and the hub took a revoked name for an unknown one | A refusal that may have acted outranks the others, for every write. A hub knows revoked names. |
| `status` said `voting` on a failing disk, and commands stopped there | It ignored the orders' disk, and four calls had no failover | It counts that disk, and all orders share one path. |
| Two revocations at once left no admin token | Each checked only its own hub's map | Each saves word that it is leaving, and then reads a majority. |

**Tests.** `tests/faults/test_confirmations.py`, `tests/client/test_ballots.py`, and
`test_two_revocations_at_once_leave_an_admin_token` in `tests/epoch/test_orders.py`.

The tester's script for the last still exits with 1: it takes two refusals for one, and so overlooks a third admin token.

**Cost.** Each page of `audit` takes a round between hubs. While a hub is down, a wrong id that names it gets 503. Revoking
a lasting admin token waits up to 1.5 s before it acts. With no majority it must act unchecked, so two such revocations
on hubs that are cut off from each other can still end both tokens.

**That stays open**, and `tests/known_issues/test_orders_at_once.py` shows it. No fix is possible while a revocation acts with no majority:
a cut-off hub can't tell whether the other token is being revoked elsewhere. Any rule that always spares one token, such as the first by name,
leaves that token working at a cut-off hub when it is the stolen one. Losing both is the lesser harm, since an entry in `hub.toml` mends it.
