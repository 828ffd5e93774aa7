# Where the time goes at full size

## The question for a cluster

With 250 hospitals of 2 million notes, 5,000 conditions and three regions, how far is an answer from the round trip to the farthest node, and what fills that distance?
At what rate does it stop, and which machines are full then? One machine can't hold 500 million notes, has no delay between its links, and makes 250 nodes wait for each other's cores.
That takes a core for each hospital, so 63 machines of 4, with six hubs and a caller. Fifteen more run nearly free scorers while those index.

## The run

This was `benchmarks/regions.py` with `watch`, and `benchmarks/breakdown.py` made the tables. [experiments/full-size/](experiments/full-size) has all that it printed.
The 250 general hospitals had 500 million notes and 4,931 conditions (seed 233), and there were 25,000 cases. Regions A, B and C each had two hubs of 4 cores and a third of the nodes.
Round trips were 10 ms for A and B, 35 for B and C, and 65 for A and C. The caller was in A, with the library's defaults and 30% hot questions. Each load is one run of 20 or 30 s.

The machines were virtual and shared. Their hosts took 2% to 15% of the hubs' time, and tunnels took up to a core of each hub's four. So these are slower than real machines would be.

## From notes to a first epoch

This is dcbdeccc. Shares are of the working machines' cores, until 90% had finished. The limit is the measured work, spread evenly over the cores that could have done it, so it shows the tail and the waiting and not what faster code could save.

| Phase | Half | 90% | Last | Limit | Computing | Kernel and sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Writing and indexing notes | 605 s | 1,038 | 1,612 | 648 | 65% | 4% | 0% | 30%, for larger hospitals | More work: 4.4 million notes against 1.7, on equally fast machines |
| Fitting each hospital's own conditions | 102 | 161 | 211 | 107 | 55% | 14% | 1% | 29%, likewise | Not compared |
| Fitting the catalogue | 143 | 208 | 388 | 138 | 57% | 8% | 0% | 34%, likewise | More work: 4.2 million notes against 1.7 |
| Scoring the cases | | | 56 | 7 | 8% | 3% | 0% | 88%, for one hub, whose loop used 0.88 of a core | All end together |
| The rule and the epoch, at hubs | | | 66 | 20 | 12% | 6% | 0% | 80%, for about one core at each hub | One hub chooses, and then each builds the same planes |

The calibration took 420 s, and went on without four hospitals that were still indexing or fitting. Hubs later took three of them back by themselves.
A hospital's work uses one core here, and in real life it can't move to another's machine. So that tail needs more cores at the large hospitals, or fitting on a sample of their notes.

## A question

**The limit is 48 ms** through a hub in B: 10 to reach it, 35 to its farthest node, 0.3 to score, and 2.5 for the second disk in its region. Through the caller's own region it is 70.
The limit on the rate is 3,700 a second, at which a node's one core is full.

These are 500 a second, with 50 liars that hide the answer and about 12 nodes paused at any moment. Every question was answered. Sets held 35.7 to 36.4, and covered 96%.
A cell has the typical answer and then the mean of the slowest 1%, in ms.

| | dcbdeccc | c8955cb6, with the pump's own TLS and the native journal | 600d05a7, with a shorter gap, habits and helpers |
|---|---|---|---|
| **The caller's p50 and p99** | **475, 1,586** | **187, 476**, and 190, 467 | **220, 783**, and 223, 572, and 245, 695 |
| In the hub, in all | 355, 1,538 | 126, 376 | 171, 656 |
| Taking it in | 0.7, 1.6 | 0.6, 1.1 | 0.7, 1.2 |
| The gap between sends, and the loop's turn | 93, 433 | 27, 95 | 27, 144 |
| Half of the replies have come | 59, 172 | 39, 68 | 33, 103 |
| 90% have | 92, 274 | 67, 121 | 72, 133 |
| The hub stops waiting | 150, 833 | 81, 193 | 91, 289 |
| The rule | 1.0, 2.8 | 0.8, 2.0 | 1.1, 2.2 |
| Two disks | 111, 267 | 17, 86 | 52, 220 |
| A hub's loop, in cores | 0.76 | 0.61 | 0.73 |
| Hubs' machines: computing, kernel and sending, disk, idle | 24%, 20%, 1%, 41% | 21%, 21%, 1%, 47% | 27%, 27%, 1%, 37% |
| Nodes' machines, likewise | 12%, 5%, 0%, 79% | 14%, 6%, 0%, 77% | 15%, 8%, 0%, 69% |
| With no stalls or liars | 243, 711 | 159, 378, and 139, 369 | 164, 292, and 176, 285 |
| Answered a second, of 1,500 | 700, with no faults | 660 | 620 |

