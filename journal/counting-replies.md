# The client counts replies itself

**The problem.** To tell a stray reply from its own, the client took `len()` of aiohttp's protocol object, which is a queue
that aiohttp does not document. A release that changed it would break every call, or worse, quietly stop the check.

| Option | Result |
|---|---|
| The protocol's `should_close` | Not built. It is just as undocumented, and is also true after `Connection: close` and after a hang-up, so it would refuse sound replies. |
| An id that the hub echoes | Not built. It would also catch a stray reply that arrives alone, but hubs of 0.4.0 and proxies' own replies echo nothing, so the old check would have to stay beside it. |
| A protocol of our own in front of aiohttp's, by asyncio's `set_protocol` | Chosen. It counts replies with httptools, which the hub already needs, and uses only `Connection.transport`. |

Every case in `tests/client/test_connection.py` passes unchanged. Each reply is now parsed twice.
