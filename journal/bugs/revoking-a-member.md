# `member revoke` missed a renewed certificate, and left the node a spare place

**Found by** the operator's-tools tester.

**How it showed.** With the operator's folder put back from a backup, the command exited with 0 while the node stayed
linked under a renewed certificate. And after any revocation, answers claimed 2 liars tolerated where a quarantine gave 1.

**Cause.** A revocation named a serial number and nothing else. So it missed another certificate for the same key, and
the hubs could not tell a revoked member from one that was merely down.

**Fix.** The command also revokes each key, by the start of its hash, and names the member. Until `member add` takes it
back, such a member counts as quarantined whenever it has no link with a good certificate. If the node is still linked
afterwards, under a key that the folder never saw, the command fails and says to quarantine it.

**Tests.** The first two in `tests/end_to_end/test_restoring.py`.

**Cost.** One more order for each key, and a new kind of order, `revoked-member`. Older hubs store both and act on
neither, so the serial numbers are still sent.
