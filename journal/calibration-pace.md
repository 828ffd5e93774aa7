# How fast a calibration asks

## The problem

A calibration asked 500 questions a second, and slowed only when the first 32 replies were slow. Up to 8
healthy nodes that managed 350 a second fell behind, missed over half of the deadlines, and were muted as
`down`. Watching the quorum was deliberate, so that liars could not slow a calibration. It cost honest
hospitals their voice for the whole epoch.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| A lower default rate | Any fixed rate is too high for some plug-in, and makes everyone else wait. |
| A limit on questions that some node still owes | A silent node holds each for the deadline. 64 places give 160 a second, and a node that does 85 is still swamped. |
| Ask late nodes again | Calibration would no longer show that the best-informed nodes are the slow ones. |
| Measure each node's capacity with a burst first | It misses the share that live traffic takes, and a plug-in's cache makes the estimate too high. |
| Slow down whenever a node is late | Some hospital is always stalled, so every calibration would run at the floor. |
| Slow down to the rate at which a queueing node replies | Shipped. |

The last works because the same number tells the two cases apart. Twelve replies in a row that all queued
arrive at the node's capacity if it is overloaded, and all at once if it has just stalled. The first lowers
the rate, and the second can't. A node that is far away has a high least wait, so it shows no queueing.

The rate starts at 100 and climbs with each closed question, because the signal comes up to a deadline late:
from 500, a node that does 85 would lose hundreds of questions before the first sign.

In the simulation of `tests/hub/test_pace.py`, nodes that manage 350, 200, 85 and 40 a second answer over 97%
in time, also beside a silent node. I expected the run to take at most 1.5 times the slow node's own time.
Beside a silent node, whose deadline delays the signal, it took 1.6. The slow start costs one second.

Liars can feign a queue. The floor of 25 a second bounds that at 100 s for 2,500 questions, and the report
names the node that set the pace.

## Which slow nodes 0.5.0 goes on without

A hub can't tell an honest node that is slow from a liar that feigns it. So the calibration goes on without these nodes,
mutes them as `down`, and names them in its report:

- A node that is [still preparing the catalogue](../docs/concepts.md#calibration-and-epochs) when the wait for it ends.
- After the first 15 s, a node that could not score all the cases in 45 s, manages under 300 a second, and is not half as fast as all but the budget are.
- A node that has been silent for 3 s when the others finish, with under half of its cases scored.
- A node with a new snapshot or catalogue that stayed connected, and answered some of the cases but under half.

Once such a node is ready, the hubs [take it back](../docs/operator.md#when-a-hospital-changes) at its own pace.

## A higher ceiling

The ceiling of 500 a second made 25,000 questions take 50 s, so for them it is now 2,500. I expected to change one
number. But the old ceiling had been doing part of the pace's job: it stopped the climb just above a node that
manages 350. Without it, the rate went on doubling while a silent node held back the news for a deadline.

These are from the same simulation, each beside a silent node. A cell is the slow node's share of timely
replies over 2,500 questions. The last column is for 25,000 questions, with no slow node.

| Rise for each question, past 300 a second | Manages 200 | 350 | 500 | 700 | Asking takes |
|---|---|---|---|---|---|
| 1.5, as before | 97.5% | 95.9% | 94.3% | 92.0% | 12.6 s |
| 1.0 | 98.4% | 98.4% | 97.8% | 97.0% | 13.0 s |
| 0.7, shipped | 99.0% | 100% | 100% | 100% | 13.6 s |
| 0.5 | 99.5% | 100% | 100% | 100% | 14.3 s |

Two more things assumed a low rate. I found both by reading, before they failed.

- At 2,500 a second the fan-out sends about 50 questions at once, and a node replies in batches. Twelve replies
  in a row then arrive together, which looks like a stall that has ended. A run must now also span 80 ms of sending.
- The check that nodes repeat their scores asks some questions alone. Faster than 500 a second, the fan-out
  would have joined them to their neighbours, so that check keeps the old ceiling.

My first version gave every calibration the new ceiling. That was a mistake: 2,500 questions were then over in three
seconds, half of them in the last one, and a healthy node that stalled in that second lost most of its scores. The
ceiling is now a tenth of the questions a second, from 500 to 2,500, so up to 5,000 questions are asked as slowly as before.
