# A hub's loop with 250 nodes

**Decision:** the pump uses `epoll` and shares long lists of lines with more threads, and the loop is woken less. The planes' test is native.
Copies between hubs stay on the loop, but [lagging ones no longer go to every hub](bugs/lagging-copies-went-to-every-hub.md).

**In this rig, the loop takes about a tenth less, and the pump a fifth less. The typical wait is as it was. With 40 nodes nothing changed, so both of those aims are missed.**

## The method

`experiments/loop/rig.py` loads one of three hubs, on three cores of a busy 32-core VM. Its 250 nodes are stand-ins in two processes, whose replies come 10, 35 and 65 ms late,
and about 9 ms more. Six never reply. The other two hubs share a core with the sender. The hubs' disks are in memory, since the machine's one disk once stalled for 3 s,
so "two disks" below is only processor time and turns. Each run is 5 or 6 s of open-loop load with 30% hot questions, on hubs that have just started. The same code varies by a tenth between runs.

## Where the loop's time goes

This is 75a2dd94, by `experiments/pump/probe/sampler.py`, with replies of 256 names.

| µs for an answer | At 83 a second, in batches of 3 | At 250, in batches of 12 |
|---|---|---|
| Reading the question, identifiers and proof | 720 | 430 |
| The rule and the answer | 490 | 420 |
| HTTP, admission, the sample, and what observes an answer | 860 | 550 |
| Taking the replies, and the timers | 770 | 290 |
| Sending | 440 | 130 |
| The record and its copy | 640 | 400 |
| The links' ticks | 220 | 70 |
| Views, muting and other duties | 420 | 140 |
| In all, timed from outside with no sampler | 5,000 | 2,700 |
| The pump | 3,700 | 1,200 |

I looked for one step in Python for each node that would explain the half-busy loop, and there is none. There are a dozen, of about 1% of a core each. Those that were suspected,
the look for revocations in `NodeLinks.run` and the accounts of `wire/turns.py`, are under the profile's threshold of 0.2% of a core. That load had no writes beside it.
Steps take about twice as long as in a warm benchmark, since every waking finds cold caches. An idle hub's loop uses 0.1 of a core, on heartbeats, ticks and duties.

## Each change by itself

One run each, unless it says otherwise.

| Change | What it gained |
|---|---|
| **`epoll`, and a list of the awaited lines** | `poll` and the walks around it were a third of the pump, by `perf`. The pump went from 3,700 to 4,100 µs for an answer to 3,000, at 83 a second. |
| **Two hands beside the pump's thread** | A send to 250 nodes takes 3.1 to 3.3 ms, and took 5.3 to 5.8 (three samples of 150 sends). It costs the pump up to a tenth more. The wait gains 1 or 2 ms at most, since the far nodes were already written to first. |
| A hand at 40 nodes | Nothing, for 3% to 6% more of the pump's time, in three runs. So hands wake only from 64 lines. One process stood in for all 40, which may have hidden a gain. |
| **Early blocks are held for up to 8 ms, and one timer serves all ticks** | At 83 a second, 6.8 wakings for an answer and not 8.7, and 5% of the loop. Nothing at 250, where wakings merge anyway. The waits that admission and traces see may be up to an eighth longer. Timers are not affected. |
| **The planes' test in C** | 18 µs and not 52 when warm, on 300 real tallies with equal results. On the loop, 28 to 44 µs and not 110 to 185. It was also 44% of a muting's trial, which holds the GIL. |
| Only silent nodes are looked at once a question closes, with no weak references | Not timed alone. With 12 silent nodes, the weak references had been in a step of 90 µs. |
| A second pump for the links between hubs: `experiments/loop/pumped_hubs.py` | Nothing measurable, so it is not kept. The loop took 5,366, 2,616 and 1,457 µs at 83, 250 and 500 a second, against 5,368, 2,498 and 1,586. Two disks took 5.4, 11 and 26 ms, against 4.7, 12 and 31. It would also take a slow line for a dead one. |
| Copies that the second hub writes and acknowledges with no Python | Not built. It would put the frames' format, the journal's places and the draws in C too, to save two of three visits to a loop. Those are part of 3.5 ms. |
| Fewer page faults, by tuning `malloc` | Not tried: the loop takes 0.6 for an answer. |

## Together

This is bc00dc2d, with and without these changes, in turn. Replies have 50 names. Every question was answered with 250 nodes.

| 250 nodes | Without | With |
|---|---|---|
| 83 a second: the loop, µs for an answer | 5,263, 5,604, 5,427 | 4,634, 5,124, 4,789 |
| The pump | 4,134, 4,221, 4,138 | 3,257, 3,496, 3,503 |
| p50/p99, ms | 119/150, 117/152, 119/149 | 118/146, 120/148, 118/143 |
| 250 a second: the loop | 2,591, 2,521, 2,645 | 2,423, 2,485, 2,301 |
| The pump | 1,281, 1,227, 1,299 | 998, 1,028, 926 |
| Two disks, ms | 9.9, 10.3, 10.3 | 8.5, 9.0, 8.2 |
| p50/p99, ms | 137/174, 138/177, 139/175 | 135/166, 137/167, 136/173 |

| 40 nodes, with no delays | Without | With |
|---|---|---|
| 100 a second: the loop | 3,569, 3,519, 3,552 | 3,377, 3,522, 3,810 |
| p50, ms | 8.1, 7.7, 9.4 | 8.0, 8.3, 8.7 |
| 700 a second: the loop | 1,114, 1,138, 1,103 | 1,077, 1,182, 1,120 |

On a quiet 32-core machine with 250 real nodes, 27bee053, which has the pump's changes and the planes, took hubs no less processor time than 0.7.0: 5.2 ms for a calm answer, against 5.1 to 5.4.
That compares whole releases, so either the gain is only this rig's, or other changes have used it up.

With 250 nodes, one hub answered all of 500 a second in a single run, at 253/405 ms, while it took no other hub's copies.

## What stands in the way

- **The profile is flat.** With helpers at work and 40 nodes, an answer still takes a full loop about 0.5 ms, in steps of which none is over a fourteenth. Twice the rate needs a second loop that owns callers and links, which is what an answering-only hub is.
- **A batch costs the loop about 5 ms with 250 nodes**, and the pump 9. That keeps the gap between sends at 25 ms or more. The largest parts are the timers of the pending nodes (1 ms), counting the blocks (0.9), making them into objects (0.7) and the frames (0.6).
- **With 40 nodes at 100 a second, a batch is one question.** Its 3.5 ms of loop include five wakings. Of its 8 ms, 3.3 are the nodes', and 1.2 the disks'.
