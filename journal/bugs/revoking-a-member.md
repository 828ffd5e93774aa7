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

**A key that the folder never saw still worked if its node was offline**, since only a live link made the command fail. This was a
lead from reading. The command now also revokes every certificate of that name that was valid before now, by the operator's
clock, which is the one that dates certificates. The first test shows it. It costs one more order, `revoked-before`. If that clock
is fast at the revocation and is then put right, a new key is refused until it is signed after that time.

**Dismissed.** `renew` from an old copy of the folder does sign a revoked key again, but hubs turn away the key itself. That
does not cover revocations of the last release, which named only serial numbers, until `member revoke --again` gives them anew.
A certificate that expires on a live link closes it at the next heartbeat, which `tests/wire/test_channel.py` already shows.

## Revoked by its serial number alone

**Found by** the promise check (T2). The released API, library and command name no member, so such a node took a spare place. After a
hub's restart it could also go together with three stalled nodes, and get a whole vote: 65 answers in `open`.

**Fix.** A hub distrusts a node while the certificate of its latest link is revoked, or, if it has had none, once it dials with a revoked one.
I first meant to save `revoked-member` for it. But that lasts until `member add`, so revoking a renewed node's old certificate would have cost its spare place for good.
To a hub that has restarted, a revoked node that never dials is just a node that is down.

**Test.** `tests/hub/test_revoked_nodes.py`. **Cost.** `liars_tolerated` is one less meanwhile, as for a quarantine.
