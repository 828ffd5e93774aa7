"""Gives a node the lines that a power cut may have taken from its record, out of audit entries.

A node gets only its own replies, and names that it would have been told anyway. Reading entries is
slow, so it is done a little at a time, and seldom for any one node. One reading serves all the
nodes that wait for those times, as after a power cut of everything.

A node may read nothing of what it is sent. So the hub holds one *piece* of its lines at a time,
whatever it has asked for on however many links, and makes the next once that has been sent.
"""

import asyncio
import logging
import time
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from heapq import heappop, heappush
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from concordance.hub.audit.entries import entries_between
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.nodes.callers import longest_unnamed_s
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.merge.levels import entries
from concordance.wire.api import AuditEntry, BridgedInput, account_of, hub_of
from concordance.wire.bucket import Bucket
from concordance.wire.channel import Channel
from concordance.wire.messages import MAX_GAPS, Refill, RefillWanted, SentLine

log = logging.getLogger(__name__)

_AT_ONCE, _REST_S = 64, 0.01  # entries read
_PIECE_BYTES, _BYTES_AN_OBJECT = 4 << 20, 64  # of memory
_SLOWEST_BYTES_PER_S = 1 << 20  # of a link
_GAP_EVERY_S = 60.0  # for one node, after its first few

_Asking = AuditEntry | BridgedInput  # a question's first, or its second for an earlier rule


class _Seating(NamedTuple):
    """Of one service in one epoch."""

    seats: dict[str, int]
    texts: list[str]  # the catalogue's


@dataclass(slots=True)
class _Held:
    """A line that gets its names as it is sent, since those are most of its size."""

    time_ms: int
    line: SentLine
    texts: list[str]
    size_bytes: int

    def __lt__(self, other: "_Held") -> bool:
        return self.time_ms > other.time_ms  # so that a heap has the latest on top


class _Piece:
    """The lines that one node lacks in a stretch of time, which ends sooner if they are many."""

    def __init__(self, name: str, has: tuple[int, ...], since_s: float, times_ms: range) -> None:
        self.name, self.times_ms, self.held = name, times_ms, list[_Held]()
        self._has, self._since_s, self._size_bytes = has, since_s, 0

    def overlaps(self, other: "_Piece") -> bool:
        return self.times_ms.start in other.times_ms or other.times_ms.start in self.times_ms

    def offer(self, entry: AuditEntry, asked: _Asking, seating: _Seating) -> None:
        if bisect_right(self._has, asked.question_id) % 2 or entry.time_ms not in self.times_ms:
            return
        if line := _line(entry, asked, self.name, seating, self._since_s):
            size_bytes = _size_of([line.hub, line.caller, line.reply, *line.candidates])
            texts = line.candidates or seating.texts
            heappush(self.held, _Held(entry.time_ms, line, texts, size_bytes))
            self._size_bytes += size_bytes
            while self._size_bytes > _PIECE_BYTES and self.held[0].time_ms > self.times_ms.start:
                self._end_at(self.held[0].time_ms)

    def _end_at(self, stop_ms: int) -> None:
        self.times_ms = range(self.times_ms.start, stop_ms)
        while self.held and self.held[0].time_ms == stop_ms:
            self._size_bytes -= heappop(self.held).size_bytes


