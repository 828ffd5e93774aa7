# A hub on busy cores refused load that it could carry

**Found by** a full run of the tests on a slow machine. Hubs answered `overloaded` at only 50 to 70 questions a second each.

**Cause.** Temporary logging put every refusal in `hub/http/queue.py`, and none in admission or at the nodes. A slice shrinks with the hub's share of a core.
With a sixth of one, it held one question. That question took 0.6 ms to begin, but each turn cost about 4 ms, much of it the same for one question as for
several. So 40 questions waited for a second, the line became overlong, and all were refused. The hub only learns its share while questions wait, so a
short stall could start this.

**Fix.** While a line of requests is over 50 ms behind, a slice has room for eight of its steps, up to the usual 3 ms. That stops for two seconds after any
line was overlong, and while more than 128 steps wait.

**Test.** `test_a_hub_on_busy_cores_refuses_nothing_of_a_load_that_it_can_carry`. Before the fix, it refused about 40% of its questions.
The recalibration test with 7 nodes, on two cores with two or three busy loops, passed 0 of 2 runs before. It passed 4 of 4 with a draft that gave the whole
3 ms and had no guard against floods. It was not run so with the final code. The tests of floods and costly callers pass.

**What failed.**

| Try | Result |
|---|---|
| 6 ms for the line that is behind | In a simulated overload, 614 were answered where 800 must be |
| Catching up unless that very line is overlong | A hub with a twentieth of a core left 39 and 26 callers waiting, where 25 may be. With the guards, 0, 1 and 5. Before, 1 and 6 |
| Up to 30 ms by the clock, or 16 steps | No gain in one run of [the overrun test](overrun-test-is-unsteady.md) |

**My wrong guess** was that admission shut the door.

**Cost.** A slice looks at the first step of each waiting line. With an eighth of a core and 900 questions a second, the p99 was 0.68 to 0.77 s, and 0.83 and
0.89 s before. In a simulation with a twentieth of a core and 100 a second, more are answered, but the p99 rose from 0.9 to 1.4 s.
