# Holding the peak

**Decision:** a client passes a refused question on only to hubs that have room, a hub refuses a flood's questions as they arrive, and a line that is
merely behind gets larger slices. Callers still take turns among the hubs. This follows [one queue](one-queue.md).

## The problem

Offered 5,000 questions a second, three hubs that could answer 1,500 to 2,000 answered 640 to 1,100. A hub that was paused for 0.5 s in every 0.8 s answered 35% of
300 a second on a slow host, while it was idle for nearly half of the time that it ran.

If a refusal costs a share *r* of an answer, a hub that is offered *k* times its most can answer (1 − *kr*) / (1 − *r*) of it. A profile gave about 110 µs and 1 ms,
so three times the most leaves about 75%. But the client sent each refused question to all three hubs. That made it up to nine times, which leaves nothing.

## The result

3 hubs and 40 nodes on 32 quiet cores, in an open epoch, with production's defaults, the product's client and 30% hot questions. Each load took 5 s, and the builds
alternated: 9c0a554c, and that with the changes below and the gathering, which does nothing to hubs as busy as these. `benchmarks/path.py W FOLDER overload` makes such loads.

| | Before | After |
|---|---|---|
| Answered a second, of 5,000 | 640, 1,106, 959 | 2,240, 2,116, 1,867 |
| A refusal's median wait, ms | 155, 137, 129 | 13, 13, 13 |
| p99 at 1,500 a second, ms | 118, 56, 119 | 88, 73, 76 |
| p99 at 2,200 a second, all answered, ms | 264, 108, 245 | 240, 168, 231 |

So the most with a p99 of 100 ms is between 1,500 and 2,200. Offered 6,000 a second, on smaller hospitals, b802e5bc answered 1,867, 1,920 and 1,914. That is 85% of the upper figure.
**The p99 of those answers is 0.6 to 0.7 s.** I suppose that those are the flood's first questions, which wait as a burst does. Up to 132 of 30,000 calls ended `unreachable`, which I did not trace.

## Each change alone

One hub on one core of a busy machine, 10 nodes with remembered replies on another, and a sender that never retries on a third. It could answer about 920 a second.
Each cell has two alternate runs of 4 s, and the machine's noise is as large as most of the gains.

| Step | Answered of 2,700 | Of 5,000 | A refusal's median wait, ms |
|---|---|---|---|
| Before | 625, 497 | 71, 454 | 23 to 40 |
| Heads are cached without their ids, and lines catch up | 621, 576 | 382, 435 | 23 to 26 |
| An overlong line that holds two slices' worth refuses on arrival | 697, 622 | 519, 309 | 8 to 10 |

The cache of parsed heads had never hit for the product's client, since each of its requests has two new ids. A refusal now costs about 70 µs, and its profile is flat.
So **callers that never retry get about 70% at three times the most** from this small hub, which misses the 90%. An answer from 40 nodes costs more, and a refusal the same.

The client's change was not timed alone. By the two tables, it is most of the gain. A hub is *full* to a client while it has refused over a quarter of about the last 16 requests, and one
within 0.25 s. A question that was refused goes to no full hub, unless it is the client's only one. In a test, 100 questions to three full hubs make under 120 requests, where they made 300.

An `overloaded` no longer sends its hub to the back for a second, which would move a third of the load to two hubs that are as busy.

**Not built:** a client that refuses by itself, in proportion to the hubs' refusals. It would hold the peak under any load. But a refused question must stay in the sample of
diagnoses, since liars can cause load, and hubs would never hear of these.

## The paused hub

A 12 or 24 s copy of `tests/faults/test_stalling_hub.py`, with the hub, 7 nodes and the sender all on one core. Each figure is one run.

| Step | Answered |
|---|---|
| Before | 41%, 45% |
| A pause is taken off each waiting step's wait | 42%, 47% |
| Instead, overlong lines wait 0.25 s, and not 10 ms | 40% |
| Instead, slices of 30 ms, as a bound | 78%, 71% |
| The first of those, and a line that is behind gets 16 steps a slice | 62% |
| Those slices, and a wait through a pause makes no line overlong | 64%, 56%, 68%; later, on a busier machine, 48% and 50% |
| And a pause is one after 0.05 s of turns, not 0.2, and covers what is read in the next 0.1 s | 66%, 72%, 67% |
| **And nothing catches up while any line is overlong** | 72%, 56%, 65% |

**My first guess was wrong.** I blamed the pause for counting as a wait. A log of each turn showed that the hub, with a third of a core, had cut its slices to one question,
and a question alone costs nearly twice what it does among others. The rule for catching up did not apply with over 128 waiting, nor for 2 s after any flood.

Slices of 30 ms throughout answered about 1,150 a second on the small hub, but in 0.4 to 0.7 s. My first catching up was sized by a line's own steps, so a burst of costly
requests got slices of 40 ms, and held others up. It is now at most 8 ms, and nothing for costly lines.

Catching up also took the p99 of a hub with an eighth of a core, under a flood, from 0.9 to 1.1 s to 1.3 to 2.2, on a busy machine. Ending it for lines of over 256 did nothing, nor did
judging a pause by the hub's share of a core, which stays. The door's line was overlong while the questions' line caught up. With the last step above, two runs gave 1.1 and 1.2 s, and
58 and 74 answers where there were about 40.

## Gathering: not kept

A send wakes every node, so three hubs that share a light load do that work three times. In [the experiment](experiments/gathering/README.md), each reply says how busy its hub's loop is.
Callers keep to the first hub, by URL, whose least wait is near the best. They go back to turns while it stops answering, and for a growing share of questions once it is half busy.

Three alternate runs at 300 a second, on 32 quiet cores:

| | Turns | Gathering |
|---|---|---|
| p50, ms | 11.3, 10.1, 10.0 | 11.3, 11.1, 12.1 |
| p99, ms | 24, 21, 22 | 27, 25, 30 |
| Cores in all | 5.7, 5.2, 5.1 | 4.8, 4.8, 5.1 |
| p99 with the first hub paused, ms | 48, 25, 39 | 27, 26, 43 |
| p99 with it killed, ms | 27, 23, 28 | 26, 25, 33 |

A hub takes about 0.7 cores for only 100 questions a second, so it is soon half busy, and little is gathered. The wait matters more than 7% of the cores.

## A hub's other cores: a design, not built

[Helpers](helpers.md) were built in its place.

Three loops are the limit above: the hubs used 3.2 to 3.5 cores of 32. [Answering-only hubs](answering-hubs.md) already keep the promises by pins and marks, so `hub run` could start them as children.

- **The parent keeps the port**, and passes each accepted connection to a child, before TLS. With `SO_REUSEPORT`, a child that is paused or not yet linked would still get connections.
- **A child starts** when the door's lines have been behind for some seconds, and ends after minutes of quiet. Each one wakes every node again, so idle children cost more than they give.
- **Names are the hard part.** Nodes dial the hubs in the signed address book, and keep one link for each name. A child needs a name and a certificate that the authority gave in advance, and an address that nodes
  dial only while it runs. So the parent must announce its children to the nodes, which is a change of protocol.
- **Each child has its own audit record**, which must be read after it has ended. Its second disk must be on another machine, and so never its parent's.
- **Tables** are mapped from the parent's files. Tokens' rates would be split among the processes.
