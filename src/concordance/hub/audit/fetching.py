"""Both ends of copying a segment, which a replica does if it lacks blocks that others have sealed.

Each hub's reports offer the segments that the other lacks. The replica takes each from one hub, and
several at a time from each, so all its links are used. It asks for pieces a window ahead, so that
distance costs nothing. A sender adds a piece only to a link that is nearly idle, since answers'
records wait behind it.
"""

import asyncio
import logging
import os
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path

from concordance.epoch.store import DiskError
from concordance.hub import disk
from concordance.hub.audit.segments import Segment
from concordance.hub.audit.store import SummaryStore
from concordance.hub.consensus.peers import Peers
from concordance.hub.waiting import Changes
from concordance.wire.channel import Channel
from concordance.wire.messages import SegmentPiece, SegmentWanted

log = logging.getLogger(__name__)

_PIECE_BYTES = 256 << 10
_AT_ONCE, _WINDOW = 3, 8  # segments from one hub, and pieces of each: 96 MB/s at 64 ms
_BACKLOG_BYTES, _DRAIN_S = 256 << 10, 0.002
_PIECE_S = 30
_RETRY_S = 5.0


@dataclass
class _Arriving:
    channel: Channel
    pieces: list[bytes] = field(default_factory=list)
    changes: Changes = field(default_factory=Changes)


class Fetcher:
    """`on_added` is told of each segment that has reached this disk."""

    def __init__(self, store: SummaryStore, peers: Peers, on_added: Callable[[], None]) -> None:
        self._failures: dict[str, tuple[Segment, str]] = {}  # by hub: the last, and its cause
        self._store, self._peers, self._on_added = store, peers, on_added
        self._offers: dict[str, tuple[Channel, list[Segment]]] = {}
        self._offered = Changes()
        self._taken: set[tuple[int, ...]] = set()  # the ranges that are being copied
        self._arriving: dict[str, _Arriving] = {}
        self._requests: dict[str, asyncio.Queue[tuple[Channel, SegmentWanted]]] = {}
        self._new_hubs = asyncio.Queue[str]()
        peers.on_segments = self._take

    @property
    def problem(self) -> str | None:
        """Why a segment that this disk still lacks was not taken."""
        failures = self._failures.values()
        return next((cause for segment, cause in failures if not self._store.has(segment)), None)

    def offer(self, channel: Channel, segments: Iterable[Segment]) -> None:
        """Takes the place of that hub's last offer."""
        name, wanted = channel.peer.name, list(segments)
        self._offers[name] = channel, wanted
        if wanted:
            self._meet(name)
            self._offered.notify()
        else:
            self._failures.pop(name, None)

    async def run(self) -> None:
        """Fetches and sends until it is cancelled."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(self._supply(name := await self._new_hubs.get()))
                for _ in range(_AT_ONCE):
                    tasks.create_task(self._follow(name))

    def _meet(self, name: str) -> None:
        if name not in self._requests:
            self._requests[name] = asyncio.Queue()
            self._new_hubs.put_nowait(name)

    def _take(self, channel: Channel, message: SegmentWanted | SegmentPiece) -> None:
        if isinstance(message, SegmentWanted):
            self._meet(channel.peer.name)
            self._requests[channel.peer.name].put_nowait((channel, message))
            return
        arriving = self._arriving.get(message.name)
        awaited = arriving and (arriving.channel, len(arriving.pieces) * _PIECE_BYTES)
        if arriving and awaited == (channel, message.offset):
            arriving.pieces.append(message.data)
            arriving.changes.notify()

    def _is_live(self, channel: Channel) -> bool:
        return self._peers.channels.get(channel.peer.name) is channel and channel.responsive

    async def _supply(self, name: str) -> None:
        while True:
            channel, wanted = await self._requests[name].get()
            while self._is_live(channel) and channel.backlog_bytes > _BACKLOG_BYTES:  # noqa: ASYNC110
                await asyncio.sleep(_DRAIN_S)
            if self._is_live(channel) and (segment := Segment.named(wanted.name)):
                path = self._store.segments.folder / segment.place
                data = await asyncio.to_thread(_piece_of, path, wanted.offset)
                channel.send_now(SegmentPiece(wanted.name, wanted.offset, data))

    async def _follow(self, name: str) -> None:
        """One that fails is left for a later offer, so that it holds up no other."""
        while True:
            channel, offered = self._offers.get(name, (None, []))
            if not (channel and offered):
                await self._offered.next()
                continue
            segment = offered.pop(0)
            if segment[:3] in self._taken or self._store.has(segment):
                continue
            if problem := await self._copy(channel, segment):
                if not self.problem:
                    log.error("%s", problem)
                self._failures[name] = segment, problem
                await asyncio.sleep(_RETRY_S)

    async def _copy(self, channel: Channel, segment: Segment) -> str | None:
        self._taken.add(segment[:3])
        try:
            if (pieces := await self._fetch(channel, segment)) is None:
                return None
            data = await asyncio.to_thread(b"".join, pieces)
            if not await asyncio.to_thread(segment.is_content, data):
                return f"the segment {segment.place} of {channel.peer.name} is damaged or gone"
            await disk.write(self._store.add_segment, segment, data)
        except DiskError as error:
            return str(error)
        finally:
            self._taken.remove(segment[:3])
            del self._arriving[segment.name]
        self._on_added()
        return None

    async def _fetch(self, channel: Channel, segment: Segment) -> list[bytes] | None:
        """None if the link fails."""
        arriving = self._arriving[segment.name] = _Arriving(channel)
        offsets, pieces, asked = range(0, segment.size_bytes, _PIECE_BYTES), arriving.pieces, 0
        quiet_s = 0
        while (had := len(pieces)) < len(offsets):
            if not self._is_live(channel) or quiet_s >= _PIECE_S:
                return None
            for offset in offsets[asked : (asked := had + _WINDOW)]:
                channel.send(SegmentWanted(segment.name, offset))
            await arriving.changes.next(1)
            quiet_s = 0 if len(pieces) > had else quiet_s + 1
        return pieces


def _piece_of(path: Path, offset: int) -> bytes:
    """Nothing if it can't be read, which the other hub reports."""
    try:
        with path.open("rb") as file:
            return os.pread(file.fileno(), _PIECE_BYTES, offset)
    except OSError:
        return b""
