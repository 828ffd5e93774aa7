# The way to the nodes and back

The aim was a p50 of 8 ms and a p99 of 20 at 300 questions a second, on 4 cores in all, and 5,000 a second at most. **Each is still missed.**

    python benchmarks/path.py WORKLOAD FOLDER calm stalls ladder liars --seconds 7 --rates 1500 3000 5000

That is 40 general hospitals of 50,000 notes (seed 311) and 3 replicas on one quiet 32-core machine, with production's settings. Three runs each, alternately.
The new column also has the native scorer, levels and the new way in, so it is not the gain of this work alone. Every question was answered, and no checked set was wrong.

| | 0.4.0 | Now, with no gap between sends | With the gap, as served |
|---|---|---|---|
| p50 at 300 a second, ms | 61 to 124 | 12 to 14 | 13 to 15 |
| p99 | 123 to 201 | 33 to 40 | 28 to 34 |
| Cores | 9.6 to 10.2 | 6.4 to 6.8 | 5.7 to 6.3 |
| p99 with 1 to 3 stalled | 139 to 207 | 37 to 39 | |
| And with 8 hiding liars | | 42 to 51 | |
| p99 at 1,500 a second | | 63 to 90 | |
| p99 at 3,000 a second | | 147 to 324 | |

One calibration on 4,000 cases took 11.4 s, with the nodes' models already fitted. It now asks a fifth of the cases a second, and not a tenth.
By my arithmetic, a quarter is about the most at which a one-second stall costs a node under 15% of its replies.

## What changed

- **Runs.** A batch had a tally for each question, and went through its states for each reply. Nodes treat a batch's questions alike as a rule, so it now has one state for each node and
  *run* of questions, and a response to part of a run cuts it. A test plays random responses to a batch, and to each of its questions alone, and wants the same outcomes.
- **Scoring on arrival.** An idle node with a quick scorer replies from inside the read, with no job, queue or second turn of the loop.
- **Longer gathering at middling rates.** A send to 40 nodes takes the hub 2.5 ms, and reading the replies about as long. At 500 a second each, hubs waited 3.75 ms, sent a hundred times
  a second and were saturated: the p50 at 1,500 a second was 60 to 140 ms. They now wait 17 ms there, and it is 30.
- **A gap after each send**, of a quarter of a millisecond for each node, up to 21 ms. The table has its gain.

The first two were not timed by themselves.

## What I did not build

