# What a hub spends around each answer

All figures are for 40 general hospitals of 50,000 notes, three replicas and the load on one 32-core machine, with 30% of questions hot.
`experiments/way-in/kept_cluster.py` runs that, and with `STAGES=1` times each stage. Ranges are over three runs of 4 s.

## Where an idle consortium's wait goes

At 30 questions a second, the median wait was 9.0 to 13.7 ms.

| Stage | ms |
|---|---|
| The queue, the token, JSON and the check for identifiers | 0.4 to 0.6 |
| **Writing to 40 nodes** | 2.6 to 3.7 |
| Until the last reply has been read | 2.1 to 2.9 |
| The rule, the answer and the audit entry | 0.2 to 0.3 |
| Two disks, and writing the reply | 1.9 to 3.0 |
| The client, its timer and both ways over loopback | 1.7 to 3.2 |

So half is the hub's own loop going round 40 sockets twice. A write that must wake a sleeping process costs 65 to 90 µs, and the nodes have long been scoring by the last one.
The Python before and after the nodes is under a tenth.

## Where a busy hub's time goes

| Of one hub's loop, in 4 s | 100 a second | 500 a second |
|---|---|---|
| All of it, s | 2.1 to 2.7 | 3.4 to 3.6 |
| Sending batches | 0.8 to 1.1 | 1.0 |
| Counting replies, without reading them | 0.2 | 0.25 to 0.3 |
| The rule, the answer and the audit entry | 0.11 to 0.14 | 0.42 to 0.49 |
| The other threads, which write and pack | 0.4 to 0.6 | 0.9 to 1.0 |

A profile of the rest is flat: about 730 calls an answer on six nodes, and no function over 4%.

## What was changed

Their gains were not measured one by one, since on a shared machine the same code varied by more than any of them.

- A set is described in two comprehensions, where each candidate took three calls.
- Whole heads are cached, a body that has come whole needs no parser, the audit key is set up once, and one RE2 pass finds both hints of layout.
- **Draws share a write**, four times a second at most. My first version waited whenever only draws were unwritten. But a confirmation waits for all
  that precedes it in the log, and a test caught the delay. Any sign of a save now turns the gathering off for 2 s.
- **A busy hub packs a block of summaries every 0.5 s**, and not every 0.1 s. Each block is a transaction at every replica. The journals already hold the summaries.

| Tried, with no gain | Result |
|---|---|
| A switch interval of 2 ms, in place of 50 µs | p50 at 1,500 a second was 74 to 88 ms, against 59 to 121. |
| Huge pages for the heap | 810 to 890 µs an answer, against 780 to 930, on six nodes |
| The rule for a whole batch in one call | Not built: a decision is now about 20 µs, so it would save under 5. |

## A second look: most of the cost is for waking

`experiments/way-in/cost.py` gives one hub a core, with 7 general hospitals on two others. `stretches/` times each task and thread. The host was shared, and the same code varied by half.

| Questions a second | The loop, µs an answer | Its threads | Both other hubs |
|---|---|---|---|
| 100 | 2,100 | 430 | 1,430 |
| 1,000 | 420 | 125 | 160 |
| 3,000, which filled it | 230 | 93 | 47 |

The work is the same in each row. Twelve small steps of an answer, such as the check for identifiers and the JSON, take 30 µs a question in a long loop.
After a sleep of 5 ms, the first question takes 260 to 390 µs. So a quiet hub probably pays for cold caches, about 2 ms each time that it wakes.

| Changed | Gain by itself |
|---|---|
| Entries are deflated by ISA-L, in the same format. zlib took 78 µs for 3.3 kB. | With the next row, the threads went from 106-125 µs to 50 at 1,000 to 2,000 a second. |
| The journal has a plain thread, with none of a pool's futures and locks | Not measured alone |
| Muting's review no longer runs the collector after every few questions | That was 5% of a full hub's loop, in stalls of 2 to 20 ms. |
| Six duties that run ten times a second wake together | Not measured alone |

| Tried or weighed, with no gain | Result |
|---|---|
| Each step for a whole batch before the next step | 35 µs a question against 39 in batches of 40, and 68 against 69 in batches of 10. So answers stay one coroutine each. |
| Huge pages for the heap, at 100 a second | 2,300 µs against 2,000 to 2,330 |
| `O_DIRECT` with `O_DSYNC` | 0.30 ms a sync against 0.32 |
| zlib with Huffman codes alone | 30 µs, but files 14% larger |
| Fewer turns for the record | A timeline at 100 a second shows 1.2 to 1.5 ms from the push to the reply, with both syncs overlapping. Each turn on the way is about 0.1 ms. |

