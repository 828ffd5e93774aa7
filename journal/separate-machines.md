# On separate machines

One machine can't lose power under one process, has no distance, and serves the API as plain HTTP on
loopback. These runs had all three. The worst fault that they found came from the last.

Every host was an AMD EPYC VM. Traffic between them went through tunnels that use the hosts' own
cores, with a least round trip of about 2 ms, so a packet costs more than on a real network.
Processors vary between hosts, by up to a factor of 2. The audit record and automatic muting were on,
and nothing was cached. `benchmarks/hosts.py` wrote the kits and indexes for all but the first two tests.

## Setting up from the manual

Three hubs, seven hospitals and the operator had a host each. They followed steps 1 to 8 of
docs/operator.md, with a wheel, TLS and the privacy floor of 5, on about 20,000 synthetic notes a
hospital. Files were carried by other means than `scp`, and the systemd units were not tried. Every
command worked the first time: coverage was 97.9% on 1,500 questions, with a mean set of 3.0.

Two things tripped. The manual's example question got an empty set on that data, which reads like a
failure. And a copied kit was not flushed to disk, as the next test found. The manual now says to `sync`
it.

## Power loss just after an acknowledgement

On those hosts, the command's process killed its local hub as the acknowledgement arrived, having
first read the digest. The other two hubs were killed on seeing that one's port close, all within
65 ms of the acknowledgement. Power was cut within about half a second, dropping unsynced writes. A
canary file written without fsync was gone each time.

| Acknowledged | Lost power | Came back on all three hubs |
|---|---|---|
| Calibration, epoch 2 | Hubs | At first nothing: see below. Then epoch 2; its digest had not been read beforehand |
| Mute, epoch 3 | Hubs | Epoch 3, the same digest, the node muted |
| Quarantine | Hubs | The same digest, the node quarantined |
| Quarantine lifted | Hubs | The same digest, no quarantine |
| Calibration, epoch 4 | Hubs and nodes | Epoch 4, the same digest |
| Calibration, epoch 5 | Hubs | Epoch 5, the same digest |

The three table checksums agreed each time, and a question was answered.

After the first cut no hub would start. Its kit had been copied in 100 s earlier, and every file of
it, keys too, was now empty. What the hub itself had written was whole, and once the kits were copied
again and flushed, the epoch came back. Six more rounds had been queued behind that one. They ran
against dead hubs and showed nothing.

## 43 machines, far apart, with faults

Three hubs of 8 cores stood at three sites, and 40 nodes of 2 cores at four, with round trips from 5
to 80 ms (measured from the hubs: 4.5 to 79.8). Each node had a real index of 1 to 3 million notes and the
privacy floor. The deadline was 400 ms. Five nodes ran the `hide` lie, and took part in calibration.

For 200 s, `bench --rate 300 --no-repeats` ran through the client library. `benchmarks/recorder.py`
asked 60 more a second from another host, a third of them by plain HTTPS, for the checker of `chaos`.
Faults came one at a time, for 4 to 7 s each:

- A hub was killed, paused, powered off, cut off, cut off outwards only, and cut off inwards only.
- Three honest nodes together were killed, paused, powered off, cut off, and cut off outwards only.
- Then the clocks of two hubs and three nodes jumped by an hour, some each way, for 30 s. A
  recalibration ran meanwhile.

| Run | Answered | p50 | p99 | p99.9 | Longest | Coverage | Set | Sampled sets wrong | Violations |
|---|---|---|---|---|---|---|---|---|---|
| No faults, 20 s | 6,065 of 6,065 | 98 ms | 254 | 391 | 421 | 97.1% | 2.0 | 0 of 100 | not checked |
| Faults | 60,018 of 60,018 | 104 | 431 | 778 | 2,003 | 97.3% | 2.0 | 0 of 273 | 0 |
| The same faults, with the paced client below | 60,018 of 60,018 | 96 | 429 | 532 | 669 | 97.3% | 2.0 | 0 of 285 | 0 |

The target is a p99 of 500 ms over the run. Single seconds exceed it. In the first run with faults, the
worst were when a hub stopped hearing anyone (1,257 ms) and when a killed hub came back (790 ms).

The second run was first judged to break P2: a hub had answered while cut off. The checker had been
given the faults' planned times, and they had really come 3.7 s later. The flagged answers date from
3 s before that cut began. With the logged times, the same history passes, and the table gives that
second result. The history was not kept, so nobody else has been able to repeat the check. In it, 4 of 11,714 answers
lacked an honest node that had no fault, and one plain call never got a reply. Plain calls to a faulty
hub were refused or failed, about 290 in each run. The recorder's library calls were all answered.

Muting made this easier than it might be. The liars were muted within seconds of each calibration. The
three faulted nodes were muted for stalling one by one, so the last partition held nothing up. No
liar here could flood, since that takes every node's scores on one host.

