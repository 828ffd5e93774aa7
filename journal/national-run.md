# 250 nodes on one machine

`benchmarks/national.py` ran three times, with 25,000 cases and 5,000 conditions. The 3 hubs shared 3 cores, and the nodes 5.

| Run | Calibration | Healthy nodes muted as slow | The busiest hub's peak MB: itself, builder, other child |
|---|---|---|---|
| With bursts | 173 s | 47 | 490 + 990 + 177 |
| A slow node's queue must be twice the others'; one malloc arena | 201 s | 11 | 502 + 720 + 186 |
| That queue is averaged over 500 replies | 214 s | 2 | 452 + 719, before any load |

The first run met the 3 minutes only because it stopped asking 47 nodes. Scoring takes about 160 s of the rest, the choice of ramp 20 to 25, and each hub's build 5 to 8.

- **Bursts.** Each case was its own send to every node, and on 2 cores 250 nodes scored under 15 a second. Cases now go 24 at a time at that size. With 66 nodes,
  4,000 cases took 35 and 45 s, against 61 in one run without.
- **A queue that all share.** The pace left behind any node that fell behind while fewer than the budget had. Chance made each in turn look slowest.
- **Memory.** A build's threads each kept a malloc arena. With one, the builder's peak fell from 820 MB to 563 in a trial alone. Before that, a forecast's copies of its sample went from 757 to 407.
- **Slow tables.** The proposer builds a draft's table before the others hear of it, so a fixed wait of 15 s could not fit every size. It now waits up to five of its own builds.
  A flag for "still building" was the other option, but a stuck builder would hold up every muting. In two mutings, no hub went over 0.51 s without an answer.

**Live load misses its targets on these cores.** At 100 a second, p99 was 293 ms, and a question cost hubs 26 ms and nodes 51. At 500, only 51% were answered. Both ends
were saturated at either rate, so the cost follows sends, and not questions. That was not profiled.

## The outages at 250

`tests/faults/test_outages.py` ran at 250 hospitals on 8 cores, at 20 questions a second. Three of its four tests passed at once. With a third of the nodes down, hubs refused within 9 ms, and answered 3.2 s after their return.

**`member retire` failed.** It gave one order for each of 101 hospitals, 16 at a time and at any hub, and each waited for nodes that were gone. That took 41 s in a run that was cut short. In the next, the machine's disk stalled,
and the command ended half way, saying that nothing was changed. It now gives one order for up to 200, which takes effect whole or not at all. The calibration began 7 s into the test, which passed. That run had no stall, so it shows the time and not a tolerance of stalls.

## On 30 cores, after the third pass

Three calm loads of 500 a second had a p99 of 80 to 92 ms, and all 15,010 questions of a burst were answered. The busiest hub's peaks added up to 1,352 MiB.

**The load in which 12 nodes had just been paused had a p99 of 446 ms**, though the burst after it, with the same nodes paused, had 159. I did not trace it. The likely cause is the check of a proposal to mute them, which comes 5 s after they go.
It unpickles about 50 MB of labelled replies, and decides about 1,000 sets in a thread, which takes the GIL at each of the loop's reads and writes. The refused proposal returns every 5 minutes.
That check should move to the muting child, or onto the loop in turns. My earlier loads with paused nodes lasted 4 or 5 s, and so ended too soon to show it.
