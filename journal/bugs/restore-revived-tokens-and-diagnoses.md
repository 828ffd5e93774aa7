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
