# A flood of plug-ins, and the one window

This follows [sharing-nodes.md](sharing-nodes.md). One token sent 80 questions a second with 50 new candidates each to plug-ins, and another, with 3 new candidates,
lost a tenth of its answers or more. The plan was to replace admission, its limit, relief and the reply timers by one window. The faults turned out to lie elsewhere.

## The steps

Each row is one run, on three cores of a busy machine. The first four are `benchmarks/sharing.py --seconds 6 --scorer tests.faults.scorers:Scripted new-both`, and the rest
`tests/faults/test_floods.py`. All have 32 threads for the plug-in.

| Step | The light token's answers | The greedy token's |
|---|---|---|
| Before | 138 of 180 | 78 |
| One account of what is out, by cost. A second had counted questions, of which the light token has more. | 152 | 86 |
| A cheap question passes while the total is under half of the costliest recent one | 150 | 84 |
| The same, by what its own token holds | 146 | 86 |
| **Nodes serve callers in turn**, by measured time | 278 of 300, and 259 on eight cores | 206, 175 |
| Jobs stay in that queue until a call can begin | 285 | 96 |
| And a line that never empties still tells the hub how many calls really run | 294 | 165 |

With one thread, the fifth step alone gave 300 of 300.

**A wrong guess.** I read the light token's `overloaded` as the hub's doing, and made the three changes to the shares. Their gains are within the noise. A node that is too busy
gives the same code, and that was probably most of it. They stay, since one account is less code than two, and a test shows the case that the other mends.

**The root** is that only a node knows what its plug-in spends. The earlier entry turned fair queues at nodes down since hospitals would learn who asks. A salted number for
each caller names nobody, and a spot check borrows the last caller's, so that liars can't pick it out.

With threads, the fair queue was always empty: each job got a thread at once, and then waited for the GIL in order of arrival. My first cure allowed twice as many
threads as had lately run together. It gave 295, but two calls that then hung would have stopped the node, so I counted only those that wait.

## It came back

The full test run then gave 126 of 300, on eight cores. The built-in scorer had changed meanwhile. A trace of each call, on three cores, showed three or four running together, and calls of 55 ms
taking 250 to 600. The turnstile glances at the GIL for 0.1 ms, and lets another call in whenever the scorer has just dropped it, up to the number of cores.
So I suppose that eight cores were worse than three. Hubs also took that width for capacity, and divided their prices by it.

| Step, on three cores | The light token's answers, of 300 | The greedy token's |
|---|---|---|
| Before | 273, 275 | 21, 50 |
| A plug-in's discount starts at 1, doubles with each prompt limit's worth, and halves at a slow question | 279 | 31 |
| **And a call is held while two slowed ones get under three quarters of a core each, over 2 ms** | 298 | 83 |

That was not enough: eight cores gave 228 and 257. Two calls still ran together, and a costly one that waited at the turnstile went before any light one that came later.
So once two calls are seen to get under a core and a half between them, the node runs one at a time for 10 s, and none waits outside the fair queue.
Five runs on eight cores then gave 285, 297, 300, 300 and 293, and the greedy token 166 to 238. All but one of the losses came in about the first second.
**The price** is that a scorer that could use several cores runs on one for those 10 s, if its machine was briefly short of them.

## Four times capacity

This already held. With three hubs, 4 nodes and calls that sleep, these shares of capacity were answered in the last 8 of 16 s.

| Calls | Deadline | Answered |
|---|---|---|
| 8 at once, of 1 s | 4 s | 100% |
| 1 of 0.3 s | 1 s | 98% |
| 4 at once, of 0.2 s | 0.4 s | 82% |

The scorers became slow at the instant that the flood began, and in the first two rows nothing was answered in the second and third seconds. A node's usual time is a median of 15 calls.

## Why there is still more than one mechanism

| Part | What a window alone would lose |
|---|---|
| The room, from load reports | A window learns from late replies, and a scorer that takes a second is swamped long before the first. |
| Relief | One slower hospital would queue up to 70% of the deadline, and so be late for every answer of a busy token. With relief it scores three quarters of what it can. |
| Reply timers | They tell a far node from a stalled one, which has nothing to do with load. |

Those are arguments from the tests of each part. I did not build the single window to time it.

## It came back once more

On eight cores the light token got 300 answers in six runs of the test alone, but 234 to 292 in seven that followed other tests in one process. In the run that I traced, all the losses came within 1.6 s.
I suppose that a pause of the sender then makes a burst. Pausing it for 0.3 s on purpose gave 235.

A call held others back at the turnstile for a quarter of *its own* time left. After a burst, calls begin when they have nearly expired, so they held nobody back and could all run together.
A call now holds for as long as a new job's would. With the same pause, five runs gave 299 or 300, one of them beside a busy loop.

## Reporting a sudden slowdown sooner: not kept

A node reports the median of its last 15 calls. I had it report its last two while jobs waited, if both were far slower. That passes `tests/known_issues/test_sudden_slowdown.py`.
On five real plug-ins that slowed to 50 ms under 80 questions a second, refusals for missing nodes fell from 26 to 30 of 320, to 3 to 12.

But a report has one speed for all questions, so a flood of slow ones makes another token's quick ones look slow too. In the flood of `tests/faults/test_floods.py`, with one thread,
the other token got all 300 answers in six runs without the change, and 294 to 297 in five of six with it. Three of those six required the calls to be three times slower than any before.
The runs alternated, on four busy cores. A speed for each token's share is left to try.

`tests/known_issues/test_busy_cores.py` shows, in simulation, two ways in which busy cores cost answers. Neither was traced in the real runs that first showed such losses.

## The start of a flood

With 32 threads, the light token of `tests/faults/test_floods.py` got 217 to 300 answers of 300 in eight runs, and two were under the limit of 240. Six runs of 0.6.0
gave 275 to 300. In the two runs that I traced, every loss came in about the first three seconds.

A node lets only one costly job run once such jobs are measured to take 20 ms more than others. It went by the mean of the last 15, whatever their sizes. Those were
probably the calibration's, with fewer new candidates, so several of the flood's had to end first. It now keeps the time for each new candidate, and multiplies that by the
running job's. Four runs then gave 298 to 300, and the greedy token 59 to 69, where it had 74 to 118.

With one thread, one run of twelve gave 283, under its limit of 285, beside a test of 40 nodes. This change doesn't bear on that, and its cause is not known.

## A host that slows as the flood begins

A full run gave the light token 191 answers and the greedy one 4. Neither 14 cores, nor two busy loops on each core, nor pauses of the sender, the hubs or the nodes gave that pair:
a pause of 10 s gave 26 and 7, and one of 3 s gave 231 and 107. **A scorer that becomes three or four times slower at the flood's start did.** That run's cause was not traced, so this is a match and no proof.

A trace of each call showed up to seven costly ones running together, for 6 s each. Whether to run one at a time was judged by the last 15 costly calls, which were from before the slowdown, against
light calls from after it. So the worse things were, the less costly a new list looked. A node now also goes by what the running call has computed so far, and by the last call if that was above the mean.
It also follows every costly call that runs, where it followed only the last to begin.

| Times slower | Light token's answers of 300, before | After |
|---|---|---|
| 1 | 299 or 300, in nine runs | 300 |
| 3 | 234 | 293 |
| 4 | 105 | 179, with one costly call at a time |

Each other cell is one run, on eight cores that other work shared. At four times, the light token alone takes about half of a core.
