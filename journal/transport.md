# Our frames against gRPC streams

A hub writes each question to 40 nodes and reads 40 replies, so the link's cost is most of a hub's.
A team would otherwise use gRPC's bidirectional streams, and get framing, heartbeats and flow control
for nothing. Owning `wire/channel.py` was meant to buy 10 times gRPC's rate on a hub core.

## Method

`python journal/experiments/transport/streams.py WORKLOAD`, with grpcio 1.86, on an otherwise idle
8-core AMD EPYC VM, over loopback. The hub and all its threads have one core, and 40 node processes
share the rest. Both sides use mutual TLS, uvloop, the product's `Fanout` and tallies, and the same
MessagePack bytes, so gRPC pays nothing for protobuf. There is no HTTP and no merge. Questions have
50 candidates.

*Plain* sends each question by itself. *Batched* is the product's gathering of questions, and gRPC
may also merge whatever waits for its stream. At most 128 questions are in flight. The four variants
ran in turn, three times, for 5 s at each rate.

## Questions for each second of the hub's CPU

| | Offered 300 a second | Offered 1,500 | As fast as it goes |
|---|---|---|---|
| gRPC, plain | 280, 313, 256 | 293, 329, 206 | 302, 349, 245 |
| Frames, plain | 730, 841, 698 | 1,301, 1,183, 1,101 | 1,113, 1,379, 1,238 |
| gRPC, batched | 370, 347, 362 | 3,085, 2,677, 2,658 | 6,236, 5,814, 5,328 |
| Frames, batched (the product) | 765, 886, 880 | 5,496, 5,022, 4,665 | 10,447, 9,663, 10,940 |

Neither plain variant reached 1,500 a second, and plain gRPC held 300 in only one run of three.
Flat out, the batched variants left the hub's core 30 to 48% idle, since 128 in flight was then the
limit. They reached 3,700 to 4,100 a second with gRPC and 5,300 to 5,700 with frames.

| Medians, as fast as it goes | Ratio |
|---|---|
| The product against plain gRPC | 35 |
| Plain against plain | 4.1 |
| Batched against batched | 1.8 |

## What it means

**Like for like, the aim of 10 times is missed.** It is met only against gRPC used the obvious way,
and most of that gain is the batching, which gRPC can have too. The wrong guess was that the
library's cost for each message would stay the main one. Once a message holds dozens of questions,
what remains is work for each reply, and both sides share that code.

Frames stay, for two reasons. At the everyday 300 a second, batches are small, and gRPC takes 81 to
86% of a core where frames take 34 to 39%, before any HTTP or merging. And the channel meters a
hacked node's bytes, which this gRPC version does not do: it also has no heartbeats, so it is timed
doing less.