An answer is now 520 calls, of which none is over 3%. It takes 12 turns of a quiet loop, and one hop to a thread at each of two hubs. The aim of 0.15 ms is **missed**.

### On 40 general hospitals

These two commits ran in turn on 32 cores. The later also has faster links and nodes, so the gain is not the way in's alone. Its first run had a busy host.

| | 2f8870f | 9c5252e |
|---|---|---|
| p50 at 300 a second, ms | 18, 18, 17 | 15, 11, 11 |
| p99, ms | 51, 45, 37 | 43, 28, 25 |
| The hubs' cores | 2.6, 2.4, 2.3 | 2.4, 1.9, 1.9 |
| Answered of 3,000 a second | 70% | All |

What is left, in the order that I would try it:

- **A sudden load's first second.** At 2,500 a second, each second's longest wait was 171, 73, 53, 57 and 72 ms. Connections are opened then, and the gap between sends adapts. I did not find which it is.
- **The rule is not 20 µs here.** With 40 hospitals of 6,000 notes and 1,000 cases, searching the table of 192 MB was 15% of the loop, or about 150 µs an answer. A thread could do a batch's searches with no GIL.
- **A slow host collapses the queue's throttle.** It aims at turns of 10 ms, and sends and refusals alone can take that. While the VM waited for its host, three hubs that were offered 5,000 a second answered 190 to 2,000.
- **A new consortium's draws** are in every short run, and each is several messages between the hubs. Their rows now share one statement. The host varied too much to show what that gained.

## Where it stood after the first changes

With all of the above, and with sends spaced by the number of nodes. The first row is the first 4 s after a start.

| Offered a second | p50, ms | p99, ms | Answered |
|---|---|---|---|
| 300 | 14 to 19 | 34 to 59 | All |
| 1,600, with a hub killed | 34 to 37 | 75 to 113 | All |
| 2,000 | 34 to 48 | 125 to 196 | All |
| 4,000 | 209 to 283 | Refusals | 2,400 to 2,900 a second |

At 4,000 a refusal took 112 to 135 ms at the median and 570 to 900 at p99, through a client that tries other hubs first. The target is 50.
A full hub spends 1.1 to 1.3 ms on an answer, and 5,000 a second on three hubs allows 0.6.

## Several answering processes in one hub: a design, not built

[Fronts](hub-cores.md) can't help, since HTTP is the small part. Each process needs its own links, and is then an [answering-only hub](answering-hubs.md)
in all but name. The proofs of order and of standing orders already cover those, since they rest only on what nodes show.

1. `processes` in `hub.toml`, by default a quarter of the cores. The hub starts that many less one children, which end with it.
2. A child uses the hub's certificate, and is known as the hub's name with a *lane* number. The hub's announcement gives the count. A node dials once for each lane, and names it
   in TLS's server name, so that the parent can pass the socket on before the handshake. Nodes and replicas keep links by name and lane. An older node dials once, so children answer only when every member has lanes.
3. The parent accepts callers and passes sockets to the least busy process. A child relays anything but a question to the parent, so status, `explain` and writes have one home.
4. Tables are mapped from the parent's files. A child has its own journal, and the parent's disk must not count as its second.
5. Each process gets an equal part of a token's rate. Alerts, metrics and muting's sample are gathered by the parent.

Weighing it again added two obstacles. An idle hub costs 0.03 of a core with only 7 nodes, so lanes must start under load. But erasures, pruning and backups reach only
a folder whose process runs, and a stopped lane's would still hold questions and summaries.

The other design keeps the links, the ledger and the record in the parent, and has children do HTTP, the checks and the rule. Every promise then holds as it is.
By my estimate from a timeline, the parent keeps 175 of 375 µs, so it stops at about twice one process. That is what the fronts gave, before they were deleted.

Lanes were not built because steps 2 and 4 change what a node counts as one hub and what counts as two disks, and no time was left to test those under faults.
It would also gain less than it seems. Each process sends its own batches, and nodes spend 4 to 5 cores on 300 questions a second and 9 on 1,500, mostly on waking.
So sends must first be spaced by the consortium's whole rate. Until then, answering-only hubs on the same machine do the same job.
