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
| Our own TLS over memory BIOs, on one epoll | uvloop 0.24 does just that, in Cython. Its reads raise no exception, and its writes leave at once. I read its source, and did not time a rival. |
| A new message with one block of replies | A frame already holds all of a node's replies to a batch. Ids in a row give the same stretch, so the protocol is unchanged and old nodes gain too. |
| One window and one queue, in place of admission, the limit and relief | Not attempted. They are as they were, but for [asking relieved nodes after all](waiting-for-the-set.md). |

## What is left

Nodes take two thirds of the cores: 360 µs for a question that comes alone, and 98 in a large batch, where the scorer takes 31 in a loop. So about 260 µs go on each waking,
in the kernel, TLS and some thirty Python calls on cold caches. A native path from frame to frame is the next step. At 3,000 a second the hubs are full, at 1.1 ms an answer.
Beside a token that floods plug-ins, a light one got 426 and 433 of 450 answers under long questions, and 430 and 397 under new candidates, on a shared machine.
A hub still guesses what a plug-in spends on a question, so that stays a known issue. Nothing here was timed with 250 nodes.

## Faults of the links

- **Connections that never start TLS** took every descriptor. A hub now holds a bounded number of unfinished ones, which also bounds how many handshakes can end at once.
  Dropping the oldest would starve a consortium behind one address, so the busiest address loses a silent or slow one, or else its newest.
- **A balancer's checks** filled the log. A connection is now a handshake only once it has sent a byte.
- **Two copies of a node** took the link from each other for ever. Always keeping the first would shut out a node that has lost its link unnoticed, so a node may take over a live link three times,
  and then once in ten minutes. With two copies running, 126 of 126 questions were then answered. Only the hub's log says that there are two.