## A storm of TLS handshakes

The first attempt at a hub's highest rate, with scorers that cost nothing and an 80 ms deadline, was a
collapse. Offered 2,400 a second, one hub answered 13%. Its host counted 55,000 accepted connections
and 190,000 overflows of the listen queue over five runs, and the hub grew to 930 MB.

The client's pool had no limit, so each call that found it busy opened a connection. Handshakes slowed
the hub, so more calls found the pool busy. These hosts' OpenSSL prefers P-384, which makes it worse:
a handshake costs the server 3.4 ms of CPU, where X25519 costs 0.4 and an answer about 0.35. That
choice is the host's, and was left as it was.

Shares answered in runs of 7 to 10 s, by clients that start cold at the full rate:

| The client opens connections | One hub, 2,400 a second | One hub, more | Three hubs, 7,200 |
|---|---|---|---|
| Without limit | 13% | 3% of 3,600 | 3% |
| 16 at a time | 64% | 20% of 3,300 | not run |
| 24, then one more every 15 ms while calls wait | 98% | 5% of 3,300 | not comparable: the generators fell out of step |
| The same, but none for 1 s after a 503 | 96% | 67% of 4,200 | 88% |

The last is `ConnectionLimit` in `client/transport.py`.
Limiting handshakes in flight still lets them take whatever time the hub has. A steady pace fails
under real overload, because calls then wait for good, and so the pool grows for good. A fixed cap on
the pool was not tried: it would hide overload in the client's queue, and limit a slow scorer's rate.

What is left: a client that starts cold at thousands a second sees slow answers or refusals for up to
5 s, so no such run of 10 s had a p99 under 100 ms, even at 1,500 a second. And the hub itself does not
ration handshakes, so callers that don't use the library can still cause the storm.

## One hub against three

With the last client above, three hosts each offered a third of a rate that rose in steps of 5 s,
through `bench --traffic FILE --hub N`. Nodes used `benchmarks/scorers.py`'s `Free`. A step passes if
every second's p99, at each generator, is within 100 ms, which is stricter than the step's own p99.

| | Passed | Failed, with the worst second |
|---|---|---|
| One hub | 1,500, 2,250, 3,000 (at the limit) | 2,500 (108 ms); 1,750, 2,000, 2,750, 3,250, 3,500 (refusals) |
| Three hubs | 4,000 to 5,500, 6,500, 7,000 | 6,000 (290 ms); 7,500, 8,000 (refusals) |

**Three hubs gave 2.3 times one, against a target of 2.5**, taking the highest step that passed. By the
last step before any failure it is 5,500 against 1,500, or 3.7 times. This is one run each, and too
noisy to settle it. Stalls of a second or two came well below the limit, probably as the pools grew.
The generators were up to one step apart. With three hubs, one failed at 7,500 while the other two
still passed at 8,000, and these generators did not shift load between hubs. Coverage was 100%, as
`Free` knows the answers, and none of 119 sampled sets was wrong.

Cold starts at a fixed rate, judged on their last 5 s alone, told the same story. One hub passed at
1,800, 2,100 and 2,700 but not 2,400, and three passed at 5,400 and 6,300 but not 7,200.

## From 40 to 220 nodes

Node processes were spread over 40 hosts of 2 cores, with no added delay. Each had the built-in scorer
on about 4,000 notes, with no floor. The budget was 8 and the deadline 80 ms. `bench --rate 300
--duration 20` ran through the library, with the last client above, and answered every question. It
sampled no sets. A hub's CPU is its whole process over the run, heartbeats included.

| Nodes | `calibrate` | p50 | p99 | Coverage | Set | Hub CPU a question | Hub memory |
|---|---|---|---|---|---|---|---|
| 40 | 10 s | 8 ms | 18 ms | 98.5% | 3.0 | 2.8 ms | 355 MB |
| 100 | 17 s | 19 | 65 | 97.5% | 2.6 | 5.5 | 183 |
| 220 | 14 s | 30 | 94 | 97.7% | 2.6 | 8.1 | 258 |
| 220, again | | 32 | 86 | 97.6% | 2.6 | 8.8 | 259 |

220 nodes meet the target of 100 ms, narrowly: each hub is about 80% busy at 100 questions a second. At
that rate a hub sends nearly every question by itself, and so pays for a write and a read on each link.
Gathering questions sooner when there are more nodes is the obvious next thing to try.

The first calibration at 220, sent as soon as the nodes had connected, failed at once: 15 nodes on three
hosts were late or failing. A minute later it passed unchanged. The likely cause, not confirmed, is
that five or six cold processes on 2 cores can't all give a first answer in 80 ms.
[hub-cores.md](hub-cores.md#220-nodes) follows up on both.
