# A second reading of deposits, refills and the planted bugs

The reader wrote none of this code. It read each change since 0.6.0 to the tests of the audit record, a node's record, erasures
and hung disks, and asked whether every old fault is still caused, by a test that is as strict.

## The changed tests

| Test | Verdict |
|---|---|
| `test_referrals.py`, and the three tests of sending callers on | The mechanism is gone. `test_deposits.py` causes the same cuts and lies, with the same limits of 2.1 s and 0.01 s |
| No answer is lost with one disk, whatever else fails | Same seeds and faults. Stricter, since hubs may now answer alone |
| A cut-off hub answers, or loses its nodes | As strict. Five nodes must now refuse deposits for an answer to wait at all |
| A cut-off hub and confirmations | As strict. The checks moved inside the partition, where the summary is still out of reach |
| A cut-off answering-only hub's summaries | **Looser.** They came from the nodes before the hub restarted, so its own disk was no longer tested. It now also runs with the deposits deleted |
| Replies leave room for an epoch | **Looser.** 45 entries had become 40, which is undone. The epoch that must fit went from 2/5 of the disk to 1/4, and **stays so**: see below |
| Failed writes push out no old file | As strict. The first entry is half as large, since the journal has a copy, and four writes still fail |
| A killed hub keeps every answer | It waits 0.1 s more before it looks for leftover files. What is listed is checked as early as before |
| A stuck file of replies; replies after a wipe; callers' names after a wipe | Stricter |
| A slow hub of 0.5.0 and an erasure | As strict. The file is marked as format 1, as any with such a line is |
| A liar can't bring back an expired summary | **Wrong.** It dated a new answer 100 days back, so it demanded the loss of a slow clock's summary. Its replacement replays a real deposit 100 days later. The reader wrote that, so it needs another |

Replies used to wait for room in memory. They now wait in the journal, and may take half of the room that is kept for epochs,
which leaves 512 MiB of 1 GiB. With the old size, the test fails for that reason. Dropping them sooner would pass it, and lose replies
to save room that summaries could always take, down to a quarter. So the code was left as it is.

## The known issues that were deleted

| Issue | Verdict |
|---|---|
| Replies go with a hub's disk | Closed, but for the deposits without replies, which the README lists |
| A lone or removed hub's summaries | Closed only now: see the first two bugs below |
| The last callers' names go with a hub's disk | Closed, for hubs of this release |
| A power cut loses 10 s of a node's record | Narrowed, and still listed. One more hole is the third bug below |
| An erasure misses a text of 0.5.0 | Closed |

## Bugs

- [Collectors dropped deposits by a wrong clock, or stored them without names](bugs/collected-deposits.md).
- [A refill hid the next power cut](bugs/refill-hid-a-gap.md).

Two attempts lost nothing. One cut the power of the lone hub and all nodes, and wiped that hub. The other started a node on a hung
disk, and no answer used it. By reading, a node can't open or forge a deposit, and a refill gives it only its own seat's replies.

Two doubts were not tried. A collector that lacks an *earlier* epoch, with no replica in reach that has it, still stores stand-in names.
And a refill waits by the current deadline, so just after that is lowered, a name may come before its period has closed.

## The planted bugs

All 12 that have a story were run. Each failed at the assertion that names its fault, and none of the 120 logs had a traceback.
The test did not check that, since a consortium looks for tracebacks only if the story passes. It does now.

No plant reached the judge in `audits.py`. A new test deletes the replies and then the summaries, and the judge reports each.
It asks for the replies of one answer in four, and for none that was out while any process's disk hung or failed.
