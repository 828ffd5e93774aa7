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

## The second fix: receipts

That left two cases open, and a false alarm: disks rolled back without `hub restore`; an answering-only hub that alone knew
of the loss and was cut off until after a new order; and a harmless restore, after which an early order stopped every hub.

**Cause.** Marks could only be compared. A higher mark was taken to include a lower one, which is false after a loss.

**Fix.** Each order leaves a receipt, and a mark names its last receipt and counts them, so inclusion is checked. A hub greets a
node with no mark, and so sees the node's own before it can replace it. Whoever finds a receipt missing announces an alarm. The
suspicion after a restore, its wait of 1.5 s and `is_restored` are gone. No node had to change.

Since an early fix a muting had a ballot, so its loss stopped the hubs until an operator calibrated, where a timer's
calibration had been enough at the last release. The test of that had been changed to lose calibrations instead. It is back as it
was. Mutings leave no receipt, and a loss with no receipt in it is ended by any calibration.

**Tests.** `tests/epoch/test_lost_orders.py`, whose first three were the known issues.

**Ideas that were dropped.** Adding the receipts to the end of the old mark would put it above an older hub's mark for the same
map, and that hub would declare a loss. A history of marks on each disk would miss those that a hub announced just before it died.

**Cost.** One more small key for each order, and one more announcement on each node's link, before the hub vouches. A mark grows
from 40 to 72 bytes. If no node or answering-only hub remembers the lost mark, nothing can tell of the loss.

## A revoked token was logged as a stranger's

A revocation erased the token's hash, so a restarted hub could not name it. The same write now keeps the hash under
`revoked-token/`. The test is `test_a_revoked_token_is_logged_by_name_after_a_restart` in `tests/epoch/test_operations.py`.

## An early muting hid lost epochs and mutings

**Found by** the tester of the fixes to orders. The second fix brought it in.

**How it showed.** After a restore, one `mute` was given while the nodes were paused. Questions then got 200 from the backup's
calibration, with no alert. An acknowledged muting was gone, and the next calibration sent a removed case to the hospitals.

**Cause.** A muting left no receipt, so any later ballot hid its loss. The new muting copied the backup's calibration into an epoch
above the lost ones. A removal was compared with that epoch's number, so its case seemed to have been added again on purpose.

**Fix.** Mutings leave slight receipts, which a mark counts apart, so that any calibration still ends such a loss. After a restore, no
epoch carries a calibration over until 2A + 1 members have shown their epoch. A removal is compared with the first epoch that had
the calibration.

**Tests.** `test_no_early_write_hides_a_lost_muting` and the next in `tests/epoch/test_lost_orders.py`, and
`test_a_muting_before_the_only_witness_returns_lets_no_removed_case_back` in `tests/end_to_end/test_restoring.py`.

**Not fixed.** If all but one node restart, and another profile calibrates before that one returns, a removed case stays. The hubs can't
tell it from one that was given again on purpose. No fix was tried. The test is in `tests/known_issues/test_restores.py`.

**Cost.** One more small key for each `mute` or `unmute`, and marks of up to 96 bytes. After a restore, a muting is refused while
fewer than 2A + 1 members are linked. A quarantine or a calibration is not.
