# A restore revived revoked tokens and erased diagnoses

**Found by** the testers of 0.5.0, whose manual had it as a caveat.

**How it showed.** After every replica was restored from a backup, a token that had been revoked since worked again, and
an erased diagnosis was back, until the operator repeated each order.

**Cause.** Nodes kept only a mark of the orders, which shows a loss but not what was lost.

**Fix.** The nodes' sealed pages of removed cases now carry keyed hashes of both. A revocation's is in its own ledger entry.
An erasure's follows within 6 s, since each change sends every node a page, and callers can erase at will. Nodes needed no
change. A hub of 0.5.0 takes these for cases that it doesn't have, and may start a running calibration again.

**A fault in that fix.** A tester of the fixes gave such a token's name to another, which could then read its diagnoses.
Repeating the revocation had found no token, and so left no word that the name was used. Now it does, as does issuing.

**What has no fix.** Until a node links, the restored hub's disk is all that there is. To trust no token until then would
lock the operator out whenever the nodes are lost too. `tests/known_issues/test_restored_tokens.py` shows that.

**Not built.** Hashes for revoked keys, bars and issuers. Those let only questions through, which hubs refuse while nodes
show a loss.

**Tests.** `tests/end_to_end/test_restored_endings.py` and `tests/hub/test_endings.py`.

**Cost.** Two small orders for each, and a page of up to 32 KiB to each node. An erasure now raises the orders' mark, so a
hub that is cut off from the replicas stops answering, as after any order. Unmeasured. A restore can leave no admin
token, if all of the backup's were revoked since.

## What a hub of 0.5.0 had revoked or erased

**Found by** a reader of the manual, where it stood as a limit. An ending was written only by the request that revoked or
erased. So there was none for what an older hub had taken, or for an erasure whose hub stopped within 6 s.

**Fix.** Every replica now works them out from its maps. 0.5.0 kept each revoked token's hash, for its log, and the ending
takes that entry's version, so all replicas write the same. An erasure waits one round, for its own hub to go first.

**Tests.** The second in `tests/hub/test_endings.py`.

**Cost.** The map doesn't say whether an erased answer had a diagnosis, so those with none now take one of the 10,000 places too.
A replica hashes each confirmation's id once as it starts. Unmeasured.

## A second look at the time before a node links

Take two histories with the same backup. In one, an admin token was revoked afterwards, and the nodes are cut off. In the other,
nothing was revoked, and the nodes are lost too, or dial addresses that are gone. The restored hubs have the same disks and hear
the same. In the second they must take that token, since `status`, `hub move` and invitations need it. So they take it in the first.

That assumes that the backup's tokens are all that the operator has. `hub restore` could instead print a new admin token, and have
hubs trust no other until nodes are heard. It would not cover disks that are rolled back by other means, and every script that
follows the restore of 0.5.0 would have to change. It was not built.
