# What the fixes of 0.6.0 cost together

774ddf68 (0.5.0) and 4d39a260 were run in turn, three times each, on an idle 32-core AMD EPYC VM:

    concordance synth w --documents 50000 --seed 91 --indexed
    python journal/experiments/the-tail/with_lists.py w 15

That is 3 hubs and 40 nodes with the default settings, and 300 questions a second, open loop, 30% of them hot. Every question was
answered, and each of the 30 sets that were computed again in each part was the same.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Calm: p50, ms | 9.7, 10.9, 10.0 | 17.7, 13.6, 13.7 |
| Calm: p99, ms | 21.5, 26.6, 22.3 | 49.3, 36.1, 41.1 |
| Calm: cores | 6.1, 6.8, 6.5 | 9.0, 8.1, 8.1 |
| Calm: coverage and size | 97.9%, 1.56 | 97.9%, 1.56 |
| 8 hiding liars, just restarted: p99, ms | 120, 133, 135 | 171, 157, 147 |
| Those liars, and stalls: p50, ms | 11.4, 12.8, 11.7 | 17.4, 13.6, 16.7 |
| Those liars, and stalls: p99, ms | 31.0, 34.6, 31.6 | 47.7, 39.6, 48.9 |
| Those liars, and stalls: coverage and size | 97.1%, 1.76 | 97.1%, 1.76 |
| Calibrating on 2,500 cases, s | 9.8, 10.5, 9.9 | 11.7, 10.9, 10.4 |

The same runs with c06a7856 and seed 93 were less even, as the host was busy for at least the first.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Calm: p50, ms | 22.0, 10.6, 9.9 | 14.8, 13.6, 24.9 |
| Calm: p99, ms | 58, 27, 24 | 44, 44, 67 |
| Calm: cores | 8.4, 6.5, 6.3 | 8.7, 8.2, 10.1 |
| Calm: coverage and size | 97.7%, 1.67 | 97.7%, 1.67 |
| Liars and stalls: p99, ms | 40, 32, 32 | 46, 43, 62 |

For a while, nodes flushed their records before scores left. That [was undone](bugs/power-cut-lost-the-nodes-record.md). Here 40 of them share one disk. These runs are of 623c251f, with seed 94.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Calm: p50, ms | 9.7, 10.6, 10.9 | 16.7, 14.8, 17.9 |
| Calm: p99, ms | 23.0, 24.8, 27.0 | 39.7, 35.0, 43.9 |
| Calm: cores | 6.2, 6.6, 6.8 | 9.9, 9.5, 10.3 |
| Calm: coverage and size | 98.5%, 1.57 | 98.4%, 1.57 |
| 8 hiding liars, just restarted: p99, ms | 123, 126, 132 | 164, 176, 181 |
| Liars and stalls: p50, ms | 10.2, 10.5, 12.0 | 18.9, 17.2, 22.3 |
| Liars and stalls: p99, ms | 29.1, 27.4, 31.7 | 44.9, 41.2, 53.1 |

Without that flush, 7c1ef02c gave these, with seed 95.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Calm: p50, ms | 11.2, 9.8, 9.7 | 13.4, 14.2, 14.6 |
| Calm: p99, ms | 29.5, 26.9, 22.8 | 41.0, 43.8, 49.4 |
| Calm: cores | 6.8, 6.4, 6.3 | 7.9, 8.1, 8.4 |
| Calm: coverage and size | 98.4%, 1.55 | 98.3%, 1.54 |
| 8 hiding liars, just restarted: p99, ms | 126, 126, 127 | 193, 156, 153 |
| Liars and stalls: p99, ms | 31.2, 30.2, 27.7 | 46.8, 42.8, 45.5 |

The last source, 1cf484f3, gave these, with seed 97. Every question was answered, and no set that was computed again differed.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Calm: p50, ms | 10.3, 10.2, 9.6 | 15.8, 19.8, 13.1 |
| Calm: p99, ms | 25.0, 24.9, 22.4 | 43.7, 50.2, 41.7 |
| Calm: cores | 6.4, 6.4, 6.2 | 8.6, 9.4, 7.9 |
| Calm: coverage and size | 97.7%, 1.44 | 97.7%, 1.45 |
| 8 hiding liars, just restarted: p99, ms | 125, 129, 119 | 194, 150, 259 |
| Liars and stalls: p99, ms | 27.7, 30.5, 27.6 | 40.3, 38.8, 43.9 |
| Liars and stalls: coverage and size | 96.9%, 1.58 | 96.9%, 1.58 |

Two fixes were also timed alone, and their files in [bugs/](bugs) have the runs. Writing the nodes' replies before an answer leaves
added about 1 ms at p50 and 10 ms at p99. Writing a node's record before its scores leave took a lone question from about 370 to
510 µs of a node's time. The rest of the difference was not traced.

This workload has no copies, strata or drawn cases, so it does not show what the fixes to cases cost in size. That is in
[their file](bugs/unfair-samples.md), for a toy clinic only.

## The upgrade

`benchmarks/upgrade.py` took 3 hubs and 40 nodes from 774ddf68 to 4279da68, one process at a time, at about 50 questions a second. All
4,154 were answered, the longest wait was 1.03 s, and `explain` gave each of 167 answers again. That was one run, on a busy machine.

To 1cf484f3, all 3,707 were answered, the longest wait was 0.12 s, and `explain` gave each of 149 answers again.
