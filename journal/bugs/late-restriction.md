# A restriction that was held up undid a later lift

**Found by** the testing of 0.5.0, whose manual had it as a caveat.

**How it showed.** A quarantine or a revocation that got no revision within a second went without one. If it was then
held up, it took effect after a later lift, or ended a later token of that name.

**Cause.** A revision needed a majority, which a restriction can't wait for.

**Fix.** `?for=emergency` gives the hub's own revision, which covers all that it holds. The client names that. If the
hub had missed an earlier grant, it finds a conflict once it has a majority, and a client that is still there repeats
the order once.

**Test.** The first in `tests/end_to_end/test_late_restrictions.py`.

**Cost.** One more round trip for a restriction with no majority. A hub that is paused before that no longer gets the
order when it wakes. Unmeasured.

**Still open.** The client goes without a revision if the hub refuses that request, as 0.5.0 does. And a restriction
that a wholly cut-off hub has taken can still outlast a later lift: [holds](../holds.md) shows why.
