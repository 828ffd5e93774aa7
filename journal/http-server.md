# The hub's HTTP server: a small protocol of our own

## The problem

0.1.0 ran Starlette on uvicorn, with a subclass that patched uvicorn's private methods to add two
bounds. A caller with no token could still take the hub down in four ways: pipelining, stalled
requests, idle connections and handshakes. Java's default client could not ask at all, because
httptools drops the body of a request that offers `Upgrade: h2c`.

The aim was not only to survive each flood. A caller with a token had to be answered during it.

## How the servers were compared

`experiments/http-server/compare.py` puts one stub hub behind five servers, each with the bounds
that its own settings offer. "0.1.0" is uvicorn 0.59 with our subclass. The others are uvicorn on
h11, aiohttp 3.14, granian 3.0 with one worker, and ours. All ran on one 32-core VM that other work
shared, at load averages of 7 to 20 and for a while 58. Each flood ran once, for 8 s, so trust only
large differences. Ours is at 470bf20, except that its cost is at eef9967, where all five took turns.

Processor time for a request of 1.5 kB, as the median of three rounds:

| | 0.1.0 | h11 | aiohttp | granian | Ours |
|---|---|---|---|---|---|
| Plain | 36 µs | 96 µs | 44 µs | 34 µs | 27 µs |
| TLS | 45 µs | 117 µs | 39 µs | 36 µs | 35 µs |
| TLS, on a new connection | 2.1 ms | 2.0 ms | 2.0 ms | 0.8 ms | 2.1 ms |
| Keeps the body after `Upgrade: h2c` | no | yes | yes | yes | yes |

Under each flood: the server's peak memory, and the share of questions answered within 2 s for a
caller with a token that opens a new connection from another address.

| Flood | 0.1.0 | h11 | aiohttp | granian | Ours |
|---|---|---|---|---|---|
| None | 31 MB, 100% | 36 MB, 100% | 40 MB, 100% | 80 MB, 100% | 38 MB, 100% |
| 50 MB pipelined, unread | 1,318 MB, 15% | 29 MB, 100% | 39 MB, 100% | 77 MB, 100% | 36 MB, 100% |
| 200 connections pipelining | 459 MB, 68% | 39 MB, 100% | 52 MB, 100% | 99 MB, 100% | 43 MB, 100% |
| 6,000 stalled heads | 401 MB, 100% | 30 MB, 95% | 688 MB, 100% | 478 MB, 100% | 128 MB, 100% |
| 1,500 stalled bodies | 226 MB, 100% | 224 MB, 100% | 61 MB, 100% | 109 MB, 100% | 66 MB, 100% |
| The same, with another token | 1,512 MB, 100% | 1,507 MB, 100% | 2,619 MB, 57% | 1,634 MB, 100% | 599 MB, 100% |
| 21,000 idle, of 20,000 descriptors | 1,052 MB, 35% | 1,039 MB, 42% | 1,042 MB, 100% | 198 MB, 38% | 53 MB, 100% |
| Connect and reset | 30 MB, 100% | 30 MB, 100% | 40 MB, 100% | 84 MB, 100% | 37 MB, 100% |
| 2,000 handshaking | 37 MB, 0% | 36 MB, 0% | 58 MB, 0% | 102 MB, 85% | 50 MB, 100% |

The idle flood took every descriptor of uvicorn and granian, and 19,532 of aiohttp's, which has no
limit on them either. A hub with none left can't write
an epoch or take a node's link. Ours peaked at 4,384.

With a token and a new HTTPS connection for each question, the share answered within 2 s:

| Offered | 0.1.0 | h11 | aiohttp | granian | Ours, on the loop | Ours, in threads |
|---|---|---|---|---|---|---|
| 900 a second | 21–28% | 20% | 14% | 100% | 22% | 100% |
| 3,000 a second | 4–5% | 4% | 4% | 14–19% | 14% | 56–83% |

A real hub with 10 nodes, at ca984c2 and privacy floor 1, went through every flood but the
handshakes (`compare.py hub`). It answered all questions on kept connections and from another
address, and logged nothing. It stayed under 200 MB, from 113, until the stalled bodies that had a
token took it to 666 MB. Its worst p99 on kept connections was 67 ms with no token, and 337 ms with one.

## Why ours

Granian came second, and its handshakes cost 40% of ours. But the libraries' bounds are all per
connection or first come, first served. None can say "this connection has shown a token, and that one
has not", so none can choose whom to drop when it is full. Adding that to aiohttp would have meant
reaching into its connections, which is the patching that we wanted to stop. Granian's are in Rust.

The price is about 900 lines that we must keep. llhttp still does the parsing, and OpenSSL the TLS.

For 10,000 questions a second, one core has 100 µs for each, and HTTP over TLS takes 35 of them in
any of the quick servers. So no library makes one loop enough, and the front has to move to other
processes. A `Connection` knows only a function from a head to a reply, so it can move as it is.
Granian's workers would have given us those processes, but not the link from them to the replica.

## The design, and what was rejected on paper

- **A limit on connections** lets whoever fills it first lock everyone out. So nobody is turned away,
  and the owner that holds the most loses its least recently used connection.
- **A rate for each kind of abuse** (handshakes, requests, bytes) always misses a kind, such as tiny
  TLS records or thousands of empty headers. We ration time instead, in one queue. That needs TLS to
  run when we say, so it runs on memory buffers and not in the event loop's transport.
