# Confirmed diagnoses

## The problem

With 8,000 questions in patients' own words, coverage was 0.8%. Spot checks passed at 96% and no alert rose, because they
replay a fixed file. Only real diagnoses can show such a fall, and people don't supply those at random.

## Where to keep them

These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| Beside the audit summaries | Blocks never change, so a text could not be erased. And they wait for no majority. |
| As standing orders | Nodes pin the orders' mark, and a hub that lacks an order refuses every token. So any ask token could stop a hub that is cut off from the other hubs. A hub of 0.2.0 would also copy the texts, in pages that can pass the frame limit. |
| A new store and protocol | It would need its own recovery, its own proof and its own backup. |
| **A second map of orders, which no node pins** | Chosen. The store is the same code, and so is most of the exchange. |

The exchange gained a limit on a page's size. The file gained `secure_delete`, and the test looks for the bytes in every
file of every hub. The price is that all of it is in memory, and that tombstones stay. So the text of an answer that was not
sampled is not kept, which is better for patients anyway.

I first meant an erasure to be an ordinary withdrawal. But a correction that a cut-off hub never saved can have a higher version, and
would bring the text back. So would a request that sat in a paused hub. Making the version leap fixes only the first. An erasure
has the highest version there is, and so is final.

Orders are saved when a majority hold exactly the same map, which [an open loop of writes can starve](standing-orders.md). Draws are
such a loop, and only the nodes' mark needs that equality. So this map counts which of a hub's entries are on each other disk, and
a replica that starts waits only for what the others held.

I made that change after seeing a median of 4.2 s for confirmations, at 300 questions a second with every sampled answer confirmed at
once and a hub restarted. The guess was mostly wrong: the median stayed over 2 s. Timing each step showed that every search of
the summaries forced a write of its own. Sharing those gave 0.6 s. The change was kept for the restarted hub, which was ready after
4 and 16 s before it, and about 2 s in four runs after. The machine's load was 35 to 65 on 32 cores, so all these are rough.

## The sample

No fixed rate suits both 50 answers a day and 26 million. A rate for each hub would favour the callers of quiet hubs. Counting the
summaries would give the consortium's volume, but would take about 90 s for a busy day. Instead each draw goes into the map with its chance,
and the sum of 1 / chance estimates the volume. That also makes the map the denominator, so summaries needed no new field.

The chance changes slowly, and the figures are not weighted by it. Weights would let one answer from a busy day outvote a
quiet month, and the alarm and the rank would need other proofs.

Drawing by a keyed hash of the question makes asking again useless. But a popular question is then sampled always or never,
300 patients with "chest pain" are one draw, and a full stop defeats it. A hub's memory of recent questions fails too, since clients
take hubs in turn. So draws are independent, and a confirmation looks for an earlier asking in the summaries. For 10 minutes at
300 a second that took 0.22 s of processor time, in a thread, and it is needed 400 times a day. Drawing and watching for unusual
questions add 3.7 µs to an answer.

`evaluate` would have swamped a pilot: one run samples as many answers as a month, and none gets confirmed. Its requests have
traces, so those are not drawn.

## The alarm

The obvious test takes the confirmed answers alone, and rises when their interval is under 95%. These are false alarms in 1,000
runs of 2,000 sampled answers, at a coverage of exactly 95%, from `benchmarks/live_coverage.py`.

| What gets confirmed | Its median `share` | The obvious test | **Bets, with the unconfirmed as covered** | The interval held 95% in |
|---|---|---|---|---|
| Everything | 95.0% | 407 | 0 | 95.5% |
| 30% at random | 95.1% | 344 | 0 | 100% |
| All misses, and 10% of hits | 65.6% | 1,000 | 0 | 98.1% |
| All hits, and 10% of misses | 99.5% | 17 | 0 | 98.1% |

