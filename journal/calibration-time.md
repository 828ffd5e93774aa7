# Where a large calibration's time goes

## The problem

Version 0.1.0 took 95 s for 25,000 questions at 40 hospitals, and the aim was 30 s. Spare places had since added
three sets of floors to each build. A muting's epoch, which needs the same build, should be ready in 3 s.

I scored the questions once, without a cluster, and timed each stage alone on that calibration. These are CPU
seconds on a busy machine, with the synthetic workload at a privacy floor of 5.

| Stage | Lists | Open | What was done |
|---|---|---|---|
| Reading and checking the file | 1.7 | | Nothing |
| Asking, at the ceiling of 500 a second (wall time) | 50 | 50 | [A higher ceiling](calibration-pace.md#a-higher-ceiling) |
| Encoding or decoding 200 MB, each time | 0.5 | 0.3 | Nothing |
| Each node's support for the answers, each time | 0.3 | 2.8 | Read from the sparse replies: 0.3 |
| Choosing the power, which does that three times | 1.6 | 9.0 | The same: 2.3 |
| The table | | 38 | Shared threads |
| Floors for 3, 2 and 1 spare places | | 11, 6 and 5 | Shared threads |

The build ran on two threads, table first. And it ran twice in a row: on the proposer before saving, and then on
the other replicas.

## The second build

The proposer built first for two reasons: to refuse a smallest cutoff of zero, and to store the usual set size for
an alert. Neither needs the table.

A cutoff can be zero only if as many answers as the rank have no more supporters than the budget. Counting them
takes 0.3 s. If they are fewer, the epoch is saved at once and all replicas build together. Otherwise the proposer
builds first, as before.

The alert fires at three times the usual size, so the muting policy's estimate is close enough. It is not where no
table fits: floors can give several times the exact size, and the alert would fire on a quiet day. There the
proposer still builds first. Sending the built table to the others was not tried, since it only replaces their
build with 220 MB on the wire, and they would still wait for the first.

An automatic muting also still builds twice in a row, because its proposer checks the real sets before it proposes.

## Floors on several threads

Running the table and the floors side by side was not enough. At 2,500 questions the table takes 4 s and the deepest
floor 7 s, all in one chain of attempts, of which one takes 60% of the work.

| Option | Outcome |
|---|---|
| Less work for floors | A quarter of the work lowered the flat floor from 2,878 to 2,763. Rejected: sets would grow. |
| Attempts in parallel | On paper only. The longest attempt bounds the gain at 1.7 times. |
| Each thread searches its own branches, and all stop at a shared count of work | On paper only. Whether a refutation or the end of the work comes first would depend on timing, so replicas could differ. |
| Pause after a slice of work, hand back the open cases, and charge slices in search order | Shipped |

The last gives the verdict and the work left of a single thread, so every floor and checksum stayed as it was. I
compared the checksums before and after at 2,500 and 25,000 questions. Slices that run ahead of a refutation are
wasted. With 8 threads the whole build used about 20 core-seconds where one thread used 17, on a machine whose load varied.

A build takes half of the cores, from 2 to 8. Running it at a low priority on all of them looked better, but a
thread that is put aside while it holds the GIL would stop the hub's answers. That was not tried.

## What didn't work: a faster table

`perf` put a third of the fill in loading each question's takes, and a third in counting the values below a probe.
The loads looked like misses that a better order would avoid, and the count looked bound by one running sum. I read
each question's takes once for the whole block, and kept four sums. A 33-node table on 25,000 questions took 11.5 s
before and 11.6 s after, with the same profile. The data is simply larger than the cache, and the vector units were
already full. I removed the change.

The fill's cost is the table's entries times the questions near a cutoff, so it grows with the calibration. A muting
of one node on 25,000 questions needs most of that again, and no arrangement of 8 threads fits it in 3 s. That would
take a different method: for example, cutoffs computed only when a decision needs them.

## What is left

Both [targets are missed](../docs/results.md). In one busy run, asking and tuning took 21 s, copying
200 MB to the replicas 3 s, and the build 11 s.

The most promising lead is the pace. On a quiet machine, one calibration of 2,500 questions on nodes that had just started
took 37 s and ended at 198 a second. That is what the slow rise gives after a fall to the lowest rate at the very start.
The likely cause, not confirmed, is a node that was still profiling its first candidates. A slowdown should be forgotten
once the node has kept up for a while.

With a catalogue of 20,000 conditions, of which 2,000 are rare and never excluded, 10 hospitals on a busy machine
calibrated in 11 to 14 s, against 3 s with 100. Every other command but `evaluate` took under a second. But at 300 questions a
second p99 was about 1 s. Whether a hub or the load generator was the limit is not known.

## A parallel build holds up live answers

Building all depths and floors side by side halved the build, and nobody had asked questions during it.
Each row is two mutings by an operator, on 2,500 questions, with 40 nodes and 3 hubs on one idle 32-core
machine. The p99 is over 9 s at 300 questions a second.

| Build | The muting takes | p99 |
|---|---|---|
| Side by side, 8 threads | 2.8–3.1 s | 400 and 776 ms |
| The same, with no quadratic proof | 2.7–3.1 s | 451 and 547 ms |
| The same, with one quadratic proof at a time | 3.7–3.8 s | 398 and 545 ms |
| The same, with the threads at the lowest priority | 3.8–4.1 s | 849 and 1,043 ms |
| **Side by side, 4 threads** | 4.4 s | 156 and 206 ms |
| One floor at a time, 8 threads | 7.4–7.5 s | 37 and 43 ms, but the run ended before the build did |

A profile showed the build's threads holding the GIL for two samples in three, most often in the quadratic
proof. So I blamed that proof, and leaving it out changed little. Lower priority made things worse, as it
would if a thread loses the processor while it holds the GIL. The likely cause is the GIL, since each
of the hub's TLS calls must win it back, but I did not find which steps matter.

Four threads are a compromise between ending a flood and the wait. A build in a child process, which hands
the table back in shared memory, should avoid the choice. It was [built later](table-builds.md).
