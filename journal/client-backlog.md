# A client that queues, and leaves a slow hub

## Ten thousand questions at once

`asyncio.gather` over 10,000 calls of `ask` failed every one with `Unreachable`. Each call opened a connection and started its time limits, and the probes waited behind them.

| Option | Verdict |
|---|---|
| Pace plain HTTP connections as TLS ones are paced | The wait would be inside each question's race, so hedges and the limit of 120 s would run meanwhile. |
| A fixed window | With answers that take a 2 s deadline, 256 places would cap a steady caller at 128 a second. |
| A window that grows until hubs refuse | Every large batch would end in overload. |
| **256 places, which a question gives up after 0.5 s** | Kept. A caller under 512 a second never waits. |

Only the last was built. A window alone would not do, since a token's rate or a slow plug-in refuses part of any 256. So a refused question of a backlog
keeps its place, pauses and asks again. The refusals slow the sender by themselves, with no further control loop. `bench` turns all this off, or it would not be open loop.

## A hub that is slow but alive

A hub that ran a tenth of the time answered probes often enough to keep its third of the questions, and took p99 to 965 ms.
The client now compares hubs' median waits. A mean would blame a hub whenever a stalling node held up one of its questions.

At 300 a second for 6 s, on 40 nodes, with one of three hubs stopped for 90 ms in every 100 from the second second:

| Step | p99 in three runs, ms | With no fault |
|---|---|---|
| Leave a hub whose median of 9 is far over another's | 66, 68, 1,138 | 39 to 69 |
| Also pass over one with far more questions out | 69, 101, 925 | 33 to 71 |
| A trial counts only if that hub answers it. Sends were also spaced by then. | 32, 51, 59 | 34 to 59 |

The last step came from reading the code: a trial that another hub answered promptly had counted as the slow one's own. Three runs can't prove that this caused the bad ones.

## Processor time

A question takes 0.37 ms at 1,000 a second on uvloop, by `benchmarks/client.py`, in one run on a busy machine. The target of 0.25 is missed.
Each answer was being decoded twice. Without that, three runs on a busy host gave 0.35 to 0.50 ms, so the gain is under the noise.
In a profile, over half is inside aiohttp. [A pool of our own](http-library.md#back-to-aiohttp) reached 0.2, and was given up for good reasons, which still hold.
