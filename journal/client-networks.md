# The client behind firewalls and proxies

These choices were reasoned and not timed. Each fault has a test in `tests/client` that fails on the
old client. The TCP keepalives alone have no test.

## A calibration behind a firewall that forgets

The call is silent for minutes. A firewall drops its state, the reply goes nowhere, and the client's
probes keep succeeding on other connections, so it waits for ever.

| Option | Verdict |
|---|---|
| TCP keepalives | Kept, at both ends. But they stop at a proxy, which has an idle timer of its own. |
| Start the calibration, and poll for its report | The sturdiest. It needs a second form of the endpoint, and a new way to tell that the caller has left. |
| Spaces before the JSON | The status would have to be sent before the outcome is known. |
| `102 Processing` each second | Kept, but only if the caller asks. Python's `http.client` takes any interim reply but 100 for the final one. |

## A revocation whose reply is lost

aiohttp sends a `DELETE` again if the connection breaks, and the second got `not_found`. Stopping the
resend would have turned a wrong failure into "it may have acted". Treating `not_found` as success
would hide a mistyped name. With an `Idempotency-Key` the hub gives the first reply again, and the resend
becomes useful. Only successes are remembered, so that a caller with no token can't flush them, and
so that an order which found no majority is really tried again.

## HTTPS_PROXY

aiohttp's `trust_env` looks up the environment and `~/.netrc` in a thread for every request, and a
`.netrc` entry can clash with our own Authorization header. So the client asks `urllib` once for each hub.

## The limit on connections

It rose under load and never fell. After a quiet spell or a hub's restart, the connections were gone
and the limit was still high, so the next burst was the storm of handshakes that it exists to prevent.
Each place now stands for one warm connection, and goes when that breaks or has been idle too long.
