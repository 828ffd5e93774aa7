# Building tables beside live answers

## The problem

Three things were slow, and all came from where the work ran. A hub built its table in threads, so the p99 of live
answers rose to 300–1,800 ms during a calibration or a muting. It built on only 4 threads, to keep that down. And it
built everything again at each start, which took 3–16 s.

The figures here are from a 32-core AMD EPYC VM that others kept at a load of 30 to 110. So most are processor time,
which that load changes less than it changes waits. The workload is 40 synthetic hospitals of 20,000 documents, in an
open epoch of 500 conditions.

## Why a thread is the wrong place

The loop gives up the GIL at each TLS read and write, about 80 times a question. A thread that is running Python takes
it each time. So any thread that runs Python for a tenth of a second makes a slow tenth of a second, however finely
its work is cut. Work now goes to one of three places.

| Work | Place |
|---|---|
| Seconds of Python or NumPy | A child process |
| Python that must leave its result in the hub, such as decoding | The loop itself, a few items at each turn |
| One long call that releases the GIL: hashing, joining, reading, writing | A thread |

## Finding what held the loop

Waits said little on so busy a machine. I ran a probe in each hub, which logged the *processor time* of every turn of
the loop over 12 ms with a stack, of every call in a thread, and of every garbage collection. These are for 10,000
questions. The first row was found by reading, and the rest only after it had moved.

| What | Cost | Now |
|---|---|---|
| Checking the cases, choosing the cap, the build's Python, the size bound, the vocabulary, the muting basis, the choice of spot checks | Seconds, in threads | In the child |
| Decoding the request, with the collection that it set off | 60–116 ms | The child gets the body's bytes |
| Pickling the decoded request for the child, which was my own doing | 260–315 ms | The same. Candidates' texts come back once each. |
| Collecting garbage among the outcomes of all scored questions | 121 ms | Only the replies are kept |
| Counting each node's replies afterwards | Most of a turn of 55–120 ms | In the child |
| Encoding and decoding the calibration | 80 ms each, in a thread | 32 questions a turn |
| The support table of `GET /v1/epochs/N` | 141 ms in a thread | 32 questions a turn. Its JSON still takes one turn of 22 ms. |
| Starting a child through the loop, which forks | 16 ms | `subprocess.Popen`, which copies no pages |
| Deciding the muting policy's sample | Each second, in a thread | 8 questions a turn |

I had suspected the freeing of large buffers, the replays and the switch itself. Freeing 48 MB takes 5 ms, the replays
took one turn of 12–14 ms, and the switch never showed. An automatic muting still checks its proposal on up to 1,024
sets in a thread.

Afterwards, through two calibrations and two mutings on 4,000 questions, the longest turn that I saw once the links were up
took 21 ms. The machine was never quiet enough to show what callers gain: with no calibration at all, the p99 at 300 a
second was 114–233 ms. In the one run whose traffic met builds, it was 164 ms as usual and 273 ms beside mutings, on 14 cores
that were already short.

## Getting the table back

| Option | Outcome |
|---|---|
| A plain pickle | On paper only. It copies 220 MB under the GIL. |
| The child writes the file, and the hub maps it | On paper only. It fails on a full disk, and damage after the check would reach sets or crash the hub. |
| Shared memory | On paper only. A container often allows 64 MB of it. |
| A pickle with its arrays beside it, read from a socket in one call | Shipped. The same bytes are the file. |

The hub lays its search tree over the arrays again, which takes about 50 ms without the GIL. The child keeps the last
calibration, so a muting sends only a record. That costs the calibration's memory a second time.

I first gave the child a niceness of 10. That is a ninth of the usual share, and the machine's load then passed 100,
at which its serial steps would have crawled. It has 5, as the muting policy always had.

## The key

