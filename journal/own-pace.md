# Each node at its own pace

**The problem.** At 250 nodes and 25,000 cases, a calibration took 225 s and muted a healthy node as slow. A profile of the calibrating hub found it idle for over half of the time.
It asked about 150 cases a second, and its log showed why: every few seconds another node "fell behind". With one rate for all, the slowest of 250 sets it, and by chance one always looks slow.
[calibration-pace.md](calibration-pace.md) and [national-run.md](national-run.md) tell of five patches to that guess.

**The reason for it had gone.** A calibration asked each case once, so that cutoffs would show it if the best-informed nodes were the slow ones. That mattered while a missing node counted as zero.
Now it casts a whole vote, and an honest score is the same whenever it comes. So a late case can be asked again, and a wrong guess at a node's speed costs only time.

| Option | Verdict |
|---|---|
| Another patch to the shared rate | No. |
| One batch for all, skipping nodes that are behind, and more passes | The fan-out reports a node's backlog only at the deadline. |
| One chunk at a time for each node, sized by how long the last took | On paper, a service whose times vary from 50 to 300 ms always looks queued, and falls to one case at a time. |
| A longer deadline | It would take in nodes that can never answer live. |
| **A sliding window for each node, the live deadline, and four tries** | Chosen. |

| 250 nodes on 8 cores, one run each | Scoring | In all | Muted | Busiest hub and its builder |
|---|---|---|---|---|
| One rate | about 180 s | 225 s | 1 | 1.17 GB |
| A window each | 88 s | 141 s | 0 | 1.20 GB |

## What the simulation caught

The old pace's scenarios now run against the real `Scoring`, on a simulated clock, with their limits as they were.

- A node 390 ms away took 6.9 s for 5 s of cases, since its window began at 8. Until its first response, the window now grows with time.
- A window that grew only while it was full lost 30% of its time at a node that stalls for 0.3 s of each second. It now grows up to a deadline's worth of the highest rate.
- A service that takes 300 of 400 ms has no queue to show before it is late. With three tries it lost 1% of its cases, so there are four. It still gets only about half of its capacity.

**What it costs.** A stalled node is waited for, where its scores used to be lost. Cases that a node can never score in time are tried again, until it has given no score for 3 s and a deadline.
The fault test in which three nodes overrun on every case now scores for 32 s.

## What a second reader found

The window counted cases and not bytes, so 40 lists of 500 kB could fill a link. And a hub that stood still took its own pause for the last nodes' silence. A node may now owe
at most 1 MiB, and the paces' clock leaves out the hub's pauses. Each has a test.

## On 32 cores

250 nodes took 93 s: 46 for scoring, which is the cap of 150,000 replies a second, 22 for the ramp, and 15 for two builds in a row. One changed hospital took 55 s, of which its row took 11.

4,000 listed cases, on 40 cold general hospitals, still miss their 10 s.

| Commit | In all | Before scoring | Scoring | Ramp and table |
|---|---|---|---|---|
| One rate, in one run on a contended host | 27.8 s | | | |
| A window each, and the ramp's trial tables on 16 threads for 4; contended too | 23.5, 24.3 and 24.0 | 4 | 10 | 10 |
| With lists scored by each hospital's model | 17.4 and 18.8 | 3 | 10 | 5 |

In three more runs with one rate, some node lost over 1% of its scores each time. With windows none did. The gain from the threads alone was not measured.
The slowest node scored about 500 cases a second, of the 1,600 allowed. The likely cause is its first look at 1,000 candidates, which was not profiled.

**Memory follows the ramp.** With 3,000 cases, a ramp of 100 levels left 454,000 columns in the size bound's sample of 250 rows, and one build peaked at 1.2 GB.
The bound made several copies of that sample. It is now [worked out in blocks](trials-give-way.md#memory).

## Where the 10 s go

Two cold nodes with a core each, one of them the largest of the 40, show what no number of cores can share. They took 8.7 and 8.9 s.

| Stage | Seconds |
|---|---|
| The command reads the file, the hub's child starts, and it checks the cases | 2.3 |
| The nodes' first look at 1,000 candidates, during which they score about 100 cases | 1.2 |
| The other cases, at the highest rate | 2.4 |
| Asking 400 again, in batches that must stay apart | 1.7 |
| The ramp, saving, and the other replicas' children | 1.2, and about 5 with the tables of 40 nodes |

So the first look is not most of it, as I had guessed. The highest rate now reaches its ceiling of 2,500 a second at 4,000 cases, which gave 7.8 and 8.1 s.
Starting each child with its hub should save about a second, but a hub that never needs one would pay for it. Fewer or larger batches of repeats would weaken the check for noisy scorers. Neither was built.
