# What makes the slowest answers

The targets at 300 questions a second are a p50 of 8 ms, a p99 of 20 and 4 cores, with 8 liars and 1 to 3 stalled nodes. **All three are still missed**, and so is 5,000 a second.
This entry says where the time goes, what three changes gained, and what did not help.

The runs have 40 general hospitals of 50,000 notes (seed 79), three replicas and the load on one 32-core VM. Each figure is 4 to 7 s of load, and commits took turns, three runs each.
The same code varied by about 2 ms at the p50 and 8 at the p99, so smaller gains can't be seen. `experiments/the-tail/tail.py` times each stage of every answer inside the hubs.

## Where the time goes

| Mean ms at 300 a second, calm | The middle fifth of answers | The slowest fiftieth |
|---|---|---|
| From reading the request to asking for a send | 0.5 | 3.3 to 3.8 |
| The gap between sends | 0.2 to 0.3 | 1.3 to 1.9 |
| 40 writes, and the replies that have come meanwhile | 2.7 to 2.9 | 3.5 to 4.6 |
| The other replies | 0.7 | 2.3 to 2.8 |
| A turn of the loop, the rule and the answer | 0.4 to 0.6 | 1.6 to 1.8 |
| **Two disks**, and writing the reply | 4.1 to 4.4 | 10.7 to 11.0 |
| Outside the hub: the load's timer, the client, and waiting to be read | 1.9 to 2.1 | |

The bare data plane takes 2.6 ms, and its part of the product takes 3.5. So the product's 11 ms are that, 1.2 of HTTP and the rule, 2 outside the hub, and 4.3 for the record.

**The record's time is not the disk's.** An append with its sync takes 0.6 to 0.7 ms, and with no sync at all the stage still took 3.4 to 3.8. A summary needs the other hub's loop twice, its thread once, and this hub's loop twice.
Each hub is busy for about two thirds of the time, mostly in stretches of 2.7 ms that go round 40 sockets. The slowest answers are two to seven times slower at nearly every stage. I read that as plain queueing, when a few questions come together.

**Liars add nothing that can be seen.** With 8 of them the p99 was 24 to 41 ms in six runs, against 22 to 37 with none. Their table searches were a wrong guess, since the rule takes under 1 ms even in the slowest answers.
The collector was another. No collection at this rate took over 5 ms, and there were 79 in a run at any rate, so questions don't cause them.

## What was changed

| Change | Measure | Before | After |
|---|---|---|---|
| Muting's review reuses the set that was served | The hubs' cores at 300 a second | 1.99, 2.14, 2.12 | 1.97, 1.99, 1.95 |
| | p50 at 3,000 a second, ms | 82, 60, 62 | 66, 50, 51 |
| A question stops waiting once only three nodes are late | The slowest fiftieth's wait for nodes, under stalls | 22, 29, 19 | 20, 11, 10 |
| | p99 under stalls | 33, 33, 39 | 33, 30, 29 |
| The table of descriptors is grown at the start | p99 at 2,500 a second, as a hub's first heavy load | 106, 212, 106 | 77, 99, 94 |

The first two were in one pair of commits, with a third: a send that is due goes behind the answers that are ready. That one was not timed alone. The second can't act in a calm run.
In the last row the VM waited for its host in most runs, and that probably made the 212.

**A fourth late node.** When one node wakes as another is paused, four are late for a moment. A large set then rightly waits. But once it had been weighed, it went on waiting for the other three, though the size bound allows for those.

**The slow first second** came only in the first heavy load after a hub's start: 24, 84 and 95% of the slowest answers were in that second, against 2, 5 and 0% in the next such load. That pointed at something that grows once.
Linux doubles a process's table of descriptors as needed, and if the process has threads, each doubling blocks. `descriptors.py` shows 25 to 30 ms for each, and none once the table has been grown beforehand.
A burst of callers crossed two or three doublings on the event loop. The load's senders start in the same way, so some of the gain may be theirs.

## What did not help

These ran in `variants.py`, on hospitals of 25,000 notes. A bug of mine had stopped muting's review in that build, so compare only within the table.

| Trial | p50, ms | p99, ms | Verdict |
|---|---|---|---|
| None | 12.2, 12.0, 11.2 | 35, 27, 25 | |
| Three threads share the 40 system calls of a send | 11.2, 13.7, 11.5 | 30, 35, 29 | The stage went from 2.9 ms to 2.7. |
| No sync of the journal, to see its cost | 11.3, 10.8, 10.3 | 31, 37, 27 | A perfect disk would save 1 ms. |
| Summaries go to both other hubs, and the first counts | 13.3, 12.1, 10.9 | 34, 26, 24 | It costs 0.2 to 0.4 of a core. |
| Replies are written each second, and not ten times in it | 12.9, 12.3, 11.0 | 35, 31, 23 | A kill would lose more. |
| A switch interval of 2 ms | 13.5, 11.5, 10.9 | 34, 32, 24 | |

- **A least timer of 4 ms**, in place of 10, gave a p99 of 35, 35 and 28 ms under stalls, against 33, 30 and 29. The wait for a stalled node hardly moved, so the allowance for jitter probably sets it.
- **A gap of 28 ms** at 3,000 a second, in place of 18, left the p99 as it was.
- **Relief for a much slower plug-in.** I made a hub stay away for longer when it found more in that node's queue than it would have put there. Of 300 answers, 23 to 32 were still held up, against 31, and the node scored less.
- **A client of our own** was not built again. [It took 0.29 to 0.36 ms](http-library.md#back-to-aiohttp), which also misses 0.25.

## What would meet the targets

Nothing small. The profile of a hub is flat, and its largest single item is the table's search, at about an eighth when sets are large.

- **The waits** need loops that are mostly idle. Either the round of 40 sockets leaves the loop that answers, or the second disk gets a process of its own. By the table, that is worth about 3 ms at the p50 and 9 at the p99.
- **Four cores** need fewer wakings, since nodes take 3.6 for 300 sends a second. That is only to be had by waiting: [one hub that gathers](way-to-the-nodes.md#the-second-pass) took 2.4 cores, at a p50 of 22 ms. The wait matters more.
- **5,000 a second** needs more processes than three, since each is full at about 1,000. [Lanes](way-in.md#several-answering-processes-in-one-hub-a-design-not-built) are still not built, and neither is [the single window](plug-in-floods.md#why-there-is-still-more-than-one-mechanism).

## Two findings of the final runs

**The first release is faster when all is calm.** With lists, its p50 is 6.2 ms and its p99 13, against 9.5 to 11.3 and 23 to 27 today. The difference is about the stage of two disks, which it lacks. With a stalled node it takes 404 ms.

**With lists, the p99 under liars and stalls was 115, 50 and 116 ms**, where an open epoch has 28 to 31. In the 3 s before that load, the eight restarted liars each used a whole core and missed nearly every answer.
They were probably still preparing candidates as it began, and many late nodes are awaited for a quarter of the deadline. I did not trace that, or time a later load.
