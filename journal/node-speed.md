# Where forty nodes' processor time goes

The aims were half of 0.1.0's processor time at 300 questions a second with a p99 of 15 ms, and twice
its highest rate. The time came to 0.53, and the other two were missed with lists.
[hub-speed.md](hub-speed.md#one-machine-up-to-release-030) has the full-size runs.

`experiments/node-speed/either.sh` runs one benchmark on either version, at e71d01a. For those runs, the
liars' first period was cut from 15 s to 12, and the doubled rate was left out. Runs of 6 s end before
the traffic's first burst. Other figures here are single runs on a busy 32-core machine, with 30,000
notes a hospital, unless they say otherwise.

## A question costs far more in a cluster than in a loop

Scoring a list took 160 µs in a loop, but a node spent 740 µs on each question at 300 a second. `perf` on
twelve running nodes showed why. Two thirds of the time was the interpreter, a tenth NumPy, a tenth the
kernel, and 2% our own C. The profile was flat, and led by dictionary and set lookups. A node wakes for
one question with cold caches, so what counts is how much different code and memory it touches.

| Step | µs a question, in each honest node |
|---|---|
| The profile scorer in NumPy, with clients taking turns among three hubs | 740 |
| The question's vector, the nesting of names and the products in C, over bytes | 400 |
| All clients on one hub, which then gathers questions for 2 ms | 320 |

The C gives the same scores to the bit, and `tests/search/test_native_scoring.py` holds it to plain
Python. The awkward part was `math.fsum`: rarities lie on a grid, so a 128-bit integer sums their squares
exactly. The scorer also called `fstat` 18 times a question, to guard files that a cached profile never reads.

To compare small changes on a busy machine, I gave every fourth node of one cluster a different variant,
and read each node's processor time. The hubs gathered for 6 ms, unless they were quiet.

| µs a question | 300/s, three hubs | 300/s, one hub | 2,000/s |
|---|---|---|---|
| Lookups by `map` | 458 | 263 | 131 |
| **Lookups that prefetch every value before touching any** | 433 | 240 | 117 |
| The same, with `malloc` for Python's objects | 448 | 255 | 125 |
| The same, on huge pages | 444 | 242 | 120 |

## Long questions and large catalogues

`experiments/node-speed/catalogues.py`, on one hospital of 2 million notes, at c82430e and d408c74. These
are µs a reply with warm caches, before and after.

| | A short question | 400 words |
|---|---|---|
| A list of 50 | 180, 23 | 463, 159 |
| A catalogue of 100 | 63, 17 | 261, 161 |
| 500 | 93, 23 | 320, 194 |
| 2,000 | 67, 33 | 411, 196 |
| 20,000 | 179, 126 | 543, 438 |

Preparing 20,000 conditions takes 4 s. `qsort` was about a third of a long question, and a merge sort
without branches took a list from 225 µs to 159. A large catalogue's cost is now the postings of common
words, and three passes over all its conditions.

## Wrong guesses, and what was left alone

- **I expected names inside other names to be rare**, and planned to leave them in Python. Every synthetic
  list has ten, and real lists of look-alikes will too.
- **Familiar texts are not familiar profiles.** A profile depends on the longer names beside it. A review
  found that new combinations of familiar names took 12 ms each on the event loop. `is_prepared` now looks
  for the profiles themselves.
- **I planned a leaner TLS transport.** uvloop's is already compiled, writes at once and avoids an exception
  on each read. With OpenSSL it was a tenth of a node's time after the changes above, so I built none.
- **A receipt and its reply stay two writes.** As one, the receipt's timing would depend on the question.
- **Python's plumbing around the scorer** is 6 µs a question in a warm batch, so calls were not merged.
- **Idle nodes** take 0.25 cores for all 40, in heartbeats and looks at the disk. One shared tick would
  save part of that, and would change when silence is noticed.

## What remains

**Gathering for longer is the next saving.** On a quiet machine with 100,000 notes a hospital and 8 liars,
one hub took 4.3 cores in all when it gathered for 4 ms, and 4.1 for 6 ms. Version 0.1.0 took 10.3. The
p99s were 23 and 20 ms. These were single runs, sent straight to one hub, so the rule was not changed.

**One hub trades the wait for processor time.** Its loop is busy for about 5 ms with each batch, so at 300
a second batches queue behind each other. Version 0.1.0 showed the same: its p99 rose from 22 to 36 ms on one
hub. The two halves of the target pull against each other until a send costs the hub less.

**The highest rate is not set by the nodes' time.** With stalls, the p99 passes 100 ms while half the
machine is idle and the median is 17 ms. I did not find out why, and did not run today's ladder without
stalls. The suspects are a resumed node's backlog, and a node that is paused between a receipt and its reply.

**Liars' first seconds are slow**, with a p99 of 0.3 to 1.4 s where 0.1.0 had 19 ms. The hubs build new tables
then, and the scripted liars start cold and fetch each epoch. I did not separate the two. The liars'
processes are also a quarter to a third of all the time that is measured.

## The version before 0.1.0

These runs were at a privacy floor of 1.
`baseline` is the git tag of the first whole version, which searched with tantivy. Timed alternately
with later commits on the same data, it can't hold this size.

| Three runs each | `baseline` | 0.1.0 |
|---|---|---|
| p99 at 50 a second | 148 ms, 201 ms, and one run that refused 26% | 10, 13, 11 ms |
| Cores at 50 a second | 20–26 | 1.6–1.8 |
| Answered at 300 a second | 3–4% | All |
| One hub with free scorers, answered at 2,000 a second | 91–98%, with p99 0.5–2.5 s for those | 99%, with 0.13–0.20 s |
