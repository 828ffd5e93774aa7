"""Carries each link over several TCP connections at once, so that one lost packet delays nothing.

    python copies.py hub  PORT HUB_PORT      --copies 2    # beside each hub
    python copies.py node PORT HUB_HOST:PORT --copies 2    # beside each node, for each hub

The node then dials 127.0.0.1:PORT. Every connection carries every byte, below TLS, and the far end
passes on whichever copy comes first. It has no flow control or timeouts, so it is only for trials.
"""

import argparse
import asyncio
import os

import uvloop

NAME_BYTES = 8


class Link(asyncio.Protocol):
    """The connection to the local process, and the copies that cross the network."""

    def __init__(self, opened=lambda link: None):
        self.opened, self.copies, self.passed_on, self.early = opened, [], 0, b""

    def connection_made(self, transport):
        self.local = transport
        self.opened(self)

    def data_received(self, data):
        if not self.copies:
            self.early += data
        for copy in self.copies:
            copy.write(data)

    def connection_lost(self, error):
        for each in (*self.copies, self.local):
            each.close()


class Copy(asyncio.Protocol):
    def __init__(self, link):
        self.link, self.received = link, 0

    def data_received(self, data):
        link = self.link
        self.received += len(data)
        if self.received > link.passed_on:
            link.local.write(data[link.passed_on - self.received :])
            link.passed_on = self.received

    def connection_lost(self, error):
        self.link.connection_lost(error)


async def beside_hub(options):
    loop, arrived = asyncio.get_running_loop(), {}

    async def accept(reader, writer):
        name = await reader.readexactly(NAME_BYTES)
        arrived.setdefault(name, []).append(writer)
        if len(arrived[name]) == options.copies:
            _, link = await loop.create_connection(Link, "127.0.0.1", int(options.target))
            link.writers = arrived.pop(name)  # a writer closes its connection when it is dropped
            for each in link.writers:
                each.transport.set_protocol(Copy(link))
                link.copies.append(each.transport)
                each.write(b"!")

    await (await asyncio.start_server(accept, "0.0.0.0", options.port)).serve_forever()


async def beside_node(options):
    loop, tasks = asyncio.get_running_loop(), set()
    host, port = options.target.split(":")

    async def dial(link):
        name = os.urandom(NAME_BYTES)
        streams = [await asyncio.open_connection(host, port) for _ in range(options.copies)]
        for _, writer in streams:
            writer.write(name)
        for reader, writer in streams:
            await reader.readexactly(1)
            writer.transport.set_protocol(Copy(link))
        link.writers = [writer for _, writer in streams]
        link.copies = [writer.transport for writer in link.writers]
        link.data_received(link.early)

    def opened(link):
        tasks.add(loop.create_task(dial(link)))

    server = await loop.create_server(lambda: Link(opened), "127.0.0.1", options.port)
    await server.serve_forever()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("side", choices=["hub", "node"])
    parser.add_argument("port", type=int)
    parser.add_argument("target")
    parser.add_argument("--copies", type=int, default=2)
    options = parser.parse_args()
    uvloop.run((beside_hub if options.side == "hub" else beside_node)(options))
