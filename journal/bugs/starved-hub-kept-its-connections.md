# A starved hub kept every connection that it had let in

**Found by** CI, on `94c1516`. In `tests/faults/test_starved_hub.py`, 32 of 5,000 calls had no reply in 5 s, and 25 are allowed.

**How it showed.** In a copy of the test that records each call, the late ones were answers, with status 200, that took 5 to 8 s. None was
a reset or a refused connection. `513d878` and `e048d68` did the same, so awaiting nodes after a standstill is not the cause.

**Cause.** The door lets in eight a turn, and their cost shows four turns later. So 25 to 60 were in before it noticed the flood. They stayed open, and
each asked again at once. An answer needs about ten turns of the loop. Turning away 500 connections a second, at about 60 µs each,
took over half of a twentieth of a core, and all of it was done in each turn, which then lasted 0.3 to 1 s. Chance, in the first
0.3 s, decided how many got in, and so whether an answer took 3 s or 6.

**Fix,** in `hub/http/door.py`.

- Once turning a line away takes 0.1 s at a stretch, only 64 go in a turn for the next second.
- While the overdue rest has waited over a second, replies to that address close their connections.
- The refusal and the connection's end share a packet. Taking turns within one hub, that cost 35 to 42 µs, and two packets 41 to 56.

A hub that turns nobody away reaches none of this.

**Measured:** calls with no reply in 5 s, with old and new code side by side on four cores of a shared machine.

| Share of a core | Clusters at once | `94c1516` | After |
|---|---|---|---|
| 1/20, as in the test | 4 | 0, 0, 0, 1, 1, 5, 8, 22, 23, 25 | 0 in all ten |
| 1/20 | 6 | 0 in six, 1, 3, 7, 258 | 0 in seven, 15, 97, 2,976 |
| 1/30 | 6 | 13, 17, 30, 31, 33, 42, 42, 73, 164, 1,373 | 0 in eight, 1, 8 |
| 1/30, with a load average of 90 | 4 | 26, 28, 89 | 0, 0, 6, 24, 1,472, 3,290 |
| 1/40 | 4 | 19, 26, 35, 1,712 | 8, 2,310, 3,322, 3,646 |

In the first row, the 26th slowest reply, which decides the test, took 2.1 to 4.9 s before, and 2.1 to 3.3 s after. The median run answered 111 and 98 questions.
With six clusters at 1/20, `513d878` left 0, 0, 0 and 11, and `e048d68` 1, 2, 124 and 1,155.

**What is left.**

- Between 1/30 and 1/40, turning away and the hub's own upkeep take all of its time. The line then grows, and refusals are late too. More are late than
  before, when those went first and the answers waited.
- In the second row's 15, 97 and 2,976, the sender itself fell 2.4 to 9.2 s behind, and then sent a burst. The hub let in 90 to 190 within a second,
  probably on the ration that it had saved meanwhile, and could not serve them in time. The old code does so too.

**Tried.** With only the limit of 0.1 s, and not of 64, the 26th slowest took 2.5 to 4.1 s at 1/20, against 1.6 to 3.0 s. It did better at 1/40, with 0, 8, 28 and 37 late
against 9, 17, 2,464 and 2,612. Those are four runs each, on one core. The limit of 64 was kept for the milder case.

**Cost.** Callers who share the flood's address lose their open connections at a starved hub, and are then mostly turned away. No format or protocol changed.

**Tests.** The last four in `tests/hub/test_door.py`. The first three fail without the fix. The fault test is unchanged.
