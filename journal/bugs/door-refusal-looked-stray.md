# The client took a refusal at the door for another request's reply

**Found by** asking why [a flood's lost questions](../services.md#what-is-still-shared) ended as `unreachable`.

**How it showed.** Over plain HTTP, a hub that had no time for a new connection sent `overloaded`. The client raised `Unreachable`, and blamed a proxy, in 450
tries of 450. So it did not hold back a flood for those refusals, and said that a write might have acted.

**Cause.** The door reads no request, so it [echoed `none`](stray-reply.md), which the client takes for the reply to another caller.

**Fix.** That refusal has no echo, like a load balancer's errors, which clients of 0.6.0 also accept. It is the only reply on its connection, and is
true of every request sent there. Over TLS the door still just closes the connection, which is `unreachable`.

**Test.** `test_the_client_takes_being_turned_away_for_overload` in `tests/hub/test_door.py`.
