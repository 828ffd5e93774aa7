"""What a loop pays for peers that send their TLS records a byte at a time.

    python journal/experiments/pump/drip.py PEERS [loop]

The loop does 5 ms of other work in each turn, as a busy hub's does. With `loop`, there is no pump.
"""

import asyncio
import multiprocessing
import socket
import ssl
import sys
import time
from contextlib import suppress

import uvloop

from concordance.wire.pump import Pump
from concordance.wire.stream import TlsStream
from tests.wire.no_pump import NoPump
from tests.wire.test_stream import context


def drip(address, peers):
    def link():
        connection, incoming, outgoing = (
            socket.create_connection(address),
            ssl.MemoryBIO(),
            ssl.MemoryBIO(),
        )
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        tls = context(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(incoming, outgoing, False, "hub")
        while True:
            with suppress(ssl.SSLWantReadError):
                tls.do_handshake()
                return connection, tls, outgoing
            connection.sendall(outgoing.read())
            incoming.write(connection.recv(1 << 16))

    links = [link() for _ in range(peers)]
    for connection, _, outgoing in links:
        connection.sendall(outgoing.read())
    with suppress(OSError):
        while True:
            sealed = [tls.write(bytes(4_000)) and outgoing.read() for _, tls, outgoing in links]
            for at in range(len(sealed[0])):
                for (connection, _, _), each in zip(links, sealed, strict=True):
                    connection.send(each[at : at + 1])


async def main(server, peers, kind):
    loop, reads, opening = asyncio.get_running_loop(), [], []
    with kind() as pump:
        streams = []
        for _ in range(peers):
            connection, _ = await loop.sock_accept(server)
            streams.append(stream := TlsStream(connection, context(ssl.PROTOCOL_TLS_SERVER)))
            stream.on_overhead = reads.append
            opening.append(loop.create_task(stream.open(asyncio.Protocol(), 30)))
        await asyncio.gather(*opening)
        for stream in streams:
            pump.carry(stream)
        costs_ms, until_s = [], time.monotonic() + 4
        while time.monotonic() < until_s:
            time.sleep(0.005)  # noqa: ASYNC251
            before_s = time.thread_time()
            await asyncio.sleep(0)
            costs_ms.append(1000 * (time.thread_time() - before_s))
        costs_ms.sort()
        print(f"{len(reads) / len(costs_ms):.0f} reads in a turn, which take the loop", end=" ")
        print(f"{costs_ms[len(costs_ms) // 2]:.2f} ms, and at most {costs_ms[-1]:.1f}")


with socket.create_server(("127.0.0.1", 0)) as server:
    server.setblocking(False)
    peers = int(sys.argv[1])
    multiprocessing.Process(target=drip, args=(server.getsockname(), peers), daemon=True).start()
    uvloop.run(main(server, peers, NoPump if sys.argv[2:] else Pump))
