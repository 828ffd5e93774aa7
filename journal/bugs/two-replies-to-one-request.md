# The client took the first of two replies to one request

**Found by** the review that opened the round, as a weakened test.

**How it showed.** Since the move to aiohttp, a proxy that sent two replies at once had its first accepted, where that had been a
`ConnectionBroke`. The test had been changed to expect this.

**Cause.** The client only kept the second reply from the next request. But the first may be the stray one: a late copy of the last
question's reply, and so another patient's set.

**Fix.** `client/transport.py` raises `ConnectionBroke` if the connection holds another reply once the body has been read.

**Test.** `test_a_broken_reply_is_a_failure_and_the_question_is_not_sent_again` in `tests/client/test_connection.py` has the case
again, and one whose first reply comes in two pieces. Another test there shares connections among 20 callers, with no false alarm.

**Limit.** HTTP/1.1 does not number its replies. A stray one that arrives alone, after the next request has left, can't be told
from the real one, and the earlier client could not tell it either. Hubs send none.