The rest of the machines' time went to their hosts. The stages are those of the run in bold.

- **Nodes mostly wait, and hubs' loops are the limit.** Each hub had only 83 questions a second. A loop that is over half busy makes every stage wait for its turn: "two disks" is 9 ms at 50 a second, and the disks are 8% busy.
- **The last replies are last because they are far**, and then because they are paused. A tenth of the nodes were last for 50% to 90% of answers. They had the same work, on machines at most 9% slower, but waited two to five times as long for a core.
- **The tail is the hub's patience.** In the slowest answers, it waited 70 to 560 ms after 90% of the replies had come.
- **The client adds about 30 ms with no faults, and more with them.** It spreads its questions evenly over all six hubs, so a third go 65 ms away before they start.
- **A shorter gap made it worse under faults.** It was tuned at 40 nodes. At 250 it doubled the sends, which filled the loop that the pump had freed.
- The lab's liars each read a hub's status every 2 s, which took 5% to 11% of a loop. Real ones have no token.

## Pushing it

| | Result |
|---|---|
| 5,000 a second, with nearly free scorers and stalls | dcbdeccc answered 400 a second, where it had answered 760 of 1,500. The client opened ever more connections. |
| 5,000 a second, with liars | 600d05a7 answered 605 a second, against 730 of 1,500. Its client holds back a flood's excess. |
| The guide, at c8955cb6 | The tables took 250 s to come, and 3.5 GB. The hub then stood still for long enough to lose every link. The build had taken 11 GB and 3 minutes when I stopped it, early in its trials. |

My wrong guesses: I expected the large hospitals' scorers to make the tail, but a question costs 0.27 ms at any of them. And I first took the growth of "two disks" for the disks.
One run's stalls fell into the load before the one that they were meant for, so its two labels are swapped back in the printed tables.

The cluster took 330 core-hours. Half of that went on indexing and fitting.

## After the last changes

The client now keeps to near hubs, slow copies no longer go to every hub, and the longer gap is back. Do those undo the loss above, and how far is the limit then?
Only real delays can show that. Nodes were not the limit, so nearly free scorers on 15 machines will do.

**That run showed no gain in the wait at 500 a second.** Both commits ran on the same 22 machines, d42753c8 before and after dcbdeccc. The hosts took up to 23% of the machines' time, and not evenly, so it can't show a small gain either.
Cells have p50 and p99 in ms.

| | dcbdeccc | d42753c8 |
|---|---|---|
| 500 a second, calm | 172, 479; 191, 554 | 515, 1,645; 223, 633 |
| With 6 dark and about 6 paused | 201, 1,743; 197, 1,138 | 201, 1,410; 261, 954; 601, 5,619; 195, 502 |
| Nodes missing from those answers | 12; 12 | 22; 20; 11; 12 |
| Their sets | 34.0; 34.0 | 35.4; 35.2; 33.9; 34.0 |
| Answered a second, of 1,500 | 890 | 1,060 |
| Of 5,000 | 560 | 940 |
| The first calibration, in seconds | 135 | 143 |

The run with a p99 of 5.6 s began 40 s after every process had restarted, and 28 of its questions got no answer. In d42753c8's first runs the nodes' machines lost 13% to 23% to their hosts, and some nodes spent most of their time waiting for a core.

## What stands in the way

The best runs with faults are about 4 times the limit at the median, and 10 times at the p99.

1. **A hub's loop is 0.6 busy at 83 questions a second**, and full near 170. Answering is 18% of its samples, replies 12%, copies from other hubs 8% and writes 7%, and over a quarter have no Python frame. Helpers don't start, since their jobs are a tenth of it.
   The next step is children with their own links to the nodes, and copies that the native writer takes and acknowledges.
2. **The gap between sends is 25 to 30 ms**, because a send to 250 nodes costs the pump's one thread about 12 ms. A shorter gap needs several sending threads, or a relay in each region.
3. **The hub waits for more stragglers than the set needs.** With 90% of the replies in by about 100 ms, the slowest answers wait until 500 or 600. Going on with 20 missing cost 4% in size here.
4. **190 kB of replies for each question** cross the network and reach two disks. Past 1,000 a second that is 40 to 50 MB/s at every hub. ([Measured later](reply-bytes.md), the benchmark's were about 30 kB.)
