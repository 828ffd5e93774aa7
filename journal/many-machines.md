# What only more machines can answer

`benchmarks/regions.py` has the steps. The questions come first here, and then the answers. [separate-machines.md](separate-machines.md) has the earlier ones, at 40 hospitals.

Each step is one command that every machine runs with its own number, so nothing of ours listens for commands. Delay, loss and power cuts come from outside.
Deal the six hubs' machines and the nodes' machines to three regions in turn. Below, `each STEP` stands for

    python benchmarks/regions.py STEP PLAN --machine N --data FOLDER --out FOLDER

and every run begins with `plan`, `each prepare start` and `each calibrate`, and ends with `each usage stop`.

| Run | Plan | Then | The questions |
|---|---|---|---|
| Three regions | 250 free nodes on 15 machines of 4 cores; hubs of 8 | Set round trips of 10, 35 and 65 ms. `each load --rates 500 1500`, then again with 0.5% loss, and after `each stop --dark 20`. | Is p99 within the longest round trip plus 50 ms? With 250 links and 0.5% loss, nearly every batch loses a packet: does passing over 19 nodes hide that? Does a calibration's window fill a lossy link? |
| Power loss at peak | The same | `each record --rates 500 --seconds 180`. Meanwhile cut the power of one hub, of a region, and of all six hubs, each followed by `each start`. Then `each judge`, with a `--fault` for each. | Is any acknowledged order, epoch or audit summary lost with the page cache? Does a hub or node fail to start on a half-written file? How soon do 83 nodes link again over TLS? |
| Full hospitals | `--notes`, for 2 million each and 5,000 conditions; a core and 4 GB for each node | `each sizes`, `each load`, and `each load` after `--dark 19` and `--dark 32` | Do 250 different hospitals give the sizes that 40 resampled ones did, with five times the conditions? Does every model fit within the 600 s that a calibration waits? |
| 1,000 nodes | `--hospitals 1000` on 4 machines of 8 cores and 32 GB | `each load --rates 50 200 500` | Which of the limits below comes first? |

One machine left these open: it has no delay or loss between 250 real links, a kill keeps its page cache, and it holds neither 500 million notes nor 1,000 nodes beside their hubs.
The first two runs share 92 cores: a caller of 8, six hubs of 4, and 15 machines of 4. Fewer would measure the nodes' crowding again, which the 32-core run already did.

Full hospitals need 63 machines of 4 cores. Their snapshots take 600 GB, and a machine has room for about 15. The same machines then repeat the first two runs, with real scorers.

## What was tried on one machine

Folders stood in for machines, on loopback, so HTTPS was not used. `tests/end_to_end/test_regions.py` kills a hub during `record`, and shows that `judge` fails on a lost order.
`--notes` and `sizes` ran on 7 general hospitals of 3,000 notes.

250 free nodes and six hubs then ran on 8 cores, with every default, 3,000 cases and 40 questions a second. Twenty nodes were killed, and then two replicas and twenty more, and all were started again.
The library got answers to all 3,407 questions, with a p99 of 1.4 s under `bench` on those crowded cores, and the checker found no broken promise. The run's time ended before `judge` could look for orders and summaries,
and its load before a third of the nodes were killed. Hubs twice declined to mute the dead nodes.

`tests/faults/test_outages.py` passed with 100 hospitals at 30 questions a second. With a third down, hubs refused within 36 ms, and answered 0.8 s after their return.

## Three regions, with free scorers

This was 688256dd. The caller was in the region that is 10 and 65 ms from the others. Traffic went through tunnels on the machines' own cores, and one machine can be twice as
fast as another. Each row is one run of 20 s, and every question was answered. The calibration took 98 s, so a window that was made for loopback fills these links too.

| The caller asks | A second | p50, ms | p99, ms | With 0.5% loss |
|---|---|---|---|---|
| Its own two hubs | 167, a region's share | 111 | 152 | 136, 234 |
| | 500 | 134 | 275 | |
| All six | 50 | 90 | 175 | |
| | 500 | 129 | 309 | 147, 335 |
| | 1,500 | 139 | 444 | |

