# One liar, or one cached question, halved a hub's answers

**Found by** the review that opened the round.

**How it showed.** Plug-ins took 200 ms and were half idle. One cached question a second, or one liar that hurried now and then,
made the hub refuse about half of all questions as `overloaded`.

**Cause.** The shortest recent time to the 29th reply stood for "no queue". A cache lowers it. So do liars, who can choose
whether the 29th reply is a quick honest node's or a slow one's.

**Fix.** A wait counts as a queue only if more than the tolerated nodes are each late against their own best round trip and their
own usual call. A liar's figures then bear on no node but itself.

**An idea that was dropped.** The review's sketch excused one quantile of the reported calls. It does nothing for distant nodes, or
when fewer than 9 are slow. The tests have both cases, and each failed before the fix.

**Tests.** `tests/hub/test_shedding.py`. The review's script now has 0 of 1,200 refused, with the cache and with the liar.

**Cost.** None measured. The sort of 40 waits runs only for a question that took over 30% of the deadline.

## Muted nodes' old reports

The review suspected these by reading, and they were real. A muted node sends no receipts, so its last report stayed, and seemed
ever fuller as questions were admitted. With 8 slow nodes muted, 4 liars could shut the door. Reports now go when a node is no longer
asked for receipts, whatever the reason. `test_a_muted_nodes_last_report_does_not_shut_the_door` shows it.
