# A hub with another secret served a revoked token

**Found by** the tester of the operator's runbook.

**How it showed.** A replica's `secret` gained a line break. It voted, and `doctor` and `status` passed it. After
missing a revocation, it started alone, and answered the revoked token 20 times of 20.

**Cause.** Hubs never compared secrets. A mark whose seal failed was dropped, and its node still counted as showing
nothing newer.

**Fix.** A node that shows a higher mark with a failing seal is no witness, and is missing. Hubs send each other a keyed
digest of the secret, and close a link on which it differs. The alert names that cause, and `doctor` warns of white
space around the secret.

**Dropped on paper.** Stripping the file, which would change the hashes of a consortium whose files all end in a line
break. Discounting every failing seal: one wrong hub can give the nodes its own seal of the current mark, and would then
stop the right ones.

**Tests.** `tests/end_to_end/test_other_secret.py`, and the last in `tests/hub/test_revoked_nodes.py`.

**Cost.** Ten bytes on each message of the epoch protocol, which 0.5.0 skips. A replica with another secret now counts
as down. Speed is unmeasured.

## Hubs advised retiring nodes that needed only a restart

**Found by** a tester of restores. After a restore with a new `secret`, every node is missing as above, and each refusal for missing
nodes ended by advising `member retire`.

**Fix.** One function gives the advice for questions, calibrations and the alert. If those nodes are what spends the budget, it names
them and says to restart them. The test is the last in `tests/end_to_end/test_other_secret.py`. It costs nothing.
