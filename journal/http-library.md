# The client's HTTP library: aiohttp, under both clients

The client must offer thousands of questions a second in `bench`, and hold 600 in flight when
answers take 2 s. It also needs a blocking form. httpx has both forms built in; aiohttp has one.

`experiments/http-library/cost.py` gives the caller's CPU time for a 50-candidate question, against
a server that does nothing. One run, on a busy 32-core AMD EPYC VM:

| | 1 in flight | 100 in flight |
|---|---|---|
| httpx | 1,935 µs | 4,020 µs |
| aiohttp | 198 µs | 176 µs |
| `AsyncClient`: aiohttp with failover, probes and decoding | 213 µs | 431 µs |
| `Client` | 691 µs | |

At 300 questions a second httpx would take most of a core, and more as answers slow down.

httpx's blocking form would not have saved any code either. A hedge needs two requests in flight
and a probe beside them, so a blocking client would need threads and a second copy of the logic.
`Client` is therefore `AsyncClient` on a private loop thread. The hop costs about 0.5 ms a call.

## What that choice brought

- aiohttp warns about a session that nobody closed, and the one-line use of the client never closes
  it. The session therefore belongs to a task, which `asyncio.run` cancels as it ends.
- The loop thread starts on first use, so a server may create its client before it forks.
- Start-up. With compiled bytecode, `concordance --help` takes 0.14 s of CPU and `status` 0.47 s.
  Importing the client is 0.29 s, nearly all of it aiohttp, which loads the system's certificates
  twice on import. Most of the rest is Typer and its validation library. We expected our command
  modules to be the cost, and they are not. The remaining cure is an HTTP client of our own, which
  is not worth 0.3 s a command.

## Later: connections of our own

The target became 0.2 ms of processor time a question. The table above flattered aiohttp, because it
was timed in a tight loop. At a real 300 a second over HTTPS every question finds cold caches, and
`benchmarks/client.py` gave 704–743 µs for the client of 0.1.0.

| Design | µs a question at 300 a second |
|---|---|
| aiohttp, a task and two timers for each attempt, a watch that wakes every 20 ms (87e40e9) | 704–743 |
| **A pool of our own on httptools, callbacks in place of tasks, one timer (d8d82b4)** | 369–394 |
| The same on uvloop | 287–327 |
| The floor: write fixed bytes to an asyncio TLS connection, and parse nothing | 154–175 |
| The floor on uvloop | 98–119 |

The floors are from `experiments/http-library/floor.py` on a busy machine, where the shipped client
took 287–341 µs. So 0.2 ms is within 45 µs of what asyncio's TLS and two wake-ups cost by themselves, and
the target is missed at this rate. At 3,000 a second the same code takes about 100 µs.

I had called a client of our own not worth it. It came to about 250 lines, and it replaced a limiter
that had to guess how many connections aiohttp held. A proxy's tunnel and the choice among a name's
addresses were already written for the nodes. A hospital no longer installs aiohttp.

**What didn't work.** I expected the wait for an epoch to become cheap once new questions queued
without asking. It fell only from 1,040–1,240 µs to 900–930. The largest single cost in the profile is
now TLS handshakes. In the first 1.5 s, before any question has heard from all three hubs, each
waiting question wants a connection. They are then idle for long enough to be closed, and the backlog
opens them again.

The blocking client still pays for two hops between threads. Its loop is now uvloop.

## Back to aiohttp

Our own connection and pool saved about 0.2 ms a question. For that we owned interim replies, bodies that end
with the connection, stray replies and resends. A caller at 300 a second pays 6% of a core to be rid of them.

`benchmarks/client.py --seconds 6`, three runs of each side by side, on a 32-core AMD EPYC VM with a load average
near 40. The rows at higher rates are one run of 4 s.

| Processor time | Our own pool (d48cfc5) | aiohttp |
|---|---|---|
| `AsyncClient`, 300 a second | 291–357 µs | 495–570 µs |
| The same on uvloop | 230–261 µs | 446–546 µs |
| `Client` | 428–460 µs | 637–833 µs |
| uvloop, 1,000 a second | 203 µs | 382 µs |
| uvloop, 3,000 a second | 101 µs | 249 µs |
| One `concordance status`, start to end, median of six | 0.44 s | 0.60 s |

`bench` gives each sender 1,000 questions a second, so it still has room. Commands that call no hub don't import
aiohttp. httpx was not tried again, since the first table puts it ten times higher.

Two things stay ours. aiohttp can only cap its connections, and a cap that suits 2 s answers allows the storm of
handshakes, so `client/pacing.py` paces them. And aiohttp checks a connection for unasked replies when it enters
the pool, but not when it leaves. A stray `408` would pass for the next question's reply, and that question's for the
one after. Our connector passes over such a connection.

**Wrong guesses.** I raised the idle limit from 4 s to 15 s, so that a slow caller with a dozen hubs would make fewer
handshakes. On reading it again I took it back, untested: aiohttp hands out the longest idle connection first, so if a
firewall forgot the whole pool, probes could go on picking dead connections for longer than the caller's 10 s. And my
first check for stray replies was `if connection.protocol`, which is false for every *clean* connection, because
that object has a length. The client opened connections for ever.

## One hub while the hubs are quiet

Nearly all of a node's cost at 300 a second is for each batch, not for each question. Three hubs in
turn make three times the batches. On a busy machine with 8 liars, the cluster took 6.9–7.2 cores with
hubs in turn, and 5.4 with all questions to one.

| Who decides | Verdict |
|---|---|
| Each client, by its own rate | Ten clients at 500 a second would all stay on the first hub, until it refused. |
| Each client, after a refusal | The same, with the first hub kept at the edge of overload. |
| The hub says when it is busy | A hub of 0.1.0 never says so, and would get everything. |
| **The hub says when it is quiet** | Kept. With no such word, clients take turns as before. |

Only the last was built.

**My first test of "quiet" was wrong.** It was a rate, under 1,000 answers a second. But what fills a
hub is the number of sends times the number of nodes. At 220 nodes, 300 a second made one hub 76% busy, and
the calm p99 rose from 30 to 86 ms. On a slow machine, 40 nodes did the same: from 14 ms to 20–34. A hub is
now quiet while its process uses under 0.7 of a core, which also covers the building of a table.

`experiments/one-hub/variants.py` switched one running cluster of 40 nodes between the choices, three times
for 6 s each, on an idle 32-core machine with no liars:

| At 300 a second | Cores | p50, ms | p99, ms |
|---|---|---|---|
| Three hubs in turn | 4.1–5.2 | 3.4–4.2 | 7–10 |
| **One hub, gathering for 2 ms** | 3.5–3.9 | 6.3–6.5 | 11–14 |
| One hub, 5 ms | 3.1–3.6 | 8.6–9.8 | 14–16 |
| One hub, 8 ms | 2.7–3.1 | 11.5–12.1 | 18–21 |

Gathering for 2 ms is the last step that stays within the 15 ms target on this machine.

**The rule was later deleted.** When the traffic was too much for one hub, spreading it made every hub quiet again.
So every client went back to the first hub about every 5 s, and overloaded it. Healthy hubs now always take turns, at
the cost of the first row above. An older client does the same, since no answer says `quiet_hub`.
