# The example load balancer failed calls that hubs would answer

**Found by** two testers of the clients. `evaluate` failed through it, `/health/*` got 403, and its own errors were HTML. By reading, it
also gave a hub one second, whatever the deadline.

**Cause.** Its list of paths had fallen behind the API, and its time limit was a constant.

**Fix.** It passes every call that asking needs, and a test takes those from the API's description. Its errors are problem documents, and the
client reads the code `unreachable` as its own `Unreachable`. The limit follows `DEADLINE_MS`, which the error names.

**Not done.** The balancer can't learn the deadline by itself. Ending calls when a health check fails would need no limit, but as far as I
know HAProxy does not retry those. I did not try it.

**Cost.** None with the default deadline. With a longer one, a paused hub holds a question for longer.

**Tests.** The last two in `tests/examples/test_load_balancer.py`.

**A fault of the fix.** Its denial first had the code `forbidden`, which is final, so a tester saw a client give up with a hub still to try.
It now has `not_a_replica`, which sends clients of both releases on.
