# How many questions go in one call

**Decision:** a node learns what each further question adds to a call of `score_batch`. It keeps a call within 45% of the deadline, and reports its capacity for calls of that size.

## The problem

A node took up to 32 waiting questions for a call, and told hubs that it could score 32 in its median call's time. That is true of a server whose time doesn't depend on the batch.
If each question adds 40 ms, the report was up to 32 times too high. Hubs let a flood in, and the next call took three deadlines, so everything in it and behind it was late.

## The figures

Simulated: 3 hubs, 4 nodes with a budget of 1, a node's default `concurrency` and `batch_size`, the product's client, and `Served` of `tests/faults/scorers.py`. The *most* is the rate
with the largest batch of which two fit in 90% of the deadline. Each cell is one run of 2.5 to 8 s, and gives the share of the most that was answered at three times that.
In brackets are the questions that were refused after nodes had seen them.

| A call, ms | Deadline, ms | The most | Before | After |
|---|---|---|---|---|
| 40 for each question | 400 | 25 | 11% (230 of 360) | 71% (20) |
| 100, and 50 for each | 1,000 | 15 | 21% (176 of 360) | 70% (24) |
| 100, and 5 for each | 400 | 89 | 108% (54 of 666) | 94% (14) |

At four fifths of the most, both answered nearly all in those runs. In a longer one, with callers that [gathered](holding-the-peak.md#gathering-not-kept), the old code collapsed there too, to 10% in the first row.
With such callers, the new code answered 87%, 69% and 86% in the three rows. With a limit of 30% of the deadline it was 93%, 50% and 46%, since the last two servers gain much from larger batches.
Servers that take 300 ms for any batch, or 40 ms and 2 for each, gave 93% and 97%.

A replay has a long deadline, and its call would hold live questions up. So it is sized by the live deadline too.

## What is still missed

- Some questions are still refused late, and in the first two rows 18% and 45% of the flood's answers lacked a node. Each hub fills the room that it last heard of, unaware of the others.
- A node that has not yet made calls of unlike sizes takes batches for free, so its first large one can be late.
- A call of 300 ms needs a deadline of over 600, since a question may just miss one. A calibration's `needed_ms` gave 304.

## One scheme of admission: a design, not built

The [several mechanisms](plug-in-floods.md#why-there-is-still-more-than-one-mechanism) and their known issues remain. Most guess at the hub what only a node knows. In their place:

- Each node grants each hub *credit*, in seconds of its scorer's time, with every reply: its part of what would end within the deadline. The parts follow the hubs' recent use and sum to the whole, so hubs can't overfill it together.
- It also gives each share's usual cost, as `node/shares.py` already measures it.
- A hub admits a question if all but the budget of nodes have credit for it, and tokens take turns for that credit. A node without credit is skipped, which replaces relief.

Credit returns only as work ends, so a sudden slowdown closes the door within one call. That would replace the limit on places, the lag, the room and the discount. The loop's own queue stays, since it shares another thing.
