# After a restore, lost orders came back, and their loss was forgotten

**Found by** the review that opened the round (answering-only hubs), and the operator's-tools tester (the other two).

**How it showed.**
- An answering-only hub ignored the revocations of the restore's step 2. It then linked, and its lost order let a revoked
  token in everywhere. One message from such a hub could also plant an admin token.
- Two or three new orders cleared the alert about lost ones, and a revoked token was answered.
- Restoring a second, later backup undid a revocation that was given after the first.

**Cause.** Replicas merged whatever any hub sent. A loss was known only in memory, as a mark heavier than the hub's own,
and new orders add weight. Versions began again from the backup's.

**Fix.** A replica that finds a loss saves it at once as an order in a new era. Its mark fences every hub, linked or not,
and only a calibration ends it. A hub's first ballot waits up to 1.5 s for the members' marks. Ballots are at least the
Unix time in microseconds. Replicas take no order from an answering-only hub, and of its confirmations only draws and
erasures. That hub gives up each order that every replica turns out to lack. A revocation withdraws both kinds of token.

**Tests.** `test_no_new_order_or_restart_hides_a_loss` and the next in `tests/epoch/test_orders.py`, and three in
`test_answering_hubs.py`. The simulation's clock stands still, so that no other promise can lean on it. One test there
required an answering-only hub to pass orders on, and was replaced by one that forbids it.

**Ideas that were dropped.** Having `restore` write a high ballot would hide the loss, by its weight. Giving up orders
that only a majority lack would drop an unsaved revocation whenever its replica is down.

**Cost.** An answering-only hub is sent all the orders on each new link, and no longer carries an unsaved order between
replicas that are cut off from each other. Once a loss is seen, a better backup does not clear it without a calibration.