| Option | Why not |
|---|---|
| Our own TLS over memory BIOs, on one epoll | uvloop 0.24 does just that, in Cython. Its reads raise no exception, and its writes leave at once. I read its source, and did not time a rival. **That was wrong**: see [the second pass](#the-second-pass). |
| A new message with one block of replies | A frame already holds all of a node's replies to a batch. Ids in a row give the same stretch, so the protocol is unchanged and old nodes gain too. |
| One window and one queue, in place of admission, the limit and relief | Not attempted. They are as they were, but for [asking relieved nodes after all](waiting-for-the-set.md). |

## What is left

Nodes take two thirds of the cores: 360 µs for a question that comes alone, and 98 in a large batch, where the scorer takes 31 in a loop. So about 260 µs go on each waking,
in the kernel, TLS and some thirty Python calls on cold caches. A native path from frame to frame is the next step. At 3,000 a second the hubs are full, at 1.1 ms an answer.
Beside a token that floods plug-ins, a light one got 426 and 433 of 450 answers under long questions, and 430 and 397 under new candidates, on a shared machine.
A hub still guesses what a plug-in spends on a question, which [was mended later](plug-in-floods.md).

## The second pass

**Nothing was quadratic enough to matter.** At 250 nodes a batch cost a hub about 80 µs for each node, and the profile was flat: 54% in the interpreter, 17% in the kernel, 10% in OpenSSL and
6% in uvloop. The same Python takes a few µs in a loop, so I put the rest down to cache misses on each node's scattered objects. I did not count misses.
The largest single cost was zlib on the audit entries, at 2.3 ms a question. `experiments/hub-alone/` has the scripts.

| Change | What it gained by itself |
|---|---|
| TLS in memory on a bare socket, at both ends | In the prototype, a question to 40 nodes cost a hub 1.7 to 1.8 ms, against 2.6 to 2.9 through uvloop's TLS. Not timed alone in the product. |
| One block of replies, checked in one `map`. A meter of two sums. One tick for all links. | Not timed alone |
| A batch looks at its wait only when the node that it waited for replies. It had looked at all the late ones for each of the last 50 replies. | Not timed alone |
| Reply times in one array, and a memory of which nodes are fit to ask | They had been 2.3% and 2.7% of the loop at 250 nodes. Each is now under 1%. |
| A least gap of 4 ms between sends, and not 10 | The table below |
| A gap that grows in line with the rate, up to 18 ms | Not timed alone. The old one jumped to 13 ms at 300 a second. |
| Muting reviews at most 8,192 replies a second | Not timed. At 250 nodes it had been 7% of the loop, beside its child process. |

These are 4 s each, on general hospitals of 50,000 notes (seed 79) and 32 cores, before the bare sockets. The gain over the first row includes faster nodes and a faster way in.
Only the last of three runs had a quiet host. The other two are in brackets.

| 300 a second | p50, ms | p99, ms | Cores |
|---|---|---|---|
| Before | 16.7 (48, 380) | 48 (134, 979) | 6.8 |
| A gap of 10 ms | 13.4 (15, 72) | 27 (30, 211) | 5.0 |
| **4 ms** | 11.0 (15, 49) | 27 (51, 127) | 5.4 |
| None | 11.3 (14, 13) | 25 (40, 34) | 5.7 |
| All at one hub, which gathered for 13 ms | 21.7 (23, 24) | 35 (42, 36) | 2.4 |
| 4 ms, with 1 to 3 stalled | 12.9 (20, 26) | 33 (59, 83) | 5.4 |
| The same, with a least timer of 4 ms and not 10 | 12.9 (13, 41) | 38 (33, 100) | 5.5 |

**What is left at 40 nodes.** From the first write to the last reply now takes 3.5 ms of the 11, where the bare data plane takes 2.6 to 3.0. The rest is the client, HTTP, two disks, and
queueing behind a loop that is busy half of the time. A shorter timer for stalls showed no gain, so it stayed. Cores follow sends, so fewer hubs for quiet callers meet that target, but double the wait.
Liars were not timed again.

**What is left at 250.** At 500 a second on 32 quiet cores, the p99 went from 387, 1,219 and 2,107 ms to between 150 and 201, and a question from 8.7 to 9.8 ms of the hubs' time to between 6.6 and 7.8.
That is one run of three loads, since two more runs hit my own time limit. The earlier 26 ms was at 100 a second on 8 cores, so it is no baseline for this.
A gap of 25 ms gave a p99 of 299, and one of 65 ms gave 188, against the 45 that is served.

By arithmetic, the target of 2 ms can't be met while three hubs share 500 a second. Each has 7.5 questions in a batch, and even the prototype's 45 µs for each node is then 1.5 ms a question.
The rule and the record of 190 kB of replies add about 1. It needs callers to keep to one hub, or a hub of several processes that send together.

| Tried or weighed | Result |
|---|---|
| An epoll of our own, drained in bulk | 5 to 12% under a reader for each socket, in the prototype. Not worth a second loop. |
| A plain non-blocking `SSLSocket` | As fast as memory BIOs, but it reads one record in a turn, and a hub that stood still must read them all before its timers end. |
| Prefetching replies in the tally | 148 µs against 130, for 250 replies of 256 names |
| The rule for a whole batch in one call | Not built. At 250 nodes its time is in the entries, at 1 ns each for each of two passes, and not in the calls. |

## Faults of the links

- **Connections that never start TLS** took every descriptor. A hub now holds a bounded number of unfinished ones, which also bounds how many handshakes can end at once.
  Dropping the oldest would starve a consortium behind one address, so the busiest address loses a silent or slow one, or else its newest.
- **A balancer's checks** filled the log. A connection is now a handshake only once it has sent a byte.
- **Two copies of a node** took the link from each other for ever. Always keeping the first would shut out a node that has lost its link unnoticed, so a node may take over a live link three times,
  and then once in ten minutes. With two copies running, 126 of 126 questions were then answered. Only the hub's log says that there are two.

## The third pass, at 250 nodes

Unless stated, each of three hubs had one core of a busy machine, and five processes with cached replies stood for the nodes.

**Some of the cost was the benchmark's own.** Before a load, hubs note every question in the file as shown. With 25,000 questions and a load of 5 s, that was 5% of a loop's samples, and it counted as time for each question.
Its burst came one second in ten, so a short load had none. Both are mended.

| Change | What it gained by itself |
|---|---|
| A replay check that changes no verdict wakes nobody, and looks only at the links that are due. There are 11 a second at this size, and each walked every member several times, so their cost grew with the square. | About 7% of the loop's busy samples, and now 3%. No gain showed in the noise of whole runs. |
| A ranker's places are checked in the native call that packs them. The benchmark's scorer now gives arrays too. | Nodes took 17.7 ms a question, and take 16.0, with smaller batches. The two were not timed apart. |
| Far nodes are written to first. Distances are least times in coarse steps, since an order that kept changing would look like jitter to the timers. | Not timed. The writes take 6 ms, so it can save about 4. |
| The last few nodes get no allowance for jitter | Below |

**The wait was too patient.** On real machines with 0.5% loss, the p99 was 175 to 234 ms, though sets grew only 1%. With 250 links nearly every batch loses a packet. A timer allows nine times a node's jitter,
and at this size most of that jitter is the hub's own. But whole votes are cheap here, since 19 add 6%. So once at most one in 20 of the nodes past the 40th are awaited, their timers drop that allowance.
Under 60 nodes nothing changes. These are from `benchmarks/wait.py`'s `busy` network, with a batch each 30 ms, on hospitals of 400,000 notes (seed 79).
Those stored levels were rounded to the nearest and can add up to over 1, so that check of replies was off. Each cell is the p50, the p99, and the growth of sets on waiting for all.

| Nodes that may be passed over so | Loss alone | And 5% paused |
|---|---|---|
| None, as before | 121, 149, 1.3% | 124, 150, 3.2% |
| 5 | 95, 103, 2.0% | 98, 120, 4.1% |
| **10** | 95, 100, 2.0% | 98, 104, 4.2% |

Asking the rule whether each set would gain was the other option. It costs two decisions for each question at each look.

| Tried | Result |
|---|---|
| Encrypting for all nodes and then sending to all; receiving from all and then decoding (`phases.patch`) | I expected warmer caches. Alternating in one process, a write took 23 µs either way, and a read 28 against 31. |
| Huge pages for the hub's heap | About 10% less time, in two runs each, which is within the noise. It needs settings in the environment. |
| A gap of 45 ms, as served; 35; 25 | p99 of 83 to 154; 93 to 165; 128 to 200. A question cost 4.0 to 4.8 ms; 4.6 to 5.3; 5.0 to 5.8. |

**2 ms is still out of reach for three hubs.** A write and a read are 52 µs for each node, or 1.7 ms for each question at that gap. One hub that takes all 500 a second spends 2.3 ms on each, but its loop is then full, and the p99 is 200.