The price is [measured below](#how-soon-the-alerts-rise). With 30% confirmed at random, a fall to 80% never raises the alert, since
6% of confirmed misses is too near what biased confirming gives at 95%. At under 5%, no test could tell the two apart.

Two things changed on paper. Diagnoses come days late, so the newest answers are always unconfirmed, and taking them as covered
would end every alarm. They are skipped once it is up, which can't change when it first rises. And spot checks stake 1 / n², which
suits a test that never forgets. A window that slides needs equal stakes, and so the risk is per 10,000 answers.

Starting afresh at each calibration, as spot checks do, would leave a consortium that calibrates nightly with no figure.

## The rank

With 2,500 sampled answers, of which the lowest scores go unconfirmed. Each cell is the mean coverage of 4,000 calibrations, and the
share of them under 95%, from `experiments/confirmations/ranks.py`.

| Unconfirmed | Left out | Each lowers the rank by one |
|---|---|---|
| 25 | 95.3%, 22% | 96.3%, 0.1% |
| 50 | 94.4%, 91% | 96.3%, 0.1% |
| 75 | 93.5%, 100% | 96.3%, 0.1% |
| 100 | 92.5%, 100% | Refused |

So the payment is exact in the worst case, and 4% unconfirmed is already too many. Few wards will reach that by hand. In practice
this needs a feed of discharge codes, and the operator's statement.

The proof needs one more question to earn at most one rank. That is not obvious for the rank that pays for muting, whose leftover risk
jumps about. It held for every number from 135 to 6,000, with 0, 1, 2, 4, 7 or 8 muted and each share of the risk. It is not proved beyond.

The period is closed when it is asked for. An open one would make every nightly `--if-changed` calibrate, and then fail on the
answers that still await a diagnosis.

## How soon the alerts rise

`coverage_low` rises when confirmed misses are too many for 95%, even if every unconfirmed answer was covered. So no
way of confirming raises it falsely, but it is slow if misses go unconfirmed. However often you look, the chance of a
false alarm is at most 0.5% in 10,000 sampled answers.

`questions_unusual` needs no diagnoses. It rises when clearly over 5% of a hub's questions are
[unusual](../docs/caller.md#reading-an-answer), where 1% is normal. A text that is asked again counts once. It can't see a change
that keeps to familiar words, and a hub that restarts begins counting again.

Both clear when the labelled questions change or an edition adds conditions, or after at most 140 good answers in a row.

The table gives the sampled answers from a fall in coverage until `coverage_low`: the median, and in brackets the 90th
centile. "Never" means in under 1% of 200 runs of 2,000. In those cases only the interval shows that something may be wrong.

| What gets confirmed | Falls to 90% | 80% | 50% | 1% | False alarms at 95%, in 1,000 runs |
|---|---|---|---|---|---|
| Everything | 489 (779) | 86 (146) | 16 (28) | 7 (7) | 0 |
| All misses, and 10% of hits | 486 (766) | 80 (139) | 16 (26) | 7 (7) | 0 |
| 30% at random | Never | Never | 180 (277) | 38 (62) | 0 |
| All hits, and 10% of misses | Never | Never | Never | 484 (858) | 0 |

| Unusual questions rise to | 1% or 5% | 10% | 20% | 50% | 100% |
|---|---|---|---|---|---|
| Questions until `questions_unusual` | Never, in 20,000 | 825 (1,167) | 140 (221) | 24 (38) | 10 (10) |

Both are from `python benchmarks/live_coverage.py`, which runs the hub's own alarms on made-up outcomes, and looks after each.

## On a cluster

`experiments/confirmations/live.py` ran on 3 hubs and 7 nodes, on a machine with a load of 59 on 32 cores. One caller's confirmation
took a median of 35 ms, and 32 callers got 276 a second. Hubs were upgraded from 0.2.0 one at a time, with no alert, and refused
confirmations until the last. After 1,489 usual questions, reworded ones raised `coverage_low` at the 22nd, which ends the run. In an
earlier run that took 35, and `questions_unusual` rose at the 28th, since each of the three hubs needs 10.
