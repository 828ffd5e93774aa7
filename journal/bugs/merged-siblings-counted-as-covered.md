# After a merge, earlier misses were confirmed as covered

**Found by** the fourth session's tester of clients and connectors: 32 of 43 sets that held only a sibling of the diagnosis.

**Cause.** The set and the diagnosis were compared in today's edition, where both are one condition.

**Fix.** If the answer's own edition has the name, they are compared there. The test is `test_f7_a_set_did_not_hold_a_sibling_that_has_since_been_merged`.

**Cost.** Such a confirmation loads the answer's epoch, once. If that is pruned, today's edition still decides.
