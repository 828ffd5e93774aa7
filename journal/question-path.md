# One path for a question

**Decision:** one state machine for a batch, `hub/nodes/batch.py`, and one driver with the sockets and the clock,
`hub/nodes/fanout.py`. `hub/nodes/admission.py` alone sheds load. The stall probes stay. The redesign made the path plainer and
kept its behaviour, but did not make it faster: the time goes to sockets.

Live figures here are from a 32-core machine that other work kept at load averages of 25 to 150. So they are processor times,
counts, or two versions side by side. Waits come from a simulated clock. The scripts are in `experiments/question-path/`.

## The problem

A question passed through five modules. Two objects wrote to the roll call, results came back through three callbacks, and
callers got a tally that was still changing. A test of the wait had to play the timers' part itself, so it never ran them.

## The shape

`Batch.handle(event, now_s)` takes a reply, a receipt, a lost link or a wake-up. It returns what to send, when to wake, and the
questions that have just been released, settled or closed. A probe is a batch with no questions. The random schedules of
`tests/hub/test_wait.py` now go through `handle`, with its real timers, grace and deadline.

To check that nothing else changed, `same_outcomes.py` ran on the commits before and after. It asks 12,000 questions, while nodes
stall, fail and stay silent and the hub stands still. Eleven outcomes differed, and none once both versions wrote to the nodes in
the same order. The new one writes in a set's order, which only breaks ties between receipts of the same instant.

Two things differ on purpose. An answered question closes once its muted nodes are in, where it used to stay open for a stalled
node's useless reply. And a lost link is an event, where each timer used to look for one.

## What went

| Mechanism | Why it could go |
|---|---|
| A limit of 20,000 questions in progress | Places limit those that are out. The rest wait for a moment at most, each on a connection, and connections are limited. |
| `congested`, a count of the bytes that are out | Places already count bytes. They now have a ceiling that keeps them within a link's backlog. |
| `Room`, as an object with two writers | It is three fields of `Admission`. |
| Encoding each question twice, and nodes without receipts | Only version 0.1.0 needed them. It is now turned away at the hello. |
| The reading of requests as a separate step | It was there for the fronts. |

