# The starved hub again, and a collapse on slow hosts

This follows [one-queue.md](../one-queue.md). Each live figure is one run, on a busy machine.

## Overload collapsed

While a VM waited for its host, hubs that could answer 2,000 questions a second answered 190. `experiments/the-tail/contended.py` shows it on any machine:
one hub has 40 nodes, and shares its core with three busy loops.

A timeline of its answers showed turns of 35 ms, and a send of 1.5 questions in every turn. Two control loops fed each other. The queue admits less until turns are short.
The gap between sends went by the rate of *admitted* questions. So a throttled hub looked quiet, sent at once, had long turns, and was throttled further.

| Option | Verdict |
|---|---|
| A floor under the throttle | Not built. Beginning a question is 5 to 25% of its cost, so no one floor suits both cheap and costly questions. |
| A target for turns that grows with the cost of a step | Not built. An answer takes ten turns, so by arithmetic a starved hub's would take over 2 s. |
| **A gap of four times what sends take beyond their usual cost** | Kept. It is zero on a healthy host, and at most 0.1 s. |

| Offered a second | Answered before | After | Median refusal before | After |
|---|---|---|---|---|
| 100 | 55 | All | 147 ms | |
| 400 | 29, 32 | 108 | 79, 103 ms | 50 ms |

The later code also sends summaries to the disks one turn sooner. The gap alone, in the simulation of `tests/hub/test_queue.py`, took the share that is answered from 12-16% to 38-39%, where 50% is the most.

## The test of an eighth of a core timed its own sender

It once gave a p99 of 5.2 s, where 1 s is allowed and 0.7 is usual. That run's logs are gone, so I looked for what can cause so much.

| Change to the old test | p99, s |
|---|---|
| None, five runs | 0.63 to 0.77 |
| The hub has a twelfth of a core | 0.79 to 1.14 |
| A sixteenth | 1.36, 1.79 |
| A twenty-fourth | 1.59, 1.78 |
| **The sender has half a core** | **12.5** |
| The sender has half a core, and the hub a whole one | 1.53 |

So starving the hub three times as hard comes nowhere near, and slowing the sender does. Through aiohttp, it needs 0.4 of a core, and twice that if it must connect for each question.
Once behind, it begins all that is due at once, finds no idle connection, and falls further behind. It then counts its own queue as the hub's wait.
That is the likely cause, though I can't prove it of that run. A disk that hangs for ten seconds could do it too, and I did not try one.

The test now has the light sender of its neighbour, with the same load and limit. With half a core, that sender saw 0.61 s. It is stricter in two ways: waits count from when a question was due,
and a broken connection is an endless wait, where it used to be a quick reply.

The last eight in an overlong line now wait 80 ms, and not 250. That showed no gain beyond the noise. With a fourteenth of a core the p99 is 0.88 and 1.13 s, so the margin is under two.
Three runs on eight cores gave 0.57 to 0.67 s. That is too thin for a slower machine, so the test stays among the known issues.

## Short turns or short waits

0.4.0 turned away at most 64 connections in a turn once it was starved, and a test held its turns under 0.35 s. Today's queue refuses all that are due, and the same flood makes turns of 0.96 s.
Both can't be had. In that test a turn costs 0.2 s and a refusal 1.6 ms, so turns of 0.35 s refuse 266 a second, of 500. The last caller would wait 8.8 s, where today's test allows 3.
The price is that such a hub's few answers are slow: with a twenty-fourth of a core, some took 8 s.
