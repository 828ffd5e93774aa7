# Where a hub's core goes

The target was 2,500 questions a second on one hub process with free scorers, at a p99 of 100 ms.
Figures are single 10 s runs of `benchmarks/cluster.py WORKLOAD one-hub` on 8-core EPYC VMs. Two such
VMs differ by up to half, so only large steps mean anything.

| Change | At 2,500 a second |
|---|---|
| The baseline's sending: whatever arrived in one turn of the loop | 75% answered |
| Past 150 sends a second, gather for 4 ms | 86% |
| Collect garbage every 20,000 objects, not 700 | 95% |
| Check replies in C, skip Starlette's router, audit off | 96% |
| The same, gathering for 10 ms | 99.5% |
| **Gather by the rate: nothing under 200 a second, rising to 12 ms at 1,600** | 100%, p99 39 ms, 0.80 cores |
| The muting policy in a child process | p99 57 ms, and 40 ms at 3,500 a second |

## Wrong guesses

- **I expected 200 µs a question and a cheap send.** A send to 40 nodes costs the hub about 1.7 ms,
  and each node about 200 µs, however little is in it. That is system calls, wake-ups and cold caches,
  and it is spread evenly over the profile. A question in a send adds about 250 µs. So the number of
  sends matters more than any line of Python.
- **A token bucket for prompt sends** looked like the way to keep low rates quick. At high rates it
  still spent 150 sends a second on single questions, a quarter of the core. Gathering by the measured
  rate has no such leak.
- **The HTTP front looked like 30% of the profile**, so I tried others (`experiments/http-front/`).
  Server CPU a request, on two VMs: Starlette on uvicorn 50 and 75 µs, aiohttp's server 45–52 and
  67–69, bare ASGI on uvicorn 30–36 and 48–50. Changing library gained nothing. Questions now skip
  Starlette's middleware and router, and keep its request and response.
- **A thread seemed good enough for the muting policy**, since it is mostly NumPy. But each TLS read
  and write gives up the GIL, and a question makes 80 of them. Even with a switch interval of 50 µs,
  p99 at 2,500 a second was 110 ms with muting and 23–31 ms without. It moved to a child process.
- **That short switch interval hurt the nodes.** With plug-in scorers in threads, 40 nodes used 15.5
  cores at 300 a second against 6.8 inline, on 32 cores. Nodes went back to the default interval, and
  reuse the thread that worked last.

## Not tried

Compressing a batch would cut the hub's outbound traffic, which is about 60 kB a question. By the
profile it would save the hub 5% and cost every node. It would also let one caller's question change
the size of another's. Keeping each client on one hub would make batches larger at 300 a second, and
add about 2 ms to each wait.

## On the 32-core machine the target is missed

The same benchmark on the 32-core VM never held 2,500 a second after the first look, at which it
answered all with a p99 of 110 ms. With the audit record on, three runs refused 6–13% at 2,500. I then
raised the longest gather from 12 to 21 ms, expecting 7% from fewer sends, and could see no gain: three
runs refused 0.6–1.1% at 2,000, and with the audit off, 3–18% at 2,500. Each of those was the first
10 s of load on a new cluster, so cold connections may be part of it. I did not find out whether the
machine, the cold start or a later change to the hub explains the gap to the 8-core VMs.

## Every full-size run

docs/results.md has the last runs of each case. The hub-killed, hub-paused, recalibration and
straggler rows are from commit 7ab0935, and the other one-machine rows from 5a72cd6, where `baseline`
was not run again. Earlier, at 6823c06 and alternating with `baseline`:

| Case | Three runs |
|---|---|
| 8 liars, p99 | 14.4, 14.2 and **52.7** ms |
| With hot questions and bursts | 21.9, 21.4 and **517** ms, the last with 44 refusals |
| 5 liars and 3 cut off | 11.7, 12.5 and **141** ms |
| Highest rate | 1,500, 1,500 and 2,000 a second |
| Cores with 8 liars | 8.7, 9.1, 9.2 |

In the third run the VM waited 273 CPU-seconds for its host, against 2 and 16 in the others. Skipping
heartbeats on busy links came after these, and may be what took the cores to 8.5–8.8.

## One machine, up to release 0.3.0