The places, the shares and the scorers' room all stay. [sharing-nodes.md](sharing-nodes.md#the-options) and
[waiting.md](waiting.md#shedding-load-for-slow-scorers) each have a run that fails without them. I also thought of counting the
shares once, in places. But a token with cheap questions could then put hundreds before a scorer that has room for twelve.

`benchmarks/sharing.py` ran once afterwards, as the load average rose from 28 to 99. The other token got all its answers in six
scenarios, and 449 of 450 in the seventh. But only 89 to 100% of them were whole, which is how
[starved nodes](sharing-nodes.md#what-went-wrong-on-the-way) look. Run side by side at a load of over 100, the old and new code answered
the same share of the other token's questions in three scenarios: all, all, and 170 and 169 of 300. It still needs a quiet machine.

At such loads `test_stalling_hub.py` fails too, on its limit of 5% for answers that lack a node. With half its pauses, and side by
side, the old code had 9.3% and the new 6.7%.

## The probes stay

`probes.py` stalls 1 to 3 of 40 nodes, and asks one hub 6,000 questions for each cell, on a simulated clock.

| Questions a second | Scoring takes | p99 with probes | Without | Unfinished with probes | Without |
|---|---|---|---|---|---|
| 100 | 0.5 ms | 10 ms | 10 ms | 0.17% | 0.17% |
| 100 | 20 ms | 40 ms | 50 ms | 6.9% | 6.9% |
| 2 | 0.5 ms | 10 ms | 10 ms | 0.38% | 0.20% |
| 2 | 20 ms | 40 ms | 400 ms | 7.3% | 4.0% |

On busy traffic they do almost nothing, since the next batch shows a stall. On quiet traffic they do nearly double the answers with
an unfinished node. But without them, every stall that begins in a scorer lasts to its end or to the deadline. With the quick scorer
that shows only in the slowest answer of a thousand, which goes from 30 ms to 400.

P6 settles it. A hub tells the others of a node in doubt when the question is settled. Without probes that is at the deadline, and
until then a follow-up at another hub would count the blocked node as absent.

## Where the time goes

At 300 questions a second nearly every batch holds one question. The three hubs then spent 2.5 to 4.0 ms of their loops on a
question, and the nodes 10 to 14 ms, both before and after. `replies.py` times `hub/nodes/` with no sockets. These are two runs of each:

| Questions in a batch | Before, µs a question | After |
|---|---|---|
| 1 | 275, 319 | 308, 359 |
| 10 | 53, 60 | 58, 50 |
| 100 | 33, 31 | 26, 30 |

So the state machine is about a tenth of a quiet hub's cost. By `py-spy`, the 40 writes alone are over a third of the loop's
samples. Receipts add a write for each node and a frame to read, which version 0.1.0 didn't have. A receipt can't travel with its reply,
since its timing must not depend on the question.

| Suspect | What I found |
|---|---|
| Garbage collection | No collection ran in 25 s of load, at any of three hubs. |
| Muting's view of each answer, a future for each question, scanning numbered lists for identifiers | Muting's costs are now worked out only for its sample, and numbered lists are not scanned again. I didn't time these separately. What is left of each is under 2% of a busy hub's samples. |
| The audit record's threads | About 0.5 ms a question at 300 a second, or 0.15 cores. They sync every 0.1 s, which the guarantee names, so I left them. |
| Muting's child process | About as much again. |
| Pickling muting's sample on the loop | It was in many of the longest turns, once a second, and takes about 5 ms. The worker now pickles in a thread. |
| Choosing questions to replay | It held each hub for 39 to 43 ms at every new calibration, scanning 64 questions for each node. It now scans the 4 that it sends. |

The last two came from logging each turn of the loop that took over 6 ms of the thread's own time, which a busy machine distorts far less than waits.

**A wrong guess.** In a fresh process, a TLS read and write through uvloop took 30 to 37 µs, and 11 to 13 µs with a buffer of the
protocol's own. Once the process had run for a while, the two were equal. I put that down to the 256 KiB that each read allocates, and
gave the links a buffer. But real hubs and nodes take under one page fault for a question, so they aren't in that state. It came out again.

## What is still missed

- The target with stalls, a p99 of 12 to 14 ms, has no margin. The simulated p99 is the 10 ms allowance itself, with sockets and
  scorers that cost nothing, and a live hub adds 1 ms to read what has arrived.
- With 220 nodes, a hub that gets 100 questions a second gathers them for 21 ms, so a p99 of 30 ms is unlikely. A shorter wait
  means more sends, each of which costs 220 writes. `gathering.py` compares source trees at that size.

## On a quiet machine

docs/results.md has d48cfc5 against 0dfa52a at 80 million documents. The redesign made the path plainer, and not faster. At 300 a second it
takes about one core more, and the median wait is 1 to 2 ms longer. Three hubs now share the questions where one took them all, so there are more
sends, which is the likely cause. The p99 with hot questions and bursts rose from 28-33 ms to 42-52, and we don't know why. What did
improve is a calibration, from 326-412 ms to 89-128, and the p99 at 2,000 a second, though the median there went from 16 ms to 43.

Before this round, results.md said the following of commit e71d01a.

40 hospitals of 2 million synthetic documents, 3 hubs and the load generator share one 32-core AMD
EPYC VM. Settings are the defaults: a privacy floor of 5, a 400 ms deadline, muting and the audit
record. Version 0.1.0 and commit e71d01a ran alternately, three times each, with 6 s for each figure.
*Stalls* pause 1 to 3 honest nodes at every moment. Cores leave out the load generator.

    concordance synth W --plain --documents 2000000 --seed 29 --indexed --jobs 30 --heldout 60000
    python benchmarks/cluster.py W honest ladder liars open honest ladder liars \
        --slow --seconds 6 --rates 2000 3000 4000 5000 6000 8000

| 300 a second, 8 hiding liars | 0.1.0 | Lists | Open epoch | Target |
|---|---|---|---|---|
| Cores, calm | 10.3, 10.2, 9.8 | 5.3, 5.7, 5.4 | 6.0, 6.4, 5.5 | Half: **missed**, at 0.53 and 0.59 |
| The same, without the liars' processes | 8.0, 7.9, 7.5 | 3.9, 4.1, 4.0 | 3.9, 4.1, 3.6 | |
| Cores, with stalls | 10.2, 9.9, 9.8 | 5.3, 5.5, 5.3 | 5.4, 6.3, 5.1 | Half: **missed**, at 0.54 and 0.55 |
| p99 in ms, calm | 14, 14, 15 | 20, 34, 20 | 31, 36, 23 | 15: **missed** |
| p99, with stalls | 412, 411, 410 | 34, 30, 27 | 51, 38, 25 | 15: **missed** |
| p99, with 30% on 20 hot questions | 16, 14, 14, calm | 31, 25, 29, with stalls | 33, 32, 31, with stalls | |
| p99 in the liars' first 12 s, calm for 0.1.0 only | 19, 15, 16 | 536, 1,417, 292 | 409, 411, 413 | |

A calm consortium now waits longer than on 0.1.0: the median is about 10 ms, and was 7. Quiet clients
share one hub, which gathers questions for 2 ms and saves processor time by it. The last row starts
as the liars restart, and all but one of its runs include a change of epoch.

Two things have changed since that commit, and this section has not been measured again. Clients now leave
a hub that uses over 0.7 of a core, which should shorten these waits and cost more cores. A hub also builds
an epoch on 4 threads, where it had 8.

| No liars, p99 in ms | 0.1.0, calm | Lists, with stalls | Open epoch, with stalls |
|---|---|---|---|
| 300 a second | 15, 14, 16 | 54, 82, 37 | 42, 37, 30 |
| 1,000 | 36, 51, 37 | | |
| 1,500 | 270, 204, 256 | | |
| 2,000 | | 239, 125, 97 | 76, 116, 67 |
| 3,000 | | 144 | 94, 92 |
| 4,000 | | | 1,710, 123 |

A run stops at its first p99 over 100 ms. The target is twice 0.1.0's highest rate, which lies between
1,000 and 1,500 a second. With lists that is **missed**. An open epoch held 3,000 in two runs of three.
Version 0.1.0 takes 23 cores at 1,000 a second. Today 2,000 take 14 with lists, and 12 in an open epoch.

![Wait against rate](wait-against-rate.png)

Every question was answered, and every sampled set equalled the rule's. Coverage was 95.0% in the worst
run, of about 1,800 questions, and at least 95.5% in the others. The largest node held 620 MB with
lists, and 90 MB in an open epoch.
