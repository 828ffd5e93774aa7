"""The loop's time for one batch to 40 nodes over real TLS, with no sockets: one_batch.py CLUSTER."""

# ruff: noqa: B023, E501

import asyncio
import socket
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from concordance.hub.nodes.outcome import Panel
from concordance.lab.cluster.cluster import Cluster
from concordance.merge.levels import reply_of
from concordance.wire.channel import Channel
from concordance.wire.frames import frame, frames_of
from concordance.wire.messages import Hello, Replies, Standing
from concordance.wire.stream import Line, TlsStream
from concordance.wire.tls import Credentials
from tests.hub.benches import make_bench

EVICTED = np.zeros(int(sys.argv[2]) << 20, np.uint8)
REPLY = reply_of((place, 60) for place in range(30))


async def main():
    cluster = Cluster(Path(sys.argv[1]))
    bench = make_bench(Path(tempfile.mkdtemp(dir=cluster.directory)), cluster.nodes)
    server, ends = Credentials(cluster.config("hub-0").tls).server, []
    for name in cluster.nodes:
        near, far = socket.socketpair()
        near.setblocking(False), far.setblocking(False)
        channel = Channel(lambda _: bench.links, dialled=False, admit=bench.links.admit)
        hub, node = (
            TlsStream(near, server),
            TlsStream(far, Credentials(cluster.config(name).tls).client, "h"),
        )
        hub.on_overhead = channel.charge_overhead
        await asyncio.gather(hub.open(channel, 5), node.open(asyncio.Protocol(), 5))
        channel._tick_later = tuple
        node.write(frame(msgspec.msgpack.encode(Hello(1, "0.7.0"))))
        node.write(frames_of([Standing(None, True, ("a" * 32,), runs_plugin=False)], 9999))
        await asyncio.sleep(0.01)
        hears, sent = [], []
        hub.move(lambda _, listener: hears.append(listener.hear) or Line(len, int, tuple))
        node.move(lambda *_: Line(sent.append, int, tuple))
        ends.append((node, sent, hears[0]))
    await asyncio.sleep(0.3)
    panel = Panel(1, list(cluster.nodes), ["a" * 32] * 40, 8, 400, slack=3, has_useful_bound=True)
    times = []
    for id in range(1, 1400, 2):
        asked = [
            bench.fanout.ask(panel, "fever and a cough", [*map(str, range(50))]) for _ in range(2)
        ]
        for node, *_ in ends:
            node.write(frames_of([Replies(id, True, [REPLY] * 2)], 9999))
        EVICTED.__iadd__(1)
        began = time.perf_counter()
        bench.fanout._send_all()
        wrote = time.perf_counter()
        await asyncio.sleep(0)
        EVICTED.__iadd__(1)
        reading = time.perf_counter()
        for _, sent, hear in ends:
            hear(sent.pop())
        await asked[1]
        times.append((wrote - began, time.perf_counter() - reading))
        assert None not in asked[0].result().counted
    print("us to write and to read:", np.round(1e6 * np.median(times, axis=0)))


uvloop.run(main())
