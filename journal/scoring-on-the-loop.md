# A calibration's scoring, on the hub's loop

**Decision:** spend less of the loop on each case and reply, and keep the ceiling of 150,000 replies a second.

Scoring 25,000 cases at 250 nodes took 51 s, and the nodes' work would fit in 10. The hub's loop was blamed, but 42 s of that is the ceiling.

The loop did three needless things. It read each case again, though the choice of cohorts had read it in a thread. It encoded each case for each node. And it checked each reply in Python.
The first is paid for each case, so it matters most in small consortia. I found it last, because my first benchmark had questions of four words.

[scoring_time.py](experiments/reply-bytes/scoring_time.py) asks the calibrating hub 50 questions a second meanwhile. Old and new ran in turn.

| | Scoring, s | The loop, s | Live p50, ms | Live p99, ms |
|---|---|---|---|---|
| 10 nodes, 20,000 cases, three shared cores: before | 10.7, 10.4, 10.6 | 5.1, 4.8, 5.0 | 53, 47, 51 | 111, 115, 105 |
| **All three mended** | 10.2, 10.2, 10.2 | 2.8, 2.8, 2.9 | 20, 20, 25 | 64, 70, 67 |
| 250 nodes, 15,000 cases, 32 quiet cores: before | 29.7, 29.2, 29.6 | 21.0, 18.4, 20.0 | 87, 68, 83 | 161, 131, 144 |
| The last two mended, and twice the ceiling | 21.8, 19.8, 20.7 | 17.6, 15.1, 16.2 | 154, 153, 173 | 310, 287, 322 |

By themselves, with 250 stand-ins and no sockets, the last two took a reply from 3.5, 2.5, 3.4 and 3.6 µs to 1.7, 2.5, 2.8 and 2.6, on busy cores.

A higher ceiling saves 9 s of a rare job and doubles the live wait, so it stays. What landed was not timed at 250 real nodes.

**What stands in the way.** The loop still takes about 4 µs for a reply there, counting the live load. And the hub must take in 6 million whole replies, which is 4.8 GB, to keep one byte of most:
a node can't be told which condition is the answer. Scoring in 10 s needs about 4 Gbit/s and a second process with links of its own, or the cases shared among the hubs.
