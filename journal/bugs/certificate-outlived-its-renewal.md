# A node's earlier certificate worked for 120 days after a renewal

**Found by** the tester of invitations.

**How it showed.** A copy of a node's folder from before its renewal still linked.

**Cause.** Ending it at the renewal would lock out a node that crashed before it had stored the new one, so nothing did.

**Fix.** It ends when a replica first sees the new key on a link, which proves that the node has it. It can still apply
for the same renewal again, and the operator can still sign that key by hand. Renewals that 0.5.0 signed are not covered.

**Test.** `test_a_certificate_ends_once_its_renewal_is_in_use`.

**Cost.** A node that loses both copies of its renewal is turned away at once, where it had up to 120 days.