- **A fixed share of time** would refuse handshakes on an idle hub. The queue gets a third of what
  the rest of each turn took, and so all the time that nobody else wants.

## What went wrong on the way

1. **The first version took 6.5 GB** under stalled bodies with a token, and answered 49% on kept
   connections. The budget did close the connections, but each body stayed in a traceback until the
   next collection, and hubs collect rarely. Parsers now let go of their content when closed. Reading
   large bodies also joined the queue.
2. **Rationing handshakes did not stop the collapse.** At 900 a second it answered 22%, no better than
   0.1.0. The loop could do about 500, and a fair queue still served callers who had given up. Two
   changes went in together: the first flight runs in up to 4 threads, and a handshake that has waited
   1 s is dropped. I had guessed that session tickets were the cost. Without them it was the same 1.8–2.1 ms.
3. **llhttp forgets `Connection: close`** once the request has ended, so it must be read in the callback.
   It also accepts 5,000 leading zeros in a length, which Python's `int` refuses.
4. **One token opened a connection for good.** After one request with a token, it could pipeline
   `/health/live`, which no rate limits, and none of that was queued. With 600 such connections on a
   real hub, other callers' p99 was 326 ms, against 59 with no token. Now only the request after one
   with a token passes the queue, and the two were 18 and 8 ms, in a later run on the same shared VM.
5. **A caller that closed its own end got no reply**, as the event loop closes a connection at its
   end of file. 0.1.0 answered such health probes, because it happened to write first.
6. **No hub started on conda-forge's Python**, whose `socket` has no `TCP_NOTSENT_LOWAT`.
7. **Replies were not bounded.** Each was copied whole into its connection, and charged as 1 MiB at most, so that an
   operator's backup would pass. With `benchmarks/sharing.py unread`, 200 requests for an 11 MB catalogue took a hub from
   187 to 2,336 MB. Charging in full would have cut off the 24th clinician to load the page with one token. So a reply is now
   written 64 KiB at a time from the one copy, and is charged only if that copy is its own. The same run goes from 152 to 163 MB.
   Through fronts the catalogue is still copied for each request, and the hub's peak was 711 MB.
8. **llhttp checks the grammar, and not the rest of RFC 9112.** It passed requests with no Host or two, other versions,
   and chunks in HTTP/1.0. Two faults were ours: the caller's end of file was taken to mean that the present request was the last,
   and a line end after a body started the next request's deadline. An unknown coding gets 400, where the RFC prefers 501,
   since callers take a 5xx as a reason to try another hub.

## What is still missed

- A new connection from the flood's own address shares its turns. Under stalled heads that reconnect
  at once, 85% of such questions were answered on the stub, and 40% on the real hub; 5% in a later
  run at a load of 30. Serving short, whole heads first would help only plain HTTP, which is for
  loopback. Over TLS, nothing tells such a caller from the flood until its handshake is paid for.
- Accepting costs about 0.1 ms, outside the queue. A flood of bare connections can outrun that and fill
  the kernel's backlog, and newcomers then waited up to 1.2 s for TCP to try again.
- Floods from many addresses were not tried. Each address gets a turn, so they would dilute a newcomer's.

## How callers share a hub of 0.5.0

A connection belongs to a token once it has shown a valid one. Before that, or after its token is
refused or goes over its rate, it belongs to its address. An IPv6 /64 counts as one address.

Connections that belong to addresses may number 4,096, hold 64 MiB, and take a quarter of the hub's file
descriptors. Those that belong to tokens may number 16,384, hold 256 MiB, and take half. A reply counts until it
has been read, except for the catalogue and calibrations, of which all callers read one copy.

The nodes' time is [shared equally between tokens](../docs/operator.md#slow-nodes-and-heavy-load) when there is too little of it.

So is the hub's own. Each token's requests wait in a line, and the line that has used the least time goes next. An address has lines
too, for its new connections and for tokens that are not yet verified. Callers whose requests take over 3 ms each get half the hub between them,
unless one is alone. An admin's actions never wait.

A line is overlong once its first has waited for 64 s divided by its length: at least 0.25 s, and at most 1 s. Until the line keeps up again, the hub then refuses
whatever has waited 10 ms in it. Its last 8 may wait 0.25 s, and so may all for the next 2 s. A question of up to 4 KiB gets `overloaded`, and any other request `rate_limited`.
A new connection gets `overloaded` unread or, over HTTPS, is closed, and the log names its address.

TLS handshakes use half the cores and at most 4, and addresses take turns at those. A handshake that has waited 1 second is dropped.

When there is no room for more connections, the hub closes the least recently used one of whichever
token or address holds the most. It spares a connection that holds far less than the same caller's
other ones. So a flood with no token slows other callers, but does not stop them.

There are two exceptions, and both touch only new connections. A caller that shares the flood's
address, as behind one load balancer, shares its turns and may be turned away. And a flood of
bare connection attempts can fill the kernel's own queue, which only a firewall can prevent. Keep
connections open where you can.

## Searching for 500s

The one known 500 was Starlette converting a path of 4,301 digits, before any token was checked. To look
for others, a throw-away script put over 30 odd values into every field of each body, sent odd segments to
each path, and sent 15,000 mutated or cut-off requests, in a list epoch and an open one. It found none.
An endpoint that does fail now gives a problem document, and at most one traceback in 10 s after five.
