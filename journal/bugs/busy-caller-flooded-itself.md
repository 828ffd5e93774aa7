# A busy caller sent ever more questions, and got ever fewer answers

**Found by** a full run of the tests on a slow machine. `test_ten_thousand_questions_at_once_each_get_their_own_answer` passed its 60 s,
where it usually takes 10.

**Cause.** A question gives up its place in the client's backlog after half a second, so that slow nodes don't cap a caller's rate. That
time included the caller's own stalls. A caller that was short of CPU so let out more questions, each with a new connection, which made it slower still.

**Fix.** The places' clock stands still while the backlog's timer is overdue. The watch on hubs already discounted the caller's stalls.

| The caller's share of a core | Before | After |
|---|---|---|
| A third | 5,840 of 10,000 answered when it timed out, at 65 s | all, in 25 s |
| A quarter | 2,816, at 78 s | all, in 36 s |

Each is one run, against scripted hubs in the caller's process.

**Test.** `tests/client/test_backlog.py::test_a_callers_own_stalls_let_no_more_questions_out`, which failed before. The first test is unchanged.

**Cost.** A caller whose loop is often held up has fewer questions out at slow nodes. A tester of this fix saw no difference
with the loop blocked half of the time. At three quarters, a steady caller's median wait was 14 s, where 0.5.0's was 2.5 s. The backlog can't tell whose work holds the loop up.
