# One queue for a hub's own time

**Decision:** everything that a caller can make the event loop do waits in one queue, `hub/http/queue.py`. It replaces a queue for strangers and large bodies,
the turns of costly callers, and the door's own lines. The nodes' time has a window of its own, in `hub/nodes/`.

## The problem

A hub with an eighth of a core, offered 900 questions a second, took 1.98 s over its slowest hundredth. None of the three mechanisms held back an ordinary
question on an open connection. So each turn of the loop began all that had arrived, turns grew, and an answer needs about ten of them.
Admission could not see that, since it times only the nodes.

## The options

| Option | Verdict |
|---|---|
| A timer that measures the loop's lag, and refuses above a limit | Not built. It refuses after every pause, and can't say whose load it is. |
| Begin each request's coroutine inside the queue's step | Not built. Python 3.11 has no eager tasks, and `asyncio.timeout` needs a task. |
| Wrap each coroutine and time its stretches, as before | It misses what a connection or a body costs, and needs a second gate after the body. |
| **Put a callback before and after whatever a step schedules** | Kept. The loop runs callbacks in order, so the thread's time between the two is that step's. |

The cost is known only a turn later. So a slice is filled by each line's recent mean, or by the request's bytes if that is more. Without the bytes, forty long
lists would be read piece by piece at no cost, and then all decoded in one turn.

Shedding has two patiences, so that a burst is served whole and a standing queue is cut to 10 ms.

## The steps

One hub on a core with seven busy loops, 7 nodes and the sender on another, 900 questions a second for 10 to 12 s. Each row is one run, on a busy machine.

| Step | p99 of any reply, s | Answered a second |
|---|---|---|
| 0.4.0 | 1.98 | 57 |
| The queue, with slices scaled by the thread's share of a core | 1.47, and 0.75 with a lighter sender, which the rest use | 4 to 5 |
| A new connection's first bytes are read at once, and parsed heads are cached | 0.62 | 17 |
| An overlong line gets less until turns are short | 0.77 | 30 |

With a twentieth of a core and 500 a second, the 26th slowest reply took 1.1 to 1.6 s, against the 2.1 to 3.3 s [recorded before](bugs/starved-hub-kept-its-connections.md).
With a thirtieth it took 2.7 s, and none took 5.

That passed the test's limit of 1 s twice, and then gave 3.4 s on a busy machine. I put it down to the cost of a refusal, and made that cheaper, for nothing.
The slow replies, listed second by second, showed other causes. The test allows 108 replies over 1 s.

| Further step | p99, s | Replies over 1 s |
|---|---|---|
| None | 0.92 | |
| A cached token hash and head of the reply | 0.92 | |
| A line that was lately overlong gets no burst's patience, and its last 8 don't wait for ever | 0.62, 0.63 | 67, 26 |
| The muting policy's process gets a tenth of a share. Its imports had taken a quarter of the hub's time. | 0.57, 0.70 | 22, 31 |
| Duties that run ten times a second wake together, on a busier machine | 0.66, 0.74, 0.69 | 49, 39, 20 |
| A new connection's first bytes are paid for during 8 slices. With 3, opening it often took longer. | 0.58, 0.64 | 26, 23 |

With an eleventh of a core the p99 is 1.0 s, so the margin is about a third. What takes over 1 s is now mostly the flood's first second.

**The price** is the last column: a starved hub spends most of its time on refusing promptly, and answers about half as many.
The cache also keeps up to 2,048 recent heads in memory, tokens included.

## What went wrong

- **Connections that were let in then waited to be read**, at one step a turn, for up to 4 s. That line has nothing to refuse with. Letting in now pays for the first read.
- **A newcomer waited 8.8 s behind a flood** in a simulation. Steps that cost less than was guessed were refunded, so the flood's count never passed the newcomer's. There are no refunds now.
- **A fixed slice was not enough on 40 nodes.** Beginning a question is a small part of its cost, so 3 ms of steps let in tens of milliseconds of work.
  At 3,000 a second, the median refusal took 160 ms. Shrinking the overlong line's part until turns are short took it to 60 ms at 4,000.
- **That first throttled the door too**, and answers fell from about 1,500 a second to 900.

## What stays beside it

I looked again for overlap, and found a separate job for each. `door.py` only accepts and turns away, and has no line of its own. `sharing.py` bounds memory, descriptors and
the handshakes' threads. `places.py` bounds calls that wait for a majority, which cost the loop nothing.

`experiments/way-in/half_handshakes.py` begins 3,000 HTTPS handshakes from 200 addresses. When they were closed, reset or finished at once, or timed out, another caller's
longest wait was 37, 51, 50 and 15 ms, in one run. So nothing was changed for that.

**The starved hub is not cured.** After those changes its test passed one full run of the tests, and failed the next with a p99 of 5.2 s. The cause was not traced, so it is back among the known issues, unchanged. [A later look](bugs/starved-hub-again.md) found the likely one.