class Refills:
    """`folder` is the audit record's."""

    def __init__(self, folder: Path, links: NodeLinks, epochs: Epochs) -> None:
        self._folder, self._links, self._epochs = folder, links, epochs
        self._wanted = asyncio.Queue[tuple[Channel, RefillWanted, float]]()
        self._open = Counter[str]()  # requests, by node
        self._turns = defaultdict[str, Bucket](lambda: Bucket(1 / _GAP_EVERY_S, MAX_GAPS))
        self._serving = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._reading, self._unread = asyncio.Lock(), list[_Piece]()
        links.listeners[RefillWanted] = self._take

    async def run(self) -> None:
        """Serves requests until it is cancelled."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                channel, wanted, since_s = await self._wanted.get()
                errands = self._links.meters[channel.peer.name].errands
                tasks.create_task(errands.paying_for(self._serve(channel, wanted, since_s)))

    def _take(self, channel: Channel, wanted: RefillWanted) -> None:
        if self._open[name := channel.peer.name] < 2 * MAX_GAPS:  # some may be of its last link
            self._open[name] += 1
            self._wanted.put_nowait((channel, wanted, time.time() - wanted.ago_ms / 1000))

    async def _serve(self, channel: Channel, wanted: RefillWanted, since_s: float) -> None:
        name = channel.peer.name
        try:
            await self._epochs.changes.until(lambda: self._epochs.active)
            async with self._serving[name]:
                while await self._may_tell(channel):
                    if self._turns[name].take(time.monotonic()):
                        return await self._give(channel, wanted, since_s)
                    await asyncio.sleep(1)
        except OSError as error:  # the node asks again on its next link
            log.error("cannot refill the record of %s: %s", name, error)
        finally:
            self._open[name] -= 1

    async def _may_tell(self, channel: Channel) -> bool:
        """Waits until the node may be told names. False if its link closes first."""
        while channel.close_reason is None:
            if self._links.pins.may_ask and channel.peer.name not in self._links.quarantined:
                return True
            await asyncio.sleep(1)
        return False

    async def _give(self, channel: Channel, wanted: RefillWanted, since_s: float) -> None:
        left_ms = range(int(1000 * since_s), int(1000 * since_s) + wanted.length_ms + 1)
        most_ms = len(left_ms)
        while left_ms:
            piece = _Piece(channel.peer.name, wanted.has, since_s, left_ms[:most_ms])
            await self._fill(piece)
            if not await self._send(channel, wanted.gap, piece.held):
                return
            left_ms, most_ms = left_ms[len(piece.times_ms) :], 2 * len(piece.times_ms)
        channel.send(Refill(wanted.gap, None))

    async def _fill(self, piece: _Piece) -> None:
        self._unread.append(piece)
        filled = [piece]
        try:
            async with self._reading:
                if piece in self._unread:
                    together = [*filter(piece.overlaps, self._unread)]
                    await self._read(piece.name, together)
                    filled = together
        finally:
            self._unread = [each for each in self._unread if each not in filled]

    async def _read(self, payer: str, pieces: list[_Piece]) -> None:
        start_ms = min(each.times_ms.start for each in pieces)
        found = entries_between(self._folder, range(start_ms, max(e.times_ms.stop for e in pieces)))
        seatings = dict[tuple[int, str], _Seating]()
        while some := await self._next_of(payer, found):
            for entry, asked in ((each, one) for each in some for one in _askings(each)):
                if (asked_in := (asked.epoch, entry.service)) not in seatings:
                    seatings[asked_in] = await self._seating(*asked_in)
                for piece in pieces:
                    piece.offer(entry, asked, seatings[asked_in])
                await asyncio.sleep(0)
            await asyncio.sleep(_REST_S)

    async def _next_of(self, payer: str, found: Iterator[AuditEntry]) -> list[AuditEntry]:
        await self._links.meters.turn_among(payer, +self._open)
        return await self._links.meters[payer].errands.in_thread(lambda: _some_of(found))

    async def _seating(self, epoch: int, service: str) -> _Seating:
        try:
            record, calibration = await self._epochs.load(epoch, service)
        except HubRefusal:  # it was pruned
            return _Seating({}, [])
        seats = {each.name: seat for seat, each in enumerate(record.members)}
        return _Seating(seats, calibration.catalogue.texts if calibration.catalogue else [])

    async def _send(self, channel: Channel, gap: int, held: list[_Held]) -> bool:
        """A name must not come while later questions may share its number: see callers.py."""
        if held and (epoch := self._epochs.active):
            await asyncio.sleep(longest_unnamed_s(epoch.panel.deadline_s))
        for each in sorted(held, reverse=True):
            if await self._may_tell(channel):
                names = [each.texts[at] for at, _ in entries(each.line.reply)]
                channel.send(Refill(gap, replace(each.line, names=names)))
                await asyncio.sleep(channel.backlog_bytes / _SLOWEST_BYTES_PER_S)
        return channel.close_reason is None


def _some_of(found: Iterator[AuditEntry]) -> list[AuditEntry]:
    some, size_bytes = [], 0
    for entry in found:
        some.append(entry)
        size_bytes += _size_of(entry.candidates)
        if len(some) == _AT_ONCE or size_bytes >= _PIECE_BYTES:
            break
    return some


def _size_of(texts: Sequence[str | bytes]) -> int:
    return sum(map(len, texts)) + _BYTES_AN_OBJECT * len(texts)


def _askings(entry: AuditEntry) -> list[_Asking]:
    askings: list[_Asking] = [entry, *entry.bridged]
    return [each for each in askings if each.question_id]


def _line(
    entry: AuditEntry, asked: _Asking, name: str, seating: _Seating, since_s: float
) -> SentLine | None:
    if (seat := seating.seats.get(name)) is None:
        return None
    reply = asked.replies.get(name) if isinstance(asked, BridgedInput) else asked.replies[seat]
    if reply is None:
        return None
    listed = asked.candidates or ([] if seating.texts else entry.candidates)
    after_s, hub = entry.time_ms / 1000 - since_s, hub_of(entry.answer_id)
    caller = account_of(entry.caller)
    return SentLine(after_s, hub, asked.question_id, asked.epoch, caller, listed, reply, [])
