# One node's stall slowed the rest of a calibration

**Found by** [the outside check](../independent-check.md). Calibrations of 1,450 cases took 30 to 50 s, so calls timed out at a hub that it paused through one.

**Cause.** The pace takes twelve late replies in a row for a queue, and their spacing for the node's capacity. A stall that falls among late replies
stretches that spacing, as when a node is paused again just after it woke. The rate dropped to as little as 25 a second, and then rose by 7% a second to the
end. After the first 15 s, one such reading could also get a healthy node left behind, and muted.

**Fix.** The slow rise lasts only while that node's replies keep queueing, and for 1 s more. If questions that were sent after its first queue show one too,
it lasts 8 s more, and only then may the node be left behind.

**Tests.** Four in `tests/hub/test_pace.py`. In their simulation, 1,450 cases with one such stall took 11 to 21 s, and now take 7 to 8 s. With none they take 4 s.

**What failed**, in the same simulation, beside a silent node:

| Idea | Result |
|---|---|
| End a run at any gap of over a deadline | A swamped node has such gaps too. One that manages 40 a second answered 1% in time, down from 98%. |
| No caution at all after a first queue | A scorer with 150 ms batches answered 96% in time, down from 98%. |
| End the caution 8 s after the last drop, whatever the replies show | The same scorer answered 93%, together with the two above. |

**Cost.** Slow nodes are probed a little more. Of eleven kinds that the pace can serve, the worst loss was from 99.2% of replies in time to 98.1%.
