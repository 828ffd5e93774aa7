# A plug-in that computes collapses under load

**Found by** the review that opened the round.

**How it showed.** The built-in scorer ran as a plug-in with 32 threads. Beside a token that sent new candidates, another got 0 of
300 answers. With 4 threads it got 164, and with one, 258.

**Causes.** The node reported its threads as capacity, though they share the GIL, and ran them all at once, so every call was late.
And the hub divided every plug-in's estimated work by 32, even if it scored one question at a time.

**Fixed: the hub's part.** Its discount is what all but the tolerated nodes say that they score at once, up to 32. The last plug-in
test in `tests/hub/test_admission.py` checks it. The cost is that a plug-in that scores one question at a time is admitted as few
costly questions at once as the built-in scorer, even if they cost it nothing.

**Tried and undone: limiting the threads.** The node compared each call's processor time with its length. A scorer that computed got
one thread more than the cores that it had been seen to use, and reported those cores. The other token then got 288 of 300 answers.
But the load tester found two regressions, and neither needed an overload:

| Case | Release | With the limit | Cause |
|---|---|---|---|
| A native plug-in needs 2 cores after a restart | 62 to 64 of 64 answers | 18 to 23 | Hubs sent one core's worth, so calls never showed a second core |
| Two calls compute for 3 s, beside 120 ordinary questions | 120 | 23 and 41, and 0 if they never end | They held both threads |

**Tried and dropped: repairing the limit.** Stalled calls stopped counting against it, which gave 120 of 120. Spare threads, two for
each core, counted as capacity until calls slowed each other. The native case could not be judged, since the cores were shared with a
test run and the release failed it too. In the first case the other token got 23, 159 and 279 of 300, against 281 and 296 with the plain
limit, on the same busy cores. That looked worse, and there was no time to learn why.

**Weighed and not built: only reporting less capacity.** Thirty-two threads that wait for the GIL would still hold up the event loop's
receipts, and the cores that a scorer could use would still have to be guessed from its past.

**Fixed: a turnstile that learns nothing.** `node/turnstile.py` looks afresh before each call. It naps for 0.1 ms, and counts its
voluntary context switches: a second one means that it waited for the GIL, however busy the cores are. If so, and a recent call's
processor clock moved, the call waits. So it does if calls are moving on every core. A call holds others back for a quarter of its time
at most. Only when calls have queued there does the node report the calls that ran at once in place of `concurrency`, for 10 s.

All figures are single runs of four nodes with 32 threads, on cores with a load average over 100, side by side with 932df4e.

| Case | 932df4e | Now |
|---|---|---|
| The review's script: the other token's answers, of 300 | 210 | 250, and 258 with one thread |
| 20 ms of Python a call, flooded at 200 a second: the other token's, of 80 | 3 | 45 |
| Two calls compute for 3 s, among 150 | 148 | 148 |
| 2 ms of Python and 80 ms of waiting, 750 questions | 750 | 750 |
| Every fifth call sleeps past the deadline, with 64 threads: answers of 300, against the code just before | 240 | 240 |

**Cost.** A nap before each call that overlaps another, for scorers that compute for 1 ms or more. It needs Linux. A native scorer
whose cores are taken by other processes is not held back: on those cores it answered 5 of 250 with 932df4e, and 23 with the GIL's rule.

**Tests.** `tests/node/test_computing_scorers.py` has the bug and both earlier regressions.

**The overrun fault test could not be judged.** On those cores it failed with the turnstile, as it [did before](flaky-overrun-test.md). Two
more runs at once, with and without it, both ran out of threads. That showed another bug: a call that got no thread was dropped with a
traceback. It now waits for the next free one.

## Quick calls made a short hold look like a queue

**Found by** the tester of the node's fixes. A plug-in computed for 3 ms and waited for 200, but 30% of its calls skipped the wait. With 12
questions at once each second, 49 to 62 of 96 were answered, and all before the turnstile. A hold counted as queueing if it outlasted the
last call, so after a quick one the node reported a few calls at once for 10 s. It must now outlast each of the last 15, and all 96 are
answered. Their mean would fail again where most calls are quick. **Cost.** Just after a very slow call, a queue leaves the reported width as it
was; calls are held back all the same. **Test:** `test_a_short_hold_after_quick_calls_is_not_taken_for_a_queue`.

The mean was measured too: with 60% and 90% quick calls it answered 75 and 86 of 96, and the rule that was kept answered all. The review's
flood script varies too much at a load average of 30 to 60 to rank the rules. The other token's answers, of 300, were 1 and 186 by the last
call, 113 to 253 in five runs by the mean, and 1, 75, 168, 199 and 202 by the longest. The mean was ahead in three of four pairs run side by
side, and level in one. So a flood can still starve the other token on busy cores, under the earlier rule too. The cause was not found.

## On quiet cores, after the second attempt

The review's script ran three times on `932df4e` and on `55734ed` in turn, on a machine that ran nothing else. The other token got 40, 106 and 0 of 300
answers on the release, and 31, 0 and 0 now. It wants 240. So taking turns **did not fix the case that first showed the bug**, though it passes its own
test with a plug-in that computes only in Python.

## The cause, and the third attempt

Printing each node's state every second showed it. In a failing run, 31 calls were inside the turnstile at once. Handing the GIL round made a call of 25 ms
take 300 ms of processor time, and 6 s in all. Two things let them in:

- The turnstile looked only if the calls that had *ended* were costly. A flood follows cheap questions, and none of its calls had ended.
- A call held others back for a quarter of its time limit by the wall clock. So the slower the calls, the more were let in.

**Fix.** Running calls count too, and a hold is measured in the call's own processor time. The test is `test_a_call_holds_others_back_by_what_it_has_computed`.

**Measured** at a load average of 50 to 75 on 18 cores, with the known issue's test, which wanted 240 of the other token's 300.

| | Answers |
|---|---|
| Before | 1, 37, 204, 239 and one pass |
| After | 236, 249, 261 and three passes |
| After, with `concurrency = 1` | 256 and 275 |

The review's three scripts gave 258 of 300, 348 of 450 and 418 of 450. The last two want more, and ran at a load average of 70 to 110. The scripts for two endless calls
and for cached calls gave 120 of 120, and 95 or 96 of 96. The native case could not be judged: side by side, the release answered 4 of 192 and this code 2.

The new test has no real clock. The test on a cluster was removed at first, since on shared cores even `concurrency = 1` is near its limit.

**It is not wholly fixed.** A reviewer ran that test again, at a load average of 17 to 49. The other token got 162 to 269 answers, and under 240 in 7 of 11 runs.
The last five alternated with `concurrency = 1`. They gave 233, 212, 253, 243 and 237, against 232, 246, 284, 278 and 288. So the collapse is gone, but threads still cost
the other token about a tenth of its answers, perhaps in the flood's first second. The test is back in `tests/known_issues/test_floods.py`, unchanged.

**Cost.** Each call reads the processor clocks of up to 64 running calls, at about 1 µs each. The first second of such a flood is still lost: the other token got
1 and 5 of its first 30 answers, against 15 and 22 with one thread, since hubs go by the width that the node last reported.
