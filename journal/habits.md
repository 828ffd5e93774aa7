# A node repeats itself natively

**Decision:** once Python has served a live batch, native code on the event loop serves later batches that differ only in their questions and times. `node/habits.py` has the design.

## The problem

Forty nodes took 4.1 of the main job's 6.4 cores. `perf` on 40 nodes that each woke for 1.5 questions gave:

| Interpreter | Kernel | Scorer | OpenSSL | C library | uvloop | msgspec |
|---|---|---|---|---|---|---|
| 51% | 20% | 9% | 7% | 6% | 3% | 3% |

The cost follows the number of distinct functions and objects that a waking touches, since all are cold. [Making the Python shorter](node-wakes.md) had saved a fifth.

## Options

| Option | Verdict |
|---|---|
| A thread that serves the links, like the hub's pump | No. It would reply while the loop changes the pin, so the fence would need a lock. |
| Native TLS, and one flat Python function | Not built. By the earlier cuts of the path it saves about a quarter, and it merges five modules. |
| The whole of admission and the record in C | No. Every decision would be written twice, and the simulator would run the copy that nodes don't. |
| **Python decides once, and C repeats its bytes** | Chosen |

Python encodes the batch, the record's entry and the reply with holes in them. C compares all the rest byte for byte. So a new field in a message needs no change in C: a batch with another value in it just doesn't match.
C does know the six fields of a question, the two frames' headers and how to append. `tests/node/test_habits.py` holds its replies and entries to Python's, and fails if habits stop matching.

Habits end wherever a link's terms were already forgotten, so the fence has no second list of cases.

## What it gains

Half of 40 nodes formed habits and half did not, at the same time, on four cores of a busy machine (`HALVES=1 stages.py`, seed 17, 100 a second to one hub).
These are µs of a node's whole process for a question, idle duties included, in batches of about 2.5.

| Without | With |
|---|---|
| 312, 328, 329 | 238, 271, 250 |

That is only a fifth, since at 40 batches a second the idle links and the record's flushes weigh much. With all three hubs asking, 90 lone questions a second took 300 µs each.
Python's own steps were a fifth of that: 6 batches a second that renewed a habit, the flushes, and the ticks. [The pump's entry](pump.md#on-a-quiet-machine) has the main job.

## Wrong turns

- **The first hole was forty bytes of 0xc1.** A number that ends in that byte, such as 193, would have moved the cut by one and spoiled the entry. The hole now begins with a zero.
- **A habit was first renewed only when it ran out.** After the record had moved to a new file, every batch then went to Python for the rest of the half second. Now any batch that Python serves renews it.

## Not covered

Lists, plug-ins, batches of over 32 questions, and nodes that keep text or don't require their record all take Python's path as before. So do the scripted liars, and every node in the simulator.
