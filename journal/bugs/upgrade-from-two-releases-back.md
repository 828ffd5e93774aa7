# An upgrade straight from 0.4.0 could stop service and lose a lift

**Found by** the readers of holds, and a tester of the runbook.

**How it showed.** While hubs of 0.4.0 ran beside newer ones, a lift at an old hub did not end a new hub's unsaved
restriction, and most writes were refused. If no stored case could be replayed, every node was missing.

**Cause.** 0.4.0 has neither the ledger nor whole votes, so the two halves agreed on writes by different rules.

**Fix.** The mixture can't arise: a link from 0.4.0 is refused, and the reason says to upgrade to 0.5.0 first. The
changelog already asked for each release in turn. The hubs' code for running beside 0.4.0 is deleted. What it stored
still opens. The step from 0.4.0 to 0.5.0 runs only released programs, so its faults can't be mended here.

**Tests.** `test_only_the_last_release_may_link_and_an_older_one_is_told_the_way`. `tests/faults/test_new_rule.py` now
starts every hub on an old epoch, in place of a rolling upgrade.

**Cost.** A consortium of 0.4.0 upgrades twice.
