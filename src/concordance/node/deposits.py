"""Keeps what a hub that is alone deposits, until hubs that have two disks have collected it.

Deposits are sealed, so a node just appends them to numbered files. hub/audit/deposits.py has their
format. All work on the disk is done in turn, in a thread, and no question waits for it.
"""

import asyncio
import logging
import os
import time
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from concordance.durable import make_folder, sync_path
from concordance.node.threads import in_thread
from concordance.wire.channel import Channel
from concordance.wire.messages import (
    DEPOSITS_PAGE_BYTES,
    AboutDeposits,
    Collect,
    Collected,
    Deposit,
    Deposited,
    Holding,
    Release,
)

log = logging.getLogger(__name__)

_FOLDER, _SUFFIX = "deposits", ".sealed"
_FILE_BYTES = 1 << 20  # and one write more
_MOST_WAITING_BYTES = 4 << 20  # and one deposit more


@dataclass
class _Link:
    pieces: list[bytes] = field(default_factory=list)
    knows: bool = False  # that this node holds some


class DepositBox:
    """It takes no more once it holds `max_bytes`, and the hub then looks to other nodes."""

    def __init__(self, data_dir: Path, max_bytes: int) -> None:
        self._folder, self._max_bytes = data_dir / _FOLDER, max_bytes
        self._sizes: dict[int, int] = {}  # by file, oldest first
        self._newest = 0  # the file that takes more, if any does
        self._links: dict[Channel, _Link] = {}
        self._deposits: list[tuple[Channel, int, bytes]] = []
        self._waiting_bytes = 0
        self._requests: list[tuple[Channel, Collect | Release]] = []
        self._has_work = asyncio.Event()
        self._error = ""

    def opened(self, channel: Channel) -> None:
        """Starts to follow a link."""
        self._links[channel] = _Link()
        self._tell()

    def closed(self, channel: Channel) -> None:
        """Forgets a link that has ended."""
        self._links.pop(channel, None)

    def take(self, channel: Channel, message: AboutDeposits) -> None:
        """Queues a hub's message."""
        if isinstance(message, Deposit):
            (link := self._links[channel]).pieces.append(message.data)
            if not message.is_last:
                return
            data, link.pieces = b"".join(link.pieces), []
            if self._waiting_bytes < _MOST_WAITING_BYTES:
                self._deposits.append((channel, message.number, data))
                self._waiting_bytes += len(data)
        else:
            self._requests.append((channel, message))
        self._has_work.set()

    async def run(self) -> None:
        """Stores, gives and deletes deposits, until it is cancelled."""
        work = self._list
        while True:
            try:
                await work()
                work, self._error = self._take_turn, ""
            except OSError as error:
                if str(error) != self._error:
                    log.error("this node can't keep a lone hub's audit record: %s", error)
                self._error = str(error)
            self._tell()
            if work == self._list or not (self._deposits or self._requests):
                await self._has_work.wait()
            self._has_work.clear()

    async def _list(self) -> None:
        def sizes() -> dict[int, int]:
            paths = sorted(self._folder.glob("[0-9]" * 16 + _SUFFIX))
            return {int(path.stem): path.stat().st_size for path in paths}

        self._sizes = await in_thread(sizes)

    async def _take_turn(self) -> None:
        """Requests go first, so that a full disk can be emptied."""
        while self._requests:
            channel, request = self._requests.pop(0)
            if isinstance(request, Collect):
                await self._give(channel, request)
            elif request.file in self._sizes:
                await in_thread(partial(self._path(request.file).unlink, missing_ok=True))
                del self._sizes[request.file]
        deposits, self._deposits, self._waiting_bytes = self._deposits, [], 0
        if deposits:
            await self._store(b"".join(data for _, _, data in deposits))
            is_tight = 2 * sum(self._sizes.values()) > self._max_bytes
            for channel, number, _ in deposits:
                channel.send(Deposited(number, is_tight))

    async def _store(self, data: bytes) -> None:
        if sum(self._sizes.values()) + len(data) > self._max_bytes:
            raise OSError("its deposits have reached `record.max_bytes`")
        file, self._newest = self._newest, 0  # after a failed write, the file takes no more
        if self._sizes.get(file, _FILE_BYTES) >= _FILE_BYTES:
            file = max(time.time_ns() // 1000, max(self._sizes, default=0) + 1)
        size_bytes = await in_thread(partial(self._append, file, data))
        self._sizes[file], self._newest = size_bytes, file

    def _append(self, file: int, data: bytes) -> int:
        make_folder(self._folder, 0o700)
        with (path := self._path(file)).open("ab", 0) as stream:
            start = stream.tell()
            try:
                if stream.write(data) != len(data):
                    raise OSError(f"{path} took only part of a write")
                os.fsync(stream.fileno())
                if not start:
                    sync_path(self._folder)
            except OSError:
                if not start:
                    path.unlink()
                raise
        return start + len(data)

    async def _give(self, channel: Channel, request: Collect) -> None:
        def read() -> bytes:
            try:
                with self._path(file).open("rb") as stream:
                    stream.seek(request.offset)
                    return stream.read(DEPOSITS_PAGE_BYTES)
            except FileNotFoundError:  # another hub has collected it
                return b""

        if (file := request.file or next(iter(self._sizes), 0)) == self._newest:
            self._newest = 0  # so that its release can take nothing that the hub has not read
        channel.send(Collected(file, await in_thread(read) if file else b""))
        if not file and (link := self._links.get(channel)):
            link.knows = False

    def _tell(self) -> None:
        for channel, link in self._links.items():
            if self._sizes and not (link.knows or channel.runs_0_6):
                link.knows = True
                channel.send(Holding())

    def _path(self, file: int) -> Path:
        return self._folder / f"{file:016}{_SUFFIX}"
