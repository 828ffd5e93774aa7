# What revoking and erasing still don't reach

**Found by** earlier testers and readers. Each was looked at again. Only the first was fixed here, and no code was
written for the others.

**Two invitations from one second** were not told apart. A folder now starts each a second after its last. The test is
the last in `tests/provision/test_changing_hubs.py`. It costs nothing.

**Before the first epoch, a rollback revives a used invitation whose node never dialled.** Its use was then on the hubs'
disks alone. Without it, the second applicant sends just what the first did, to hubs in the same state, so they must
accept both or neither.

[Restores](restore-revived-tokens-and-diagnoses.md) and [renewals](certificate-outlived-its-renewal.md) were fixed later.

**With every replica down, no token can be revoked at an answering-only hub.** It could refuse the token by itself, but
every other such hub would go on taking it, and replicas must not take orders from a hub that has no vote: a hacked one
could end every admin token. So that would only hide the fault. Stopping that hub ends it.
`tests/known_issues/test_every_replica_down.py` shows it.

**A disabled clinician's token works until it expires.** It is the same signed text before and after, so a hub can't
tell without asking the provider for each token. That takes credentials at each hospital's provider.

**A replica can't be revoked.** Its key is in every node's settings, and the majorities are fixed. Its kit also holds
the hubs' secret, so revoking the certificate alone would protect little: its signing key makes activations and nodes'
certificates, and the secret seals marks. A remedy must give every hospital new keys to trust, by a way that the thief can't
use, and that is what founding a new consortium does.

**An erasure misses backups, exports, removed hubs and a disk's own old copies.** No running program can reach those.
Nodes that keep questions' text could be told, but that is a hospital's own record.

## A second look at the used invitation

No code was changed. Let the hubs' disks be copied before an invitation is used. In one history a hospital joins, never starts its
node, and the copies are put back. In the other the hubs only restart. No other process has run, so the hubs, the operator's
folder and the invitation are the same bytes in both. Whoever then shows the invitation is a thief in the first, and the hospital in the
second. The only other trace is in the first hospital's kit, which no hub can reach.

Hubs could refuse both, by ending every invitation when they all restart. Or the operator could approve each key, which is what
signing a hospital's request already does.
