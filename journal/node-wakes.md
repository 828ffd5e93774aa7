# What a node spends on each waking

Forty nodes took two thirds of the cores at 300 questions a second, where the whole consortium may have 4. They now take 29% less, and **that target is still missed**.

    python benchmarks/path.py WORKLOAD FOLDER calm liars --seconds 6

That is 40 general hospitals of 50,000 notes (seed 412) on a quiet 32-core machine, three runs each, alternately. The later commit also has some changes to the hubs.

| At 300 a second | a099b03 | f7dfddd |
|---|---|---|
| Cores for 40 honest nodes | 5.0 to 5.5 | 3.6 to 3.8 |
| Cores for 8 hiding liars | 2.8 to 3.1 | 0.9 to 1.0 |
| Cores in all, with liars and stalls | 9.0 to 9.7 | 5.5 to 6.0 |
| p99, calm, ms | 45 to 51 | 41 to 47 |
| p99 with liars and stalls | 53 to 58 | 43 to 54 |

## Each change by itself

`benchmarks/node_wakes.py` gives the nodes of one cluster different source trees, so that they are timed at the same moment. These runs had 24 or 40 nodes on three cores of a very busy
machine. So compare only within a row. Each is one to three periods of a few seconds, in µs for a batch.

| Change | A small batch | A batch of 60 |
|---|---|---|
| **One short step.** A link remembers its terms, a batch is read in one native call and scored in another, and one search shows that no form needs rewriting. | 480 to 386 | 2,516 to 1,723 |
| **Fetching all of a feature's weights ahead**, and not only the first eight | 678 to 651 | 3,426 to 3,200 |
| **Finding features by hash**, for 8 to 16 more bytes each | 662 to 612 | 3,207 to 2,975 |
| **A list's profiles looked up once, and its reply packed natively** | 617 to 544 | 4,828 to 3,422 |
| **Four looks at the disk in one waking**, which takes an idle second from 3.4 ms to 2.9 | 411 to 407 | |
| Leaving out [the node's record](node-record.md), to see its cost | 459 to 449 | 3,169 to 3,124 |
| AVX-512 clones of the passes over all conditions. Taken out. | 651 to 662 | 3,200 to 3,207 |
| `MADV_COLLAPSE` on the heap, which a quarter of the blocks accepted. Not kept: it needs a raw system call and more memory. | 4 to 7% less | 3% less |

The second and third changes gave the same bytes for 20,000 questions. The native reader is held to the Python one by a property test. A hiding liar went through a job and dozens of NumPy calls.
It now edits its own reply's bytes, and a test holds that to the lie that studies use, within one level.

## What is left

I expected the first change to halve a waking, since the interpreter was 56% of it. It saved a fifth. With cold caches, the first use of anything costs microseconds, and
the calls that went had shared most of their code with those that stayed. To see the floor, I cut the path short at two places, in one run:

| A lone question | µs |
|---|---|
| A fixed frame, written straight from the socket's callback: the kernel, TLS, the loop and the node's idle duties | 161 to 180 |
| With frames, messages, the clock and the record, but no scoring | 261 to 289 |
| The whole | 384 to 430 |

So native code from frame to frame could save about 100 µs, which is a quarter of a lone question. I did not build it. It would state the framing, two messages and the record's format a second time, in C.

The larger lever is the hubs', since a node pays for each batch that any hub sends. Plug-ins share the remembered terms, but one in threads still takes a job and two hand-overs. I did not time those.
