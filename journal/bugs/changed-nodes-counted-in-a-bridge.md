# A node that had changed still counted for a bridge's earlier rule

**Found by** [a second reading](../bridge-second-reading.md), before any release had bridges.

**How it showed.** A plug-in reversed its weights behind its fingerprint. Its replies were then held to an earlier epoch's cutoffs,
which rested on its old scores, so it was an uncounted liar for the rule that a retry relies on. There were four ways:

1. It was caught during one bridge, and scored again in the next. The oldest rule counted it.
2. It was caught, and was away when the next epoch was proposed.
3. It changed while it was away for a calibration. Nothing checked it, and hubs then scored it afresh.
4. It had a new snapshot, and was caught during the bridge. It was still asked on its earlier scorer.

**Cause.** The proposer read its own links' verdicts. Those exist only for linked nodes, and for the calibration in use.
The second asking has no replay check.

**Fix.** The proposer reads the catches that hubs store and share, which bear on every row. A member that the new calibration never
reached is missing for the earlier rules. A second reply counts only if the node also gave a first, which its replays gate.

**Tests.** `tests/simulation/test_bridges.py` has all four, and each failed before.
