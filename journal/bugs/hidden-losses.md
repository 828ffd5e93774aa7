# Two ways in which a loss of orders still went untold

**Found by** the tester of the fixes to writes. The second came in with [the fix before](lost-orders.md).

**How it showed.** In both, a token was revoked after the backup, every disk was lost, and the backup was restored.
- One order, given while the nodes were paused, hid the loss. The token got 200 at all three replicas, with no alert.
- With the nodes down, an answering-only hub gave up the revocation and told nobody. It then refused every token for good.
- Besides, such a hub kept an unsaved quarantine whose replica had lost its disk, and no lift could end it.

**Cause.** A hub waited 1.5 s for the members' marks and then went on, and one new order outweighs any lost one. The
answering-only hub lowered its mark as it gave up orders, so no node was told of the lost one. And it looked for lost
orders only among those that it held when each link opened.

**Fix.** After a restore and until the next epoch, a hub that has not heard all but the budget of the members saves a
suspected loss before its first ballot. A calibration ends that, as it does a proven one. The restore is known by the
promise that it leaves, so no format changed. An answering-only hub keeps its orders and its mark until a replica's mark
is as high, and compares every order that it gets.

**Tests.** `test_an_order_given_before_the_nodes_are_back_hides_no_loss` in `tests/epoch/test_orders.py`, and the next,
against false alarms. In `test_answering_hubs.py`, `test_it_gives_up_an_unsaved_order_while_its_other_links_last` and the next.

**Ideas that were dropped.** Refusing ballots until the members are heard would leave a consortium that has lost too many
nodes unable to remove them. Sending the mark straight to the replicas is unsafe while some are of the last release.

**Cost.** An early order after a restore makes the calibration compulsory, even if nothing was lost. An answering-only hub
keeps one more map of the orders for each replica.

**Still open.** `tests/known_issues/test_orders.py`: disks that are rolled back without `hub restore`, and an answering-only
hub that alone knows of the loss and is cut off until after the first new order.
