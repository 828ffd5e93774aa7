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

**With no revision.** Plain HTTP could still do it. Such a request looks like a new one, so a hub now refuses it with 409
where it would undo a lift of a quarantine or a bar, or end a token or issuer whose name was given again. A first
restriction needs no revision, as before. The test is the second in that file. It costs a program one more request.

**A fault in that fix.** A tester of the fixes found that the client of 0.5.0, which sends no revision when there is no
majority, could then not revoke a token whose name had been used before. It does ask for one first. So a hub notes its
own revision when such a request fails or is slow, and gives that to the same token's later restrictions. A held-up one
can therefore still pass if its token has since asked that hub in vain. The test is the third in that file.

**A second attempt.** That note lasted for good, and today's client left one too, though it never needs one. So any restriction
with no majority opened the way. The note now lasts 30 s, and ends when the token takes an emergency revision. The test is the
fourth in that file.

What is left is a token that asks in vain, and then a restriction of its own with no revision within 30 s. The client of 0.5.0
sends just those two requests when it has no majority, and nothing in either names the other or bears a time. So a hub takes both
the new restriction and the held-up one, or neither. Taking neither would leave that client unable to revoke a stolen token.

**What has no fix.** A wholly cut-off hub takes a quarantine, and the others save a lift that no node hears of. Swap the
two in time, and every hub and node has the same messages and disk, apart from clocks. In one order the lift must stand,
and in the other the quarantine. Hubs keep the quarantine, and the lift's reply says that it is not acknowledged.
Deciding by clocks would let a slow one free a hacked node. `tests/known_issues/test_late_restriction.py` shows it.
