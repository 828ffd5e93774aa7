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
| Replies leave room for an epoch | **Looser.** 45 entries had become 40, and the epoch that must fit went from 2/5 of the disk to 1/4. Both are undone: see below |
| Replies wait for room, up to a limit | **Looser.** A full disk had become 5/8 of one, and 20,005 entries had become one. Both are undone |
| Failed writes push out no old file | As strict. The first entry is half as large, since the journal has a copy, and four writes still fail. It now also runs with the old sizes |
| A killed hub keeps every answer | It waits 0.1 s more before it looks for leftover files. What is listed is checked as early as before |
| A stuck file of replies; replies after a wipe; callers' names after a wipe | Stricter |
| A slow hub of 0.5.0 and an erasure | As strict. The file is marked as format 1, as any with such a line is |
| A liar can't bring back an expired summary | **Wrong.** It dated a new answer 100 days back, so it demanded the loss of a slow clock's summary. Its replacement replays a real deposit 100 days later. The reader wrote that, so it needs another |

In 0.6.0, replies waited for room in memory. Once they were in the journal they waited there, and could take half of the room that is
kept for epochs. The first verdict was to leave that, since summaries may take more. That was wrong: replies are far larger than
summaries, and they can be spared, while an epoch's room can't.

| When only the epochs' room is left | Result |
|---|---|
| Replies wait in the journal, down to half of it | An epoch of 2/5 of the disk doesn't fit |
| They are dropped at once | Not built. The old tests also ask that all 45 replies, and 20,000 of 20,005, are saved in the end |
| **They leave the journal, and 20,000 wait in memory** | Chosen. All three tests pass with the limits of 0.6.0 |

As in 0.6.0, a kill loses the replies in memory, and an orderly stop may use half of the room to save them. A refill doesn't see them
until they are stored. If a write fails while there is room, replies still wait in the journal.

A journal's file holds replies until it is deleted, so they still pass through the epochs' room. That is usually one or two files of
16 MiB. It is more while files can't be deleted because their summaries are not yet safe, and the journal stops at a quarter of the room.

Two of the tests keep the journal's files on another disk, since their old sizes leave no room for a second copy. The author of this
fix also restored the tests, so they need another reader.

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
