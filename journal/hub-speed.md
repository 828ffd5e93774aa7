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
