# What revoking and erasing still don't reach

**Found by** earlier testers and readers. Each was looked at again. Only the first was fixed, and no code was written
for the others.

**Two invitations from one second** were not told apart. A folder now starts each a second after its last. The test is
the last in `tests/provision/test_changing_hubs.py`. It costs nothing. A renewal still leaves the earlier certificate
valid, since ending it would lock out a node that crashed before it had stored the new one. Before the first epoch, no
node can witness that an invitation was used.

**After every replica is restored, later revocations are lost** until the operator repeats them. Hubs refuse questions
if nodes show the loss, but a revoked admin token works meanwhile: `tests/known_issues/test_restored_tokens.py`. Nodes
could keep sealed hashes of revoked tokens, as they do for removed cases. That would be sound only if a hub trusted no
token until it had heard the nodes, and a hub can't tell that its disk is old. So an outage of nodes would lock the
operator out after every restart. The weaker form, which acts once a node has linked, is still worth trying.

**A disabled clinician's token works until it expires.** It is the same signed text before and after, so a hub can't
tell without asking the provider for each token. That takes credentials at each hospital's provider.

**A replica can't be revoked.** Its key is in every node's settings, and the majorities are fixed. Its kit also holds
the hubs' secret, so revoking the certificate alone would protect little.

**An erasure misses backups, exports, removed hubs and a disk's own old copies.** No running program can reach those.
Nodes that keep questions' text could be told, but that is a hospital's own record.
