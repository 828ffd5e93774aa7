# 250 hospitals at the limit

## The questions for separate machines

On 32 cores, 75a2dd94 is no slower than 0.7.0. But there 250 nodes share 23 cores, links have no delay or loss, and a kill keeps the page cache. That leaves these open.

1. Across three regions, with 0.5% loss, 50 liars and stalls, where does an answer's time go now, and what fills a hub's loop?
2. Beside 0.7.0 on the same machines, what do the speed changes gain at 500 and at 1,500 a second?
3. After a power cut under load, how soon are all answered again, and is anything lost that was acknowledged?
4. What do a burst during a bridge, and a hub killed at the peak, cost? Do 1,000 nodes link, calibrate and answer?

They need the [last check's](national-check.md) 92 cores: a caller, six hubs and 15 machines of nearly free nodes. Fewer would measure the nodes' crowding again.

## The runs

Two clusters of 22 shared virtual machines took 87 core-hours. Regions A, B and C each had two hubs of 4 cores and a third of the nodes, and the caller was in A.
Round trips were 10 ms for A and B, 35 for B and C, and 65 for A and C. [experiments/national-limits/](experiments/national-limits) has what `breakdown.py` printed, by commit.

The first cluster found the hot spots. On the second, 0.7.0 (45505e4c) and 8f9037de took three turns each. A turn started from a synced copy of the calibrated consortium, and settled for 36 s.
It then had 500 a second for 12 s, 1,500 for 10 s, and a power cut of every hub and node at 500 a second. Hosts took at most 1% of the hubs' time, but 7% to 9% in 0.7.0's third pair of loads and in 8f9037de's third cut.
[Results](../docs/results.md#in-three-regions) has every turn.

## A third fault of the benchmark

The lab's liars download each epoch and poll hubs, with the admin token. Once late, they used up to 0.35 of a core, where honest neighbours used 0.11. After a cut they fetched the calibration before they linked, which took 20 s,
and hubs tried to mute them. So the nearly free scorer now hides the answer itself. In traces of 20 questions, such a liar named no answer, and honest nodes 19 or 20.

**So 0.7.0 looks better here than in the last check**, with a p99 of 546 to 584 ms against 843 to 2,015. The hosts were quieter too. That difference is no gain of the product's.
With the lab's liars, and one machine of 17 nodes that lost 30% to 47% of its time to its host, 1ecddbf6 had a p50 of 367 to 443 ms and a p99 of 1,261 to 2,714. That case was not run again on 8f9037de.

The scorer is a plug-in. So nodes send reports of their load, and each must pass replays after a start. The built-in scorer does neither.

## Where a question's time goes

The limit is 48 ms through the middle region and 70 through the caller's own, [as counted before](where-the-time-goes.md#a-question). A cell has the typical answer, and then the mean of the slowest 1%, in ms.
Each column is the middle turn, by p99 or by the share answered. The stages leave out a load's first two seconds, and the caller's figures don't.

| With loss, liars and stalls | 0.7.0, 500 a second | 8f9037de | 0.7.0, 1,500 a second | 8f9037de |
|---|---|---|---|---|
| **The caller's p50 and p99** | **174, 556** | **129, 373** | **1,804**, and 26% refused | **264, 930** |
| In the hub, in all | 128, 476 | 105, 183 | 647, 1,488 | 173, 652 |
| Taking it in | 0.7, 1.3 | 0.8, 1.2 | 0.5, 0.8 | 6.2, 74 |
| The gap between sends, and the loop's turn | 25, 137 | 18, 52 | 151, 223 | 36, 140 |
| Half of the replies have come | 30, 56 | 26, 26 | 72, 106 | 35, 52 |
| 90% have | 68, 100 | 65, 76 | 103, 109 | 72, 108 |
| The hub stops waiting | 78, 189 | 75, 93 | 199, 555 | 83, 177 |
| The rule | 1.0, 3.0 | 0.5, 1.2 | 0.9, 0.9 | 8.0, 152 |
| Two disks | 22, 146 | 10, 36 | 295, 708 | 40, 110 |
| A hub's loop, in cores | 0.66 | 0.56 | 0.77 | 0.68 |
| A hub's traffic, MB/s | 15 | 14 | 61 | 38 |
| Hubs' machines: computing, kernel and sending, disk, idle | 24%, 25%, 3%, 46% | 20%, 20%, 2%, 56% | 29%, 26%, 2%, 42% | 35%, 23%, 2%, 39% |
| Nodes' machines, likewise | 27%, 14%, 2%, 57% | 26%, 13%, 2%, 59% | 22%, 11%, 2%, 65% | 36%, 13%, 1%, 49% |

- **The wait for the last tenth is gone.** In the slowest answers at 500 a second, the hub went on 7 to 21 ms after 90% had replied. On 0.7.0 that was 89 to 164. Sets are the same size.
- **The last replies are last because they are far.** A tenth of the nodes were last for about half of the answers, and waited under 1 ms for a core.
- **Nodes use 9% more** processor time, and hubs 18% less. A node takes about 155 batches a second, against 142.

## A calibration, and a power cut

| Seconds, once each | 0.7.0 | 8f9037de | Meanwhile |
|---|---|---|---|
| Until half, 90% and all of the nodes have the catalogue | 7, 7, 7 | 13, 13, 14 | Machines were over 90% idle. I did not find why it is longer. |
| Scoring 25,000 cases | 49 | 49 | Nodes' machines were 81% idle, and all end together. Their work would fit in 10 s. |
| The rule and the epoch | 53 | 59 | Hubs' machines were 80% idle. |
| In all | 111 | 127 | |

| Seconds from the start of most hubs, in the last cut | 8f9037de |
|---|---|
| Hubs take links, read their tables, and vote | 3 to 4 |
| 200 nodes are linked, and all 250 | 7, 9.5 |
| The first answer | 9.2 |
| A new question's p99 is under 1 s | 23 |

In all six cuts, every question from 3 or 4 s after the start was answered in the end, since the client library waits. So that measure can't tell the releases apart, and the waits do.

The recorded cut was a fourth, after a bridge and a killed hub. The checker found nothing among 132 traced sets, 396 recomputed ones, 12 orders and 1,079 summaries. Another 150 sets, at 500 a second, were the rule's.
A recorded cut of 4ce05f37 lost none of 9 orders and 926 summaries. There I gave the checker wrong times for the fault, so its objections to five answers say nothing.

## 1,000 nodes

This was 4ce05f37, once, with 4,000 cases and loss, but no liars or stalls. Nodes linked within 28 s of the hubs' start. The calibration took 240 s, of which 49 were scoring, and 182 the rule and the epoch. A hub and its two children peaked at 1.4, 0.9 and 0.5 GB.
All of 100 and of 250 a second were answered, with a p50 and p99 of 236 and 533 ms, and of 305 and 755. The gap between sends was 62 to 69 ms, and nodes' machines were only 23% to 32% idle.

## What stands in the way

At 500 a second the median is about 1.9 times the caller's limit of 70 ms, and the p99 is 4.7 to 10 times.

1. **The caller's way to a hub.** The hub's slowest 1% took 183 to 229 ms, and the caller's p99 was 327 to 714. Hubs in B answer in 85 to 91 ms, and those in A in 117 to 132, but the client still sends 23% to 29% of its questions to C, 65 ms away.
   Each load also has a new client, and its first second was its worst, with a p99 of 372 to 892 ms. From the third second on, a second's p99 was 203 to 361.
2. **A hub's loop is 0.56 busy at 83 questions a second**, which makes the gap 18 ms. The profile is flat: answering is 9% of the samples, replies 5%, the links between hubs 5% and sending 3%. Half have no Python frame, and those include its idle time.
3. **At 1,500 a second, every stage waits for that loop or for a helper.** Taking a question in and the rule cost 11 to 26 ms, against 1.3 at 500 a second. The load generator itself was 250 to 360 ms late at its p99, which counts in the wait.
4. **After a cut, loops are 0.9 busy from the fourth second to the ninth**, with nothing answered. At 4ce05f37, replays were about 45% of that and TLS handshakes 14%. I did not profile it again.
   The library's waiting questions then take another 9 to 14 s to clear.
5. **A hub that is that busy drops honest links.** In three of four cuts, one hub closed 22, 1 and 2 nodes' links as having "sent far more than it was asked for". In two of three, hubs closed links to each other as having "stopped reading".
   Neither showed in 0.7.0's three cuts. The nodes that I followed linked again within a second. I suspect replies that are read after their allowance has lapsed, but did not test that.

## Wrong guesses

I took the first cluster's long waits for the starved machine alone. [A plug-in's excuse](likely-gain.md) was what let those nodes hold an answer.
And I blamed a hub's compressing thread, whose samples were mostly its sleep.