Recorded at be8bcde, 458b445 and 4f77450.

40 hospitals of 2 million synthetic documents, 3 hubs and the load generator share one otherwise idle 32-core AMD
EPYC VM. The epoch is open, and settings are the defaults: a privacy floor of 5, a 400 ms deadline, muting and the audit
record. Version 0.2.0 and commit 0dfa52a ran alternately, three times each, and a cell gives the three runs.
*Stalls* pause 1 to 3 honest nodes at every moment. Cores leave out the load generator.

    concordance synth W --plain --documents 2000000 --seed 31 --indexed --jobs 30 --heldout 60000
    python benchmarks/cluster.py W open honest ladder liars recalibration --slow --seconds 30 --rates 2000 3000 4000 6000

| At 300 a second with stalls, unless it says otherwise | p99 of 0.2.0, ms | p99 now, ms | Cores of 0.2.0 | Cores now |
|---|---|---|---|---|
| No liars | 30, 26, 23 | 26, 24, 35 | 5.9, 6.1, 6.2 | 6.9, 6.7, 7.6 |
| 8 hiding liars | 21, 21, 24 | 25, 28, 24 | 6.8, 6.9, 6.9 | 8.3, 9.0, 8.0 |
| The same, with no stalls | 18, 18, 17 | 19, 19, 19 | 7.1, 7.4, 7.2 | 8.3, 8.2, 8.2 |
| The same, with stalls, hot questions and bursts | 28, 28, 33 | 47, 42, 52 | 7.3, 7.7, 7.7 | 8.6, 8.3, 8.3 |
| The liars' first 15 s | 853, 872, 752 | 126, 23, 22 | 8.9, 8.6, 8.5 | 8.0, 8.0, 7.9 |
| 8 liars and a calibration, for 60 s | 328, 326, 412 | 128, 95, 89 | | |
| No liars, 2,000 a second for 10 s | 309, 152, 168 | 95, 107, 118 | 11.7, 12.6, 12.0 | 13.1, 13.1, 13.2 |

Three targets are **missed**: a p99 of 14 ms with liars and stalls, at most 1.5 times the usual p99 during a calibration, and 2,000 to
4,000 a second with a p99 of at most 100 ms. Version 0.2.0 changed epoch in the liars' first seconds, and the current hubs did not.
So that row doesn't show a faster muting, and the other rows with liars may compare muted with unmuted ones. The two versions also have different scorers.

Every question in the table was answered, every sampled set equalled the rule's, and coverage was at least 96.3%. The largest node held
645 MB, mapped files included, which **misses** the target of 600. It had served lists first, and the models were fitted beforehand.

These cases were last **measured on 0.1.0**, at a privacy floor of 1 and a deadline of 80 ms. Each
has three runs of 10 to 60 s.

| Case | Target | Measured | |
|---|---|---|---|
| `cut-off`: 5 liars, 3 nodes paused since 2 s before | p99 at most 25 ms | 13.3, 11.7, 11.7 ms | Met |
| `stragglers`: 5 liars, 1 to 3 late nodes on 3 questions in 4 | p99 at most 90 ms | 96, 100, 94 ms | **Missed** |
| | 99.9% answered | All | Met |
| `hub-killed`, and restarted, within one minute | p99 at most 100 ms, none lost | 12.0, 12.3, 13.5 ms; none lost | Met |
| `hub-paused`, and resumed | The same | 12.6, 12.4, 15.2 ms; none lost | Met |
| `recalibration` | The same | 15.3, 14.3, 14.9 ms; none lost | Met |
| `ladder`: twice the highest rate, which was 1,500 a second | 80% of the highest answered | 1,950 to 2,070 a second | Met |
| | `overloaded` within 10 ms | Median 90–92 ms, through the client library | **Missed** |
| | No honest node missing | 3, 2 and 1 in 1,000 answers, on average | **Missed** |
| `one-hub`: scorers that cost nothing | 2,500 a second | At 2,000, 0.6–1.1% are refused. At 2,500 with `--no-audit`, 3–18%. | **Missed** |
| `memory`: one hub and its child process, in one run at 400 ms | At most 1 GB, and flat | 439 MB, and 452 MB after an hour and 50 epochs | Met, but for 3% of growth |
