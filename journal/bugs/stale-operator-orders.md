# Two orders that rest on what is no longer true

Testers found both by reading. Both are real, and open. The tests are in `tests/known_issues/test_stale_operators.py`.

**A stalled `mute` lands after a later `mute --lift`.** The mute passes its check, and stalls before it saves its epoch. A lift at
another hub finds nobody muted, so it saves no epoch, and nothing makes the mute check again. The test shows this on simulated
hubs, with the stall put in by hand and no HTTP. Lifting again cures it. A lift could always save an epoch, but that changes
what a repeated lift does, and there was no time to check it.

**`member revoke --again` revokes the new key too, from a copy of the folder that lacks it.** With no unrevoked certificate in
the ledger, the command takes the plain path: it revokes all that was signed for the name so far, and removes the member. The test
sees that order go to a stand-in for the client. Always taking the narrow path is one line, but a hospital that has no new key
would then not get its removal or its revocation by name back after a restore. So that was not done.
