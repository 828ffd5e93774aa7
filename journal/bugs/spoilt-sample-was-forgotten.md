# A hub that started late counted nodes on a sample that had been failed

**Found by** a second reading of [the reserve](../reserve.md), before any release.

**How it showed.** One restarted node failed the sample. A hub that started afterwards heard of the catch, left that node out, and counted
the others early. Dropping those that fail and counting the rest is just what the proof forbids, so coverage could fall under 95%.

**Cause.** The sample was spoilt as a side effect of a catch arriving *while the hub followed that node's sweep*. Nothing recorded it. A later
hub had the catch and no sweep. A node that linked later also got a fresh sample, though it might have restarted with the others.

**Fix.** Whether the sample is spoilt now depends only on the catches, which hubs already store and merge. It is, if any member has a catch that
names a case of the sample, or may have, and has not been scored again since. A settled catch counts too: the node is mended, but the others
were still chosen by the sample. A replica that knows this finds nobody sampling, and ends the reserve by an epoch after 3 s.

| Option | Why not |
|---|---|
| Spoil it only while the catch is unsettled | A slow node can still be proving when the failed one is mended. |
| Spoil it only for processes that began before the catch | Hubs don't know when a process began, and a late hub sees every link as new. |
| Count nobody until this hub has seen every proving member pass | It doesn't see the node that was caught and taken down, and one stalling liar stops all. |
| Save each failure on a majority before any hub acts on it | It would close the gap below, at the price of a new kind of order. Not built. |

**Cost.** One failure, even in an ordinary replay, now rules out a reserve until that member is scored again. It used to spoil one night.

**What is left.** Catches spread by gossip. A hub that has heard of none, and can't reach the failed node either, counts the rest until it hears, or
the epoch ends. That matters only if the node left *because* it failed. The manual states it as an assumption.

**Test.** `test_p1_a_failed_sample_is_spoilt_at_a_hub_that_starts_later` in `tests/hub/test_restarts.py`.
