# What only more machines can answer

`benchmarks/regions.py` has the steps. None of these runs has been made. [separate-machines.md](separate-machines.md) has the earlier ones, at 40 hospitals.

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

## What should stop 1,000 nodes

These are extrapolated from 250 nodes, or read from the code.

| Limit | At 250 | At 1,000 |
|---|---|---|
| Heartbeats, with three hubs and no questions | 2 cores over all the nodes, and 0.14 of each hub's loop | 8 cores, and over half of each loop |
| A calibration's 150,000 replies a second | 42 s for 25,000 cases | 167 s |
| The builder's memory | 0.7 GB | 2 to 3 GB |
| Handshakes, at 50 a second from one address | | Machines with over 300 nodes link slowly. |
| `MAX_NODES` and `MAX_SCORES` | | 1,024 nodes, and 26,000 cases |

## What was tried on one machine

Folders stood in for machines, on loopback, so HTTPS was not used. `tests/end_to_end/test_regions.py` kills a hub during `record`, and shows that `judge` fails on a lost order.
`--notes` and `sizes` ran on 7 general hospitals of 3,000 notes.

250 free nodes and six hubs then ran on 8 cores, with every default, 3,000 cases and 40 questions a second. Twenty nodes were killed, and then two replicas and twenty more, and all were started again.
The library got answers to all 3,407 questions, with a p99 of 1.4 s under `bench` on those crowded cores, and the checker found no broken promise. The run's time ended before `judge` could look for orders and summaries,
and its load before a third of the nodes were killed. Hubs twice declined to mute the dead nodes.

`tests/faults/test_outages.py` passed with 100 hospitals at 30 questions a second. With a third down, hubs refused within 36 ms, and answered 0.8 s after their return.