Replicas once differed because the key of the cache in memory lacked the causes of muting. On disk the same mistake
would also outlive an upgrade. A version number for the method relies on someone remembering it. So the key is the whole
record less its history, with a digest of *every* module in the package. Any upgrade costs one build. The child computes
that digest for itself, so a child that starts after an upgrade in place can't file its work under the old code's key.

Only the epochs in use are written. A trial or the explanation of an old answer would otherwise push out the table that
a restart needs. Nothing is synced, since a torn file fails its check. The check is keyed with the hubs' secret, because
unpickling runs code.

Killed hubs answered again after 1.1, 1.2 and 1.4 s, on 4,000 questions and 14 overloaded cores. Reading and checking
the table took 0.2 s of that, and starting Python most of the rest.

## Where a build's time goes

These are core-seconds, in one process on 8 threads.

| Stage | 4,000 questions | 10,000 |
|---|---|---|
| Choosing the cap | 0.9 | 1.0 |
| Filling the table | 6.5, now 4.0–4.7 | 14.2, now 10.5–11.7 |
| Proving the floors for spare places | 9–13 | 11–14 |
| The size bound | 0.45 | 0.4 |

The choice of cap was the suspect, and is a twentieth of the work.

The fill found each cutoff by halving a range of *votes*, which are capped support scaled up to about 1,024. At a cap of
an eighth, the last three halvings could tell nothing. It now counts in capped support, and scales only what it stores.
The checksums stayed the same. The machine's load varied, so part of that gain may be chance.

A floor is whatever its proof reaches within a fixed count of work. So no step can be skipped or reordered without
changing the sets of stored epochs, and only the time for each step is free. I rewrote the proof with a question in each
vector lane, and expected five times the speed. It is in [experiments/proof-in-lanes](experiments/proof-in-lanes/lanes.patch).

| Version | Proofs at 4,000 and 10,000 questions |
|---|---|
| Today's, in two runs | 12.8 and 14.1; 10.3 and 13.6 |
| In lanes, as first built | 261 and 292 |
| With idle lanes dropped, and `-fno-loop-unroll-and-jam` | 11.3 and 10.7 |

All gave the same checksums. The first was slow because GCC merged two loops and then vectorised neither. In the last,
finding each lane's k-th largest take costs what the old loop's mispredicted branches did. A gain within the noise was
not worth depending on a compiler flag.

So a muting on 10,000 questions costs each replica about 25 core-seconds, and 3 s needs about a dozen free cores for
each. On 8 it takes a change of method, such as serving looser floors first, and that changes sets.

## Asking is the larger half

By default 4,000 questions are asked at 500 a second, and a tenth of them again. That is over 9 s before any build, so
10 s in all is out of reach at that pace. [The ceiling](calibration-pace.md#a-higher-ceiling) is there so that a stall
of one second costs a node few of its scores, and each lost score makes sets larger.

I worked through a limit on open questions in its place, which would hurry only while every node replies. It fails for
the case that matters: a hub soon stops asking a stalled node, so its questions close at once and the limit never binds.
An operator whose nodes are steady can pass `--rate`.

The least busy run, at a load of 33–54 on 32 cores, took 19.2 s for 4,000 questions. Asking took 11.6 s, choosing the cap
and saving 1.2, and the three builds 4.5. Two mutings then took 4.1 and 4.4 s.

## A liar that sets the pace

One node that falls behind slows a calibration to as little as 25 a second. That stays, since no rule can tell a liar
that feigns a queue from an honest plug-in that manages 40 a second. They send the same replies at the same times.

| Option | Why not |
|---|---|
| Ask each node at its own pace | The epoch needs the slow node's scores, so it ends no sooner. |
| Give the slow node only a sample | Its other scores count as zeros, and under half it is muted as down. |
| Follow the ninth slowest node | That muted up to 8 honest hospitals, and is why the pace was built. |
| Save an epoch without it, and add it later | The liar gains a second build, and an honest node is muted meanwhile. |

The harm is only time, as the old epoch serves throughout. The log now names the node as soon as it lowers the rate, so an
operator can decide what no hub can.