I guessed that the 45 ms over the round trip was a window. It is mostly the gap between sends, with nodes asked in the order of their seats.

Passing over late nodes did not hide the loss. Only 2.5 were left out, and sets grew by 1% where 5% is allowed. So far nodes are now asked first, and the last few get no allowance for jitter.

## Power loss

Power was cut for 12 s under 500 questions a second and 0.5% loss, while orders and epochs were being made.

| Cut | What callers saw |
|---|---|
| One hub | No question was lost. |
| A region, with two hubs and a third of the nodes | Refusals took 80 ms at the median. Answers were back about 3 s after the restart. |
| All six hubs | Waits of up to 20 s after the restart. The newest planes had not been synced, so hubs found them damaged and took 7 to 9 s to build them again. |

Planes are now synced. In the run with full hospitals, the longest second's p99 after all six restarted was 6 s.

The first record was useless, by a fault of the recorder that loopback could not show. Two of its clients did not trust the test's authority, so every epoch looked lost. Its orders and summaries were all there.
In the second, nothing was lost among 11 epochs, 44 orders and 3,066 summaries, and 376 traced sets were right. The checker still objected once, since the script recorded every muting as `saved` and never as `acknowledged`.
With both mended, the third run had no objection.

## Full hospitals

This was 6672039a, with 500 million notes and 4,931 conditions. Seed 233 was picked from 300 because its largest hospital, of 5.8 million notes, was among the smallest. Nothing was tuned on it.
[results.md](../docs/results.md) has the figures.

- **Sets are 3.3 times those of the 40 resampled hospitals**, with five times the conditions: 33 against 9.9. An oracle needs 9.7 at 96% coverage. The chosen ramp gives a whole vote from a chance of 0.07%, so the tail of rare conditions is what costs.
- **The worst attack costs more too:** 2.3 times the calm size with 19 missing, against 1.7. That figure keeps the honest calibration's ramp and discounts nobody, so a hub might do better.
- The planes were within 5% of exact when calm, which only just meets the target.
- Every model was fitted within the 600 s. The slowest machine took about 265, and the rest of the calibration 92.
- With loss, a region's share had a p99 of 165 ms, where the earlier build had 234. The scorers and machines differ, so that is no clean comparison. With no loss it was 244, because the first second after the calibration took 404.

One slow machine took 24 minutes to write and index its notes, where most took under 12. That left 280 cores idle for longer than they had worked. Starting without its four hospitals would have been cheaper.
Another machine was lost during the run, so four nodes were missing from the later loads. Power was cut only to hubs there, since the nodes' snapshots were too large for the disk that loses unsynced writes.

## What stops 1,000 nodes

Three machines of 8 cores held them, in 45 GB, with three hubs of 4 cores and no delay. This was one run at 6672039a, with 25,000 cases and a budget of 200.

| | I expected | Measured |
|---|---|---|
| Linking | Slow, at 50 handshakes a second from one address | All had linked 44 s after the start |
| Calibration | 167 s of scoring | 374 s in all, with the nodes' machines full |
| The building hub's memory | 2 to 3 GB | 3.6 GB as a sum of peaks, and 3.1 GB at the others |
| 50 a second | | All answered; p50 154 ms, p99 337 |
| 200 a second | | All answered; p50 190 ms, p99 386 |
| 500 a second | | 80% answered, with a p50 of 2.1 s. Refusals took 2.7 s through the client. |

Coverage stayed at 97%. So processor time stops it first, between 200 and 500 a second: every node scores every question, and a hub's one loop writes to and reads from 1,000 sockets for each batch.
One hub logged that it was out of time, but the nodes' machines were busy too, and this run does not separate the two. Committees or a tier of relays would relieve both.
The fixed limits come soon after, at 1,024 nodes and, for that many, 26,000 cases.
