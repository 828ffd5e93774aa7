# A node's earlier certificate worked for 120 days after a renewal

**Found by** the tester of invitations.

**How it showed.** A copy of a node's folder from before its renewal still linked.

**Cause.** Ending it at the renewal would lock out a node that crashed before it had stored the new one, so nothing did.

**Fix.** It ends when a replica first sees the new key on a link, which proves that the node has it. It can still apply
for the same renewal again, and the operator can still sign that key by hand.

**Test.** `test_a_certificate_ends_once_its_renewal_is_in_use`.

**Cost.** A node that loses both copies of its renewal is turned away at once, where it had up to 120 days.

**A fault in that fix.** A tester of the operator's tools restored a backup from before the renewal, and the earlier key took the seat.
A replica had needed its own note of the renewal. The certificate is now enough: it ends every other key of that name with the same start and an
earlier end. That note is gone, and renewals that 0.5.0 signed are covered too. The test is
`test_a_renewal_that_the_hubs_have_lost_still_ends_the_earlier_key`, and the tester's script passes. It costs one small order for each invited node.
If a thief renews the earlier key at restored hubs before the hospital links, the hospital is turned away, and must be invited again.

A tester of that fix found two faults in it. The new order hid a lost file of orders from `hub backup`, which then overwrote a good backup.
And after a hub's restart, the ended key could renew itself. Both checks now read that order. The tests are the one above, and the last in
`tests/hub/test_endings.py`.
