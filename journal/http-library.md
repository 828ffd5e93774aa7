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
