# The client broke in programs that fork, change loops or sit behind a proxy

**Found by** the review that opened the round. The last row was added later.

| How it showed | Cause | Fix |
|---|---|---|
| A forked child crashed as it exited | uvloop's look-ups start libuv's threads, which the child then joins | Look-ups use no pool. Python's own was passed over: it takes no work once the main thread has ended. |
| `AsyncClient` broke for good on a second loop | Its session, watches and queue belonged to the first | Each is dropped when the loop changes |
| A proxy's 200 page got no failover | The body was decoded after the race had ended | A request names its reply's type, and the race checks it |
| Nested JSON raised `RecursionError` | It was not caught | It is no hub's reply |
| `Client.close()` gave calls a bare `CancelledError` | It was not caught | They raise `Unreachable` |

A later check tried one `AsyncClient` in several threads' loops at once. Each loop dropped the other's session, and 6 of 200 calls failed: with
`ConnectionBroke`, a bare `RuntimeError` or a hang. Each running loop now has its own connections, in `client/lanes.py`, and all share the highest epoch.

**Cost.** A reply is decoded twice, not measured. A loop that is closed with its tasks pending still logs that.

**Tests.** `tests/client/test_hosts.py`.
