# A hub's other cores, and a flood's excess

**Decision:** a busy hub hands its pure work to child processes, and keeps everything that has state. A client refuses a flood's excess itself, and tells hubs the ids.
It keeps to near hubs while those have room. This follows [holding the peak](holding-the-peak.md). **The aim of 10,000 a second is missed by half or more.**

## Where a question's time went

`experiments/rate/rate.py` loads one hub on four cores, with nearly free nodes. `experiments/pump/probe/sampler.py` samples its loop from inside. The machine was busy, and its speed varied by half between runs.

| µs of the loop for a question, at dcbdeccc | At 700 a second | At 100 |
|---|---|---|
| What strata can't exclude, the answer's list of those, and its JSON | 205 | 590 |
| Reading, and packing the findings | 128 | 289 |
| Identifiers and proof | 55 | 195 |
| The rule | 59 | 159 |
| The record | 105 | 558 |
| The nodes' links | 117 | 2,085 |
| HTTP, tokens, admission, the sample, muting and other duties | About 430 | About 2,100 |

So about half of a full loop's work needs nothing but the epoch. `py-spy` was of no use here: without stopping the hub it tore the stacks, and with that it made the hub shed its load.

## The designs

| Design | Verdict |
|---|---|
| Children that are answering-only hubs | Not built. Each needs a name that nodes dial, a place in roll calls, and an audit record that outlives it. Each would also wake every node, and with 250 nodes the sends are what a hub can least afford. |
| Fronts that own the callers' connections | [Built once, and deleted](hub-cores.md). They would take about 100 µs more off the loop, but a paused one hangs its callers, and budgets and the queue would be split. |
| `fork`, with no copy of the table | Not built. The hub has threads and open links. |
| **Helpers that do only pure jobs** | Kept. Tokens, revocation, metrics, `explain`, signals and disks are untouched, and the hub redoes whatever a helper fails at. |

Only the first has no ceiling. It is the way on if three hubs must pass about 5,000 a second, and until then operators can add answering-only hubs by hand.

## The figures

`experiments/pump/stages.py` on 32 quiet cores: three hubs, 40 real nodes of 20,000 notes, the product's client, and 4 s at each rate. The builds alternated, three times (seed 61). Before is b3d98fa6, which has the
audit's writer and the pump. After adds helpers, the cheaper strata below, and the client's restraint. No recomputed set differed.

| | Before | After |
|---|---|---|
| 300 a second: p50/p99, ms | 9.1/18.6, 8.1/14.4, 9.5/19.1 | 7.9/17.2, 7.9/14.1, 8.1/15.4 |
| Hubs' ms for a question | 6.2, 5.2, 5.9 | 5.6, 5.2, 5.3 |
| 2,500 a second, twice in each run: p99 | 118, 112, 94, 86, 164, 191 | 80, 95, 51, 97, 74, 56 |
| 3,500: the share answered | 68%, 76%, 62% | All, with a p99 of 154, 404 and 317 |
| 5,000: answered a second | 2,280, 2,390, 1,910 | 5,000, 2,470, 4,290 |
| 11,000: answered a second | 800, 1,240, 510 | 2,680, 2,220, 2,210 |

The last three rows take the offered rate for the number of questions. The second run's VM waited long for its host.

- **Strata alone** are the first two rows, since no helper runs at 300. Finding what is backed is now one native call, and each condition's JSON is made once for an epoch. In the profile, that part went from 205 µs to about 100.
- **Helpers alone** raised the most that one hub answered from about 790 a second to between 1,030 and 1,570, on the four busy cores. Above, they are why 3,500 is answered, and they add about 0.45 ms of processor time to a question.
  At 2,500 they were just starting, and made the p99 worse. A new helper spent 105 ms on building its reader while questions waited. It now does that first, which I have not timed.
- **Restraint alone** was not timed. By the last row, it and helpers take a flood of four times the most from a quarter or a half of the most, to 88% or more of 2,500.

## A flood's excess

If a refusal costs a tenth of an answer, no hub can hold 90% at three times its most. The earlier entry turned down a client that refuses by itself, since hubs would never hear of those questions, and liars can cause load.
So each now waits up to 20 ms for a question that is sent, which carries its id. The hub draws it by the same lot, for a quarter of a refusal's cost, by estimate. A hub of 0.6.0 ignores those ids.

The same credit is withheld while calls queue for HTTPS connections to a hub that refuses. Otherwise they waited there for seconds, and the hub never looked full. That part has only its unit test.

## Near hubs

Across three regions, a third of questions went 65 ms away and back. A client now leaves out hubs whose least wait is 15% and 20 ms over that of a hub with room. It was tested on a simulated clock, and not on real machines.
Hubs that are over 60% busy have no room, so it changes nothing while they are all as busy as those with 250 nodes were.

**Gathering at one hub lost again.** All 300 a second at one hub, with a gap of at most 8 ms, gave 8.4/19.6, 9.1/17.4 and 8.4/16.1 ms, on 2.7 cores and 3.5 to 3.8 ms of hubs' time. Three hubs took 3.5 cores and 5.2 to 5.6 ms.
With today's gap it was 11.2 ms, 2.3 cores and 3.0 to 3.3 ms. The aim for cores is met without it, and that for the wait is not.

## The starved hub

`tests/faults/test_starved_hub.py` allows 25 calls with no reply in 5 s, at a twentieth of a core. I gave the hub about a thirtieth, to stand for a slower host. The calls with no reply were just those that it had let in.

| Change | Calls with no reply, in each run |
|---|---|
| None | 26, 30, 39 |
| The queue lets in none of a line while shedding it is slow | 35, 44 |
| Spare turns for the answers under way | 10, 12, but 128 at a fortieth |
| One of the flood at a time, while long turns turn crowds away | 9, 32 |
| **The last two** | 2, 9, 6, 3, 2, 10, and 8 and 20 at a thirty-sixth |

The price is that a refusal's median wait there rose from 1.5 s to 1.7. Turning a connection away takes 46 µs, of which bare system calls are 26.

## What stands in the way

- **The loop's own part.** With helpers and batches of 74, three loops still spent 0.54 ms on a question, and 10,000 a second allows 0.3. The profile is flat: no item is over a tenth, and HTTP is about a third.
- **Short turns cost throughput.** A question takes 0.54 ms in long turns, and 0.93 in batches of 15. The queue keeps an overloaded hub's turns short, so a flood gets about the most at a p99 of 100 ms, and half of the most at any wait.
- **Cold code.** At 100 a second for each hub, the same functions take three times as long. That, a send for nearly every question, and the syncs are the 5.2 ms.
- **A change of epoch** leaves a busy hub without helpers until its table is copied. That was not timed. The hub keeps its own copy, so there are two.
- **One scheme of admission** is [still only a design](batch-sizes.md#one-scheme-of-admission-a-design-not-built). One of its known issues was a plain slip, and is mended: each slow question of one batch halved a plug-in's discount.
