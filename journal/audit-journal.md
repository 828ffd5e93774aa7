# The audit record as a journal that hubs push

## The problem

0.4.0 made each answer wait for a second replica's copy of its summary, and the median wait on the main job went from 9 ms to about 90.
[The disk was not why](bugs/second-copy.md). A copy waited 20 ms to share a block, was pulled, and went through SQLite on a shared thread, and each step cost a turn of a busy loop.

It was also weak. A hub whose copy was 0.25 s late answered with one disk, even when two other hubs could have done better. So one hub that was cut off and later destroyed lost answers.

## The copy

| Option | Verdict |
|---|---|
| Push the blocks themselves, one for each answer | Not built. It needs no second path, but a block of one summary compresses nothing, and a store can't take a block until it has all before it. |
| Push summaries to every peer's journal | The prototype. Every hub then syncs every answer, which undoes the point of answering-only hubs. It failed four tests of hung and full disks. |
| **Push to one hub, and to all after 25 to 50 ms** | Chosen. The one is whichever synced the last batch first. Once a second a batch goes to all, so the nearest wins, with no estimate of round trips. |

The pull stays, as the way that blocks reach every replica and refill a lost disk. A store that has a batch's blocks counts as a disk too. So a peer of 0.4.0 needs no code of
its own, and a peer whose journal fails can still give the copy. No stored format changed: a push is the journal's own frames, cut into pieces, since a catalogue can be larger than a link's frame.

**Who indexes a copy.** The prototype turned held copies into blocks at every search, which stored them twice, each time with a new list of names. Now a search reads them from memory.
The sender says when two stores have a batch, and the holder then forgets it. Only if the sender vanishes, or is 2 s late, does the holder index it. An answering-only hub needs that word, since it never
sees another's blocks. A copy is held only once it is synced. Otherwise a peer with a hung disk would index, and hand back, every answer for as long as it hung.

## Sending callers on

A cut-off hub can't tell whether the others are dead, but its nodes can. Each hub tells its nodes whether it has two disks and could answer, and each node tells every hub which of those it hears.

| Believe | Liars can |
|---|---|
| Any node | Stop a hub that is truly alone |
| All but the budget | Make a hub answer alone, by keeping quiet while one honest node is away |
| **More than the budget** | Do neither, while the budget is under a quarter: two hubs that can both answer share K − 3A honest nodes. |

The timing took most thought. Nodes need up to 1.5 s to notice that both other hubs have been paused. Refusing at 0.25 s would make that an outage, and would refuse at any busy hub whose copy was late once.
So an answer is held for 2 s, and leaves as soon as either its copy comes or the nodes withdraw the other hub.

Hubs also tell each other whether their journals work. Without that, an idle hub would go on claiming two disks when its only partner's was full, and that partner would send callers to it for as long as none came.

## What it gains

The job was `benchmarks/cluster.py W open honest --seed 1`, at 300 questions a second on hospitals of 10,000 notes. Versions ran in turn on a shared 32-core VM at a load of 45 to 75.
Every question was answered, and no sampled set was wrong. The 40-hospital runs had 11 cores, `--slow` and 15 s, and the last of each came half an hour later, in a busier spell. The 7-hospital runs had 3 cores and 10 s.

| | 40 hospitals: p50, ms | p99, ms | 7 hospitals: p50, ms | p99, ms |
|---|---|---|---|---|
| 0.4.0 | 113, 196 | 234, 336 | 83, 84, 90 | 178, 183, 208 |
| The commit before the push | 90, 114, 173 | 206, 215, 329 | | |
| **With the push** | 46, 40, 96 | 178, 113, 216 | 37, 54, 48 | 109, 119, 123 |
| That, sending each turn's first four answers at once | 101 | 200 | | |
| No audit record at all | 13 | 44 | 17 | 55 |

So the push about halves the median, and much is left. Saving one more turn, by not gathering a turn's answers, showed nothing beside the 96 ms of the same spell, and was dropped.

**Where the rest goes.** With timers in the hubs at 7 hospitals, an answer's wait for its record was 19 ms at the median, of which a sync took 1.3. The rest is turns of two loops that wait for cores.
The record also raised the hubs from 0.7 to 1.6 cores, and I expected the journal to be why. Its thread took 0.33 s at each hub, and indexing's writes 0.16 s. But writes of the map of confirmations took 0.85 s, before their exchange on the loop.
A hub with a record also draws answers to be confirmed, and a new consortium draws one in four, so each hub made 550 SQLite transactions in 10 s. A day-old one makes 400 a day. So these short runs overstate the cost for
both versions. The next step is to time a cluster that is past its first draws, on quiet cores, and to gather draws into fewer writes.

## What is left

- Callers that can reach only the cut-off hub are now refused, where they used to be answered. That is the price of the promise.
- A hub may claim two disks and a quorum, and still refuse because liars stay silent there while other nodes are away. That is past the budget at that hub.
- With one replica and an answering-only hub, two stores never have the replica's blocks. So the other indexes every copy, and the replica stores each summary twice.
- A crashed answering-only hub indexes up to 30 s of copies again. Searches list each answer once.
- The source grew by about 450 lines, since the pull could not go.

## Checks

`experiments/audit-journal/upgrade.py` upgraded three hubs of 0.4.0 by killing each in turn, and then wiped one, under that release's client. All 1,150 questions were answered, the slowest in 0.14 s, and every hub had every summary.
The seeded test in `tests/hub/test_audit_copies.py` first lost answers for a fault of its own: a hub restarted while cut off never got its peers' greeting.

## Silence was taken for "no other hub"

[The outside check](independent-check.md) saw a hub that was cut off, and then removed, give three answers on one disk. The first guess was that the removal was to blame. It is wider than that.
A hub answered alone when no node told it of a paired hub, and a hub that has lost its nodes hears of none. So any cut that took the other hubs and then the nodes released the answers that were waiting.
A test on real processes, with the second cut 0.3 s after the first, got an answer. Twenty-nine strikes under load had not found it.

Now an answer leaves on one disk only while the hub hears as many nodes as an answer needs. That is the number that the argument about liars assumed all along. A second reader saw that a link which had just opened counted, though its node had said nothing yet, and that is mended. Later questions are refused as before, for their missing nodes.
