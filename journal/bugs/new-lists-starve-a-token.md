# One token's new lists took another's answers, with a plug-in

**Found by** a tester of the clients. One token sent 80 lists a second with 50 unseen candidates, and another 30 a second
with 3. The light one got 188, 425 and 265 answers of 450, on 8 or 16 cores.

**Cause.** I logged every call at the nodes, on four cores. There the light token got 433, and lost nearly all the rest in the
first second. With two nodes and a plug-in that does three times the work for a new candidate, it got 297. The logs showed three causes.

- The turnstile lets a call past one that has computed for 100 ms. Calls that share the GIL use more processor time, 240 ms
  for one of 80, so each let another in. Up to 15 had begun at once, and all were late.
- A token has a share at each hub, and a new one every 1.6 s. Equal turns therefore put three costly calls in a row before
  a light one, which was longer than the deadline.
- A costly call began with as little as 7 ms left, and took the processor for 119 ms from questions that still had time.

**Fix.** `node/costly.py` is a plain bound. A node counts each job's unfamiliar candidates. A plug-in that computes gets one job at a time
with more than 8. For as long again as that took, other jobs go first, and no costly one begins that could not end in time.

**Tried first.** One costly call at a time, with turns in order of their expected end. That gave 425 with the dearer plug-in. Light calls
were charged for the time that they shared with a costly one, so two costly ones still came in a row. The new order was taken out again.

**A fault in the first fix.** A costly call that only waited, in a plug-in that usually computes, held other new lists back past their deadline.
It now holds them for 50 ms, and after that only while some call is computing. The table is from before this change.
After it, the tester's case gave 450 and 257.

**Measured** on four cores, one run each. The tester's 8 cores were not at hand, so that loss is explained only by likeness.

| Answers: light of 450, greedy of 1,200 | Before | After |
|---|---|---|
| The tester's case | 433, 262 | 450, 233 |
| Two nodes, the dearer plug-in | 297, 87 | 450, 113 |

**Cost.** A plug-in that computes on several cores, or in batches, now gets such lists one at a time. That was not measured.
**Not covered:** costs that come from something other than new candidates, and a second token whose lists are new too. Those still share by turns.

**Test.** `tests/node/test_costly_jobs.py`, with simulated clocks.

**Later.** That cost showed in plain use, so the bound now holds only while it is of use. See
[new-lists-lost-concurrency.md](new-lists-lost-concurrency.md).
