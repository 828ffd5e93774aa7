# The client could return another question's set

**Found by** an earlier fix, which [left this case open](two-replies-to-one-request.md).

**How it showed.** A proxy sent a copy of an earlier reply after the next request had left. The client returned it as the new set.

**Cause.** HTTP/1.1 pairs replies with requests only by their order.

**Fix.** Each request has a random id in `Concordance-Call`. A hub echoes it, and says `none` to a caller that sent none, so that reply
can't pass either. The client treats any other id as a broken connection, closes it, and asks again. The page does the same, and
asks the next hub. A browser won't send the header to another origin's hub of 0.5.0, so after a failure there the page asks once with no
id, and takes that reply only if it has no echo.

**Test.** `tests/client/test_stray_replies.py`, with such a proxy before a real hub, and `test_another_requests_reply_is_not_shown`
in `tests/page/test_open_epoch.py`.

**What is left.** A reply with no such header is taken, since hubs of 0.5.0 send none, and a balancer mixes them with new ones during
an upgrade.

**Cost.** About 36 bytes each way. A proxy that drops unknown request headers must now pass this one.
