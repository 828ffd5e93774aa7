# The search index: tantivy, impact order, or shuffled postings

**Decision:** our own index, with a budget of 8,192 postings taken from lists in a fixed shuffled order.
At 2 million documents it costs a 48th of tantivy's CPU, and its sets are 7% larger.

## The problem

Forty nodes at 300 questions a second make 12,000 searches a second, and the whole cluster should fit in
8 cores. The first version used tantivy and took 6 to 9 ms a question at 2 million documents: 70 cores or
more. A synthetic question has about 14 useful words, most of them in tens of thousands of notes or more.

## What was built

    pip install tantivy==0.27.0
    python journal/experiments/search/indexes.py synth:2000000

All ran on the same 40 hospitals of 2 million documents, with the same weighting and 4,000 questions.
Sizes are no attack / flood after zero calibration, at power 2. Times are mean CPU for a whole `score()`
on a heavily loaded machine, so compare them only with each other.

| Index | ms a question | Average is right | Set size |
|---|---|---|---|
| tantivy: exact BM25 | 8.58 | 86.9% | 1.71 / 5.98 |
| Impact order, the highest 8,192 postings | 1.12, mostly choosing them in NumPy | 82.1% | 2.59 / 10.22 |
| Impact order, 8,192 shared among the words by rarity | 0.20 | 59.0% | 4.58 / 36.66 |
| Shuffled, 1,024 | 0.10 | 84.9% | 2.22 / 7.16 |
| Shuffled, 2,048 | 0.11 | 85.7% | 2.04 / 6.74 |
| Shuffled, 4,096 | 0.14 | 86.1% | 1.90 / 6.47 |
| **Shuffled, 8,192** | 0.18 | 86.6% | 1.83 / 6.38 |
| Shuffled, 32,768 | 0.48 | 86.8% | 1.73 / 6.17 |

All but tantivy use their postings only to pick 80 notes, which are then scored in full from their words.

**Impact order was the plan, and it lost.** Where most words occur once in a note, a posting's impact
depends only on the word's rarity and the note's length. Taking the highest impacts spends the budget on
the rarest word or two, which may be strays. Sharing the budget among words reads only the shortest notes,
which have the fewest findings.

Shuffled order works because a diagnosis has many notes, and any fair sample of them votes the same way.
Every list follows the one order, so their starts cover the same notes and the sums there are complete. A
rare word's list is short and is read whole. The cost is a unique best match on common words alone, which
will usually be missed. A node must not rely on one patient anyway.

## Does it hold on real text?

The public workloads have about 250 notes a hospital, so the budget hardly binds: Banking77 gave
4.22 / 14.63 against tantivy's 4.29 / 14.65, and CLINC150 1.83 / 6.36 against 1.81 / 6.50. To make it bind,
`pooled.py` puts all their notes in one index and shrinks the budget. Top-1 accuracy, Banking77 / CLINC150:

| Postings | 128 | 512 | 2,048 | All |
|---|---|---|---|---|
| Shuffled | 80.0 / 93.5 | 83.2 / 94.5 | 86.5 / 95.2 | 87.4 / 95.5 |
| Impact order, the highest | 76.9 / 91.9 | 82.8 / 93.7 | 86.4 / 95.3 | the same |
| Impact order, shared | 78.8 / 91.7 | 81.0 / 93.4 | 85.5 / 94.9 | the same |

Shuffled is level or ahead, by far less than on synthetic notes. No real corpus of millions of long notes
was at hand. There, repeated words would make impacts more telling, and the gap might close or reverse.

## Trying to win back the 7%

`shortlist.py synth:2000000`: a shortlist of 240 gave 1.80 / 6.20 for 30% more time. Ten patients gave
1.83 / 6.32. Sharing by the square of rarity gave 1.82 / 6.27, and by its root 1.84 / 6.35. None was worth a
change on one draw. Set size comes before speed in this project, but exact search can't serve the full
load at all. `POSTINGS_BUDGET` is the lever if cores are to spare.

## What is in C

Only the query's loops: summing postings, scoring the shortlist and finding mentions. The index is built
with NumPy and its lexicon is SQLite. tantivy's snapshots were about 40% smaller, and
took about as long to build.

Two faults showed up on the way. A truncated postings file made every word look too rare to search, and
the node answered zeros, which count as an opinion; the manifest now records each file's size. And a
reference cycle kept a retired snapshot mapped, which a memory measurement of 2.2 GB gave away.
