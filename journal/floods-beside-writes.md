# Floods beside writes

**Decision:** writes were made cheaper, and the queue's throttle stays as it is. **The target is missed**: at three times its most, with writes beside, a hub should answer 90% of that, and answers about 20%.
This follows [holding the peak](holding-the-peak.md).

## The problem

At full size, a flooded hub answered 137 to 727 a second beside a few writes, and 1,105 to 2,211 without. `benchmarks/flood.py` repeats that with one hub on one core, 20 nodes,
and a flood that never asks again. Its most is 1,000 to 1,100 a second. Of 3,000, it answered 565 and 708, and with writes 157 and 204.
The writes are about 7 confirmations, 8 reads, an erasure and an order a second. Every figure here is from a busy machine, where equal runs differed up to twofold.

## Where the time went

The writes alone took 0.47 of the hub's core. [Timing each task](experiments/floods) showed why.

- An order raised the mark several times at each hub. Each rise was announced to every node, which stored it, and sent every hub a pin before and after.
- Each pin woke about 24 tasks, as did each step of the replicas' exchange. Each time, the hub checked every node's certificate and worked out its routes again.
- A new token writes eight keys. They fell in eight pages, from each of three replicas, so a node synced over 20 files for it.
- Each confirmation [decoded a second's summaries](bugs/finding-one-record-decoded-all.md) twice.

## The changes

Each row is one run before and one after, and the last two had about 500 tokens.

| Change | Alone |
|---|---|
| A pin that is only an echo wakes only those who wait for echoes, and a step of the exchange wakes nobody who waits for links | The loop's time for the writes fell from 0.40 of a core to 0.27 |
| One order's keys share a page, and a node does not verify its own pin again | A node's time for an order fell from 54 ms to 38 |
| A mark with no probe waits 0.25 s for more | From 38 ms to 21, and from 20 pins to 6 for each node and hub |

Together, with 3 hubs and 20 nodes on five cores, from no tokens, in three alternate runs. CI began during the last.

| | Before | After |
|---|---|---|
| One order, ms | 269, 289, 299 | 138, 130, 137 |
| Its processor time at each hub, ms | 134, 143, 144 | 72, 71, 77 |
| At each node, ms | 37, 41, 44 | 13, 13, 14 |
| Orders a second, from 32 callers | 12, 14, 13 | 24, 20, 22 |
| One confirmation, ms | 33, 33, 35 | 29, 27, 65 |
| Confirmations a second, from 32 callers | 70, 63, 67 | 76, 77, 65 |
| Answered of 3,300 a second, with writes, in two runs | 184, 167 | 223, 168 |
| An order's wait in that flood, ms | 1,458, 1,224 | 767, 671 |

So orders are twice as quick, but **the flood gained next to nothing**. The first test of 1,500 tokens was not run again, and one log for a node's pages is still unbuilt.

**The cost.** Nodes hear of an order that is not acknowledged, and get the other replicas' pages of any, up to 0.25 s later. After an upgrade, each replica replaces its pages once.

## The throttle

It gives a flood less until turns take 10 ms. Writes lengthen turns, so the flood gets two questions a turn, and the fixed costs of turns and sends take the rest.
I first took the writes' own cost for the whole cause. The last table shows that it is not.

One hub took these settings in turn, for 1.5 s each. A cell has the mean answered a second over 6 to 12 turns, and the median wait in the hub, in ms.

| | Of 1,500 | Of 3,300 | With writes | With writes, again |
|---|---|---|---|---|
| As it is | 736, 57 | 715, 54 | 315, 62 | 341, 71 |
| Turns of 20 ms | 629, 57 | 640, 53 | 464, 81 | 448, 79 |
| Those, and slices of 6 ms | 835, 105 | 851, 102 | 529, 123 | |
| Twice the gap between sends | 652, 60 | 879, 67 | 404, 85 | |
| [At least four steps a turn](experiments/floods/least-steps.patch) | | | | 368, 80 |

Turns of 20 ms gain a third to a half beside writes. But they take the longest wait in `test_questions_whose_cost_comes_in_later_turns_are_shed_as_promptly` past its 0.15 s, to 0.26,
and every other caller waits those turns too. I left that trade unmade. Four times the turns and slices gave 520 and 558, with waits of over 400 ms.

## What stands in the way

- **A refusal takes about 80 µs**, against 850 for an answer. By `perf`, 33% of that is the kernel's, and 56% is Python with a flat profile. At three times the most, that alone allows about 80%. To reach 90%, refusals must leave the loop.
- **A hub that sheds is less efficient than one that does not.** Offered 1,100, it answered 530 to 830, though refusals took under 5% of its time. Short turns mean twice the sends, each with half the questions.
- **The writes still take 0.39 of a core** with their threads, by the run after the first change.

The client library keeps much of a flood to itself. Through it, 551 were answered of 6,000 and 556 of 9,000. Of 5,000 during a bridge, with writes, 212 were. Each is one run.
