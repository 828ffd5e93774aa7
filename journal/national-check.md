# The national target, checked

## The questions for separate machines

The run on 32 cores came first. There, 250 nodes share 23 cores, links have no delay, and a kill keeps the page cache. It left these open.

1. What are p50 and p99 across three regions with 0.5% loss, at 500 and at 1,500 a second? The targets for the p99 are 115 and 250 ms.
2. Was the collapse under a burst, and with two services, only the nodes' want of cores?
3. After a power cut, how soon does a bare majority of replicas answer, and is anything lost that was acknowledged? The target is 5 s.
4. If a region falls silent at peak, do answers resume within 10 s of the time set for suspension?
5. Does a load just after a full restart lose questions, and why?
6. Does `calibrate --guide` end on a hub of 16 GB with the tables of 250 large hospitals, and does that hub keep its links? The try on 32 cores failed in its set-up.

The first five need a caller, six hubs and 15 machines of nearly free nodes, which is 92 cores. Fewer would measure the nodes' crowding again.
The last needs real nodes, so it has its own three hubs and ten machines, which is 54 cores.

The cluster took 73 core-hours. [Results](../docs/results.md#250-hospitals) has the headlines, and [experiments/national-check/](experiments/national-check) what `breakdown.py` printed.

## Two faults of the benchmark

My first reading of the run on 32 cores was that hubs keep sending to nodes that are short of cores. With liars and stalls, 0.7.0 answered 947, 4,162 and 3,719 of a burst's 18,000, where
efee0b64 answered 7,788, 8,774 and 7,792. Two services at 250 a second each got 54%, 56% and 64% answered. The cluster then showed two other causes.

- **The nearly free scorer failed every rehearsal.** A hub's rehearsal ends with a random number, which the scorer took for a place in the catalogue. After any refusal, hubs
  rehearsed for good, called themselves unready, and every node tried each rehearsal again and again. Earlier runs of `regions.py` may have had this too.
- **A hiding liar that fell behind stayed behind.** Late questions took the studies' array path. Such liars used up to 0.57 of a core, where an honest node used 0.07.
  Mended, the busiest node of all used 0.12 at 500 a second. efee0b64's liars still take that path.

The second run on 32 cores had both mended, but its host kept the cores waiting for 97 to 1,298 s in each run, against at most 6 s before. Even calm, p99 was 176, 958 and 158 ms for
efee0b64, and 356 and 213 for 0.7.0. So there is still no clean comparison under faults. One run of two services collapsed again, with nodes at 53 ms a question against 21. That is not explained.
A late batch becomes one job for each question, even for an inline scorer, and I suspect that nodes which share full cores then can't catch up. Two services were all answered on the cluster.

## Where the time goes

The limit is 48 ms through the middle region and 70 through the caller's own, [as counted before](where-the-time-goes.md#a-question). A cell has the typical answer, and then the mean of the slowest 1%, in ms.
Each column is the middle run by p99, or the better of two. The last three had a second service, and the check of the power cut's record ran beside them.

| | 500 a second | With loss | With liars and stalls too | 1,500 a second, with loss |
|---|---|---|---|---|
| **The caller's p50 and p99** | **124, 393** | **182, 519** | **315, 1,150** | **972**, and 15% refused |
| In the hub, in all | 107, 364 | 137, 481 | 219, 696 | 546, 1,109 |
| Taking it in | 0.6, 1.5 | 0.7, 0.7 | 0.5, 0.9 | 0.3, 0.5 |
| The gap between sends, and the loop's turn | 23, 71 | 36, 75 | 48, 261 | 128, 290 |
| Half of the replies have come | 22, 94 | 26, 76 | 32, 45 | 60, 108 |
| 90% have | 64, 128 | 64, 123 | 75, 93 | 93, 158 |
| The hub stops waiting | 69, 140 | 76, 279 | 101, 331 | 160, 387 |
| The rule | 0.6, 1.8 | 1.0, 1.6 | 0.7, 1.1 | 0.6, 1.5 |
| Two disks | 13, 150 | 24, 124 | 69, 102 | 258, 430 |
| A hub's loop, in cores | 0.49 | 0.59 | 0.55 | 0.74 |
| Hubs' machines: computing, kernel and sending, disk, idle | 16%, 20%, 3%, 51% | 27%, 19%, 1%, 48% | 25%, 15%, 1%, 58% | 29%, 24%, 1%, 45% |
| Nodes' machines, likewise | 26%, 12%, 2%, 57% | 25%, 13%, 2%, 56% | 19%, 9%, 1%, 69% | 24%, 10%, 1%, 65% |

- **The median is 1.8 times the caller's own limit with no loss**, and the p99 nearly 6 times. Hosts took up to 15% of the hubs' time.
- **The last replies are far, and then short of a core.** A tenth of the nodes were last for 40% to 87% of answers. With loss they waited up to five times as long for a core as the rest.
- **Under loss, the tail is the wait for the last tenth.** In the slowest answers, 90% had replied by about 60 to 125 ms, and the hub often waited until 250 to 430, with under 7 missing of a budget of 50.
- **At 1,500 a second, hubs are the limit.** Nodes stay idle, each hub moves about 80 MB/s, and two disks take half of the wait.
- The calibration's 104 s were 51 of scoring, in which nodes' machines were 78% idle and the busiest hub's loop used 0.65 of a core. The nodes' work would fit in 10 s.

Before the scorer was mended, loads with loss had p50 and p99 of 205 and 548, 267 and 634, and 494 and 1,586. Of 1,500 a second, 58%, 68% and 100% were answered, the last with a p99 of 4.7 s.
With stalls they had 244 and 809, and 165 and 515. With liars too they had 254 and 540, 253 and 497, and 248 and 629, and 37% of 1,500 a second. So mending the benchmark gained nothing at 500 a second.
The two recorded outages and the restart also ran before it was mended.

## The outages

**A lost region.** It held two hubs and 80 nodes, and was cut off for 88 s. The library had no answer for 61.8 s, of which 60 were the stated time, and all were answered again 2 s later.
Sets went from 33 to 45. The epoch of the return had a p99 of 3.6 s in its worst second, and lost no question. The checker found nothing among 196 traced sets, 486 recomputed ones, 16 orders and 1,572 summaries.

**Power cuts.** Two of five replicas answered nothing, as they must. Nothing was lost of 3 epochs, 8 orders and 1,709 summaries in the recorded cut, and 221 traced sets were right.
The checker objected that 183 of 2,103 questions got no set with no fault to explain it. That stands, since the return was slow:

| Cut | From the start of the hub that makes a majority | Where it went |
|---|---|---|
| Just after a muting, at 500 a second | 22 s | 9 s between reading the two services' tables, and 10 building two more. Its links to the other hubs closed meanwhile. The backlog then kept hubs full for 40 s. |
| With a settled epoch, at 5 a second | 20 s, and 25 for an order | It served after 19 s, and linked again only then. |
| Two of three, with a guide | 26 s, and 6 for an order | A table of over 8 MB is not synced. This one was 75 s old, so the first hub built it again, in 48 s. |

A plain restart shows the same 10 s between two services' tables. I did not find what fills them, and they are the first thing to look at.

**A load just after a restart** lost nothing of 25,184, with a p99 of 662 ms, and 1.5 s in its first second. So the 28 that were lost before did not recur, and their cause is not known.

## The guide

It ended. The hub's own process peaked at 1.2 GB and lost no link. The same build, alone on one core, took 366 s, with 6.4 GB of its own memory: 161 s for three pools, and 178 for twelve trials.
The second pool is built while the first's trial is kept, which is 3.5 GB of that. These tables had 2.4 GB in all, where the real ones had 3.5.

The guide advised 3,605 of 5,008 conditions, which [later did not recur](many-conditions.md). I blamed giving one table 250 times, and that was wrong. Offline, on its own 1,000 teaching cases, that table alone needs 3,506 at 96.5% coverage,
and 25 or 250 copies need 3,467 and 3,507. So the guide may be of no use at this many conditions. The model is at its limit of 7,987 features there, which I suspect but did not test. Different tables were not tried.
The nodes had only 4,000 notes each, and their own sets were full, which may be why the ramp took so long to choose.
