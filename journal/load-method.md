# How `bench` and `evaluate` load a cluster

They want opposite things. `bench` must not adapt to the cluster, or it hides the slow moments.
`evaluate` must adapt, or its own load makes honest nodes late and changes the sets that it measures.
All figures are single runs on a 32-core AMD EPYC VM that was busy with other work.

## `bench`: an open loop, in processes of its own

`experiments/load-method/generator.py` pauses a do-nothing server for 1 s in a 10 s run at 300 a
second. A caller that waits for each answer sees one slow question, and reports a p99 of **5 ms**.
The open loop, timed from when each question was due, reports **918 ms**. So the schedule is fixed
before the run, and a refusal is an infinite wait: otherwise shedding load would improve the p99.

A sender costs 0.3 to 0.5 ms of CPU a question, so there is one process for each 1,000 a second. At
10,000 a second, 11 processes sent all 99,941 questions and got every reply:

| Machine's load average | Route | p50 | The generator's own p99 lag |
|---|---|---|---|
| 40 | client library | 10 ms | 429 ms |
| 39 | straight at one server | 9 ms | 109 ms |
| 66 | client library | 67 ms | 695 ms |
| 64 | straight at one server | 511 ms | 2,402 ms |

So the rate is offered, but it needs about 5 free cores, and these runs had none. Their tails say
nothing about a server. That is why every report gives the lag, and says so when it is over 5 ms.
The lag stays in the waits, since subtracting it would flatter the result. The first version of this
experiment used an aiohttp server that also had to compete for CPU, and lost 23% of the direct run.

Sets are checked after the run, because a table takes seconds to build. During it, only 100
questions carry a trace. The check shares the search kernel with the hub. A plain scan of 100 million
groups for each candidate would not, but is too slow for every run, and the kernel's own tests do
that. The check does catch a wrong table, wrong sharpening, a mixed epoch or a miscounted node.

## `evaluate`: a window steered by the median node

The usual signal, the answer's wait, is useless here: a stalling liar pins it to the deadline on an
idle cluster. The median node's wait, from the trace, can't be moved by a minority.

`taskset -c 28,29 python experiments/load-method/evaluate_pacing.py WORKLOAD`: 43 processes on 2
shared cores, 1,500 questions, a 400 ms deadline. The runs differ in the machine's other load, so
compare within a run.

| In flight | Run 1: no liars | 8 stall | Run 2: no liars | 8 stall |
|---|---|---|---|---|
| 16 | 22 s | 44 s | 14 s | 40 s |
| 256 | 21 s, **128 refused** | 18 s, **82 refused** | 9 s | 18 s, **169 refused** |
| Steered, using a tenth of the slack | 39 s | 57 s | | |
| Steered, using 40% up to 16 in flight, then a tenth (shipped) | | | 19 s | 32 s |
| The same with an ask token, and so no trace | | | 19 s | 42 s |

Only the window of 256 was ever refused. The first steered version was too timid, since two cores
need a queue to stay busy. A still earlier one used a quarter of the slack at any size. On 32 cores
it pushed honest nodes' p99 to 200 ms, which spoiled the report's own table of lateness.

On 2 cores a fixed 16 is about as good as the shipped window, and simpler. But it can never beat
1,500 × 0.4 s / 16 = 37.5 s under stalling on any machine, or 190 s with 2 s scorers, and it can't
back off on a slower cluster. Questions are also spaced out, since answers that all end at the
deadline would be replaced in a burst.
