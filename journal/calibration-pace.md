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
