"""A process that carries the links to one hub, and can cut either direction of any of them.

Its arguments are the hub's address, and a loopback port for each dialler by name. Each line that it
reads replaces the cuts, and it prints a line once they hold. It ends when its input does.

A cut is silent, like a lost route: nothing is refused or reset. What was sent meanwhile, a close
included, arrives late when the cut ends.
"""

import asyncio
import json
import sys
from functools import partial
from typing import cast

import uvloop

from concordance.wire.consortium import split_address

_MOST_HELD_BYTES = 1 << 20


class _Direction:
    """One way of every connection between one dialler and the hub."""

    def __init__(self) -> None:
        self.cut = False
        self.ends: set[_End] = set()


class _End(asyncio.Protocol):
    """One socket. What it reads goes to `other`."""

    def __init__(self, direction: _Direction) -> None:
        self.other: _End | None = None
        self._direction = direction
        self._held = bytearray()
        self._closed = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._direction.ends.add(self)

    def data_received(self, data: bytes) -> None:
        self._held += data
        self.pass_on()
        if len(self._held) > _MOST_HELD_BYTES:
            self.transport.pause_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self._closed = True
        self.pass_on()

    def pause_writing(self) -> None:
        if self.other and not self.other.transport.is_closing():
            self.other.transport.pause_reading()

    def resume_writing(self) -> None:
        if self.other and not self.other.transport.is_closing():
            self.other.transport.resume_reading()

    def pass_on(self) -> None:
        if self._direction.cut or self.other is None:
            return
        held, self._held = self._held, bytearray()
        if held and not self.other.transport.is_closing():
            self.other.transport.write(held)
        if self._closed:
            self.other.transport.close()
            self._direction.ends.discard(self)
        elif len(held) > _MOST_HELD_BYTES and not self.transport.is_closing():
            self.transport.resume_reading()


class _Accepted(_End):
    def __init__(self, address: str, outward: _Direction, back: _Direction) -> None:
        super().__init__(outward)
        self._address = address
        self._back = back

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._dialling = asyncio.create_task(self._dial())

    async def _dial(self) -> None:
        try:
            _, far = await asyncio.get_running_loop().create_connection(
                partial(_End, self._back), *split_address(self._address)
            )
        except OSError:  # the hub is dead
            self._direction.ends.discard(self)
            self.transport.abort()
            return
        self.other, far.other = far, self
        self.pass_on()
        far.pass_on()


async def _serve(address: str, ports: dict[str, int]) -> None:
    loop = asyncio.get_running_loop()
    host, _ = split_address(address)
    links = {name: (_Direction(), _Direction()) for name in ports}
    for name, port in ports.items():
        await loop.create_server(partial(_Accepted, address, *links[name]), host, port)
    while line := await asyncio.to_thread(sys.stdin.readline):
        cuts = json.loads(line)  # diallers that the hub can't hear, then those that can't hear it
        for name, directions in links.items():
            for direction, names in zip(directions, cuts, strict=True):
                direction.cut = name in names
                for end in list(direction.ends):
                    end.pass_on()
        print(flush=True)


if __name__ == "__main__":
    uvloop.run(_serve(sys.argv[1], json.loads(sys.argv[2])))
