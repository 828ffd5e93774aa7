"""Gives a node the lines that a power cut may have taken from its record, out of audit entries.

A node gets only its own replies, and names that it would have been told anyway. Reading entries is
slow, so it is done a little at a time, for one node after another, and seldom for any one.

A node may read nothing of what it is sent. So the hub holds one *piece* of its lines at a time,
whatever it has asked for on however many links, and makes the next once that has been sent.
"""

import asyncio
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from concordance.hub.audit.entries import journal_entries, stored_entries
from concordance.hub.audit.journal_file import journal_files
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

_Seat = tuple[int, list[str]]  # a node's in one epoch, and the catalogue's texts
_Asking = AuditEntry | BridgedInput  # a question's first, or its second for an earlier rule


class Refills:
    """`folder` is the audit record's."""

    def __init__(self, folder: Path, links: NodeLinks, epochs: Epochs) -> None:
        self._folder, self._links, self._epochs = folder, links, epochs
        self._wanted = asyncio.Queue[tuple[Channel, RefillWanted, float]]()
        self._open = Counter[str]()  # requests, by node
        self._turns = defaultdict[str, Bucket](lambda: Bucket(1 / _GAP_EVERY_S, MAX_GAPS))
        self._serving = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._reading = asyncio.Lock()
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
        """Each piece reads its file of the journal anew, so that no node keeps one in memory."""
        times_ms = range(int(1000 * since_s), int(1000 * since_s) + wanted.length_ms + 1)
        stored = stored_entries(self._folder, times_ms)
        for path in *await asyncio.to_thread(journal_files, self._folder), None:
            read, size_bytes = 0, _PIECE_BYTES
            while size_bytes >= _PIECE_BYTES:
                found = journal_entries(path, times_ms, read) if path else stored
                async with self._reading:
                    lines, count, size_bytes = await self._piece(channel.peer.name, found, since_s)
                del found
                read += count
                if not await self._send(channel, wanted.gap, lines):
                    return
                lines.clear()
        channel.send(Refill(wanted.gap, None))

    async def _piece(
        self, name: str, found: Iterator[AuditEntry], since_s: float
    ) -> tuple[list[SentLine], int, int]:
        """The next lines, how many entries were read for them, and their size."""
        lines, count, size_bytes, seats = [], 0, 0, dict[tuple[int, str], _Seat | None]()
        while size_bytes < _PIECE_BYTES and (some := await self._read(name, found)):
            count += len(some)
            for entry, asked in ((each, one) for each in some for one in _askings(each)):
                if (asked_in := (asked.epoch, entry.service)) not in seats:
                    seats[asked_in] = await self._seat(name, *asked_in)
                if (seat := seats[asked_in]) and (line := _line(entry, asked, name, seat, since_s)):
                    lines.append(line)
                    size_bytes += _size_of([line.hub, line.caller, *line.names, *line.candidates])
            await asyncio.sleep(_REST_S)
        return lines, count, size_bytes

    async def _read(self, name: str, found: Iterator[AuditEntry]) -> list[AuditEntry]:
        await self._links.meters.turn_among(name, +self._open)
        return await self._links.meters[name].errands.in_thread(lambda: _some_of(found))

    async def _seat(self, name: str, epoch: int, service: str) -> _Seat | None:
        try:
            record, calibration = await self._epochs.load(epoch, service)
        except HubRefusal:  # it was pruned
            return None
        names, catalogue = [each.name for each in record.members], calibration.catalogue
        return (names.index(name), catalogue.texts if catalogue else []) if name in names else None

    async def _send(self, channel: Channel, gap: int, lines: list[SentLine]) -> bool:
        """A name must not come while later questions may share its number: see callers.py."""
        if lines and (epoch := self._epochs.active):
            await asyncio.sleep(longest_unnamed_s(epoch.panel.deadline_s))
        for line in lines:
            if await self._may_tell(channel):
                channel.send(Refill(gap, line))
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


def _size_of(texts: list[str]) -> int:
    return sum(map(len, texts)) + _BYTES_AN_OBJECT * len(texts)


def _askings(entry: AuditEntry) -> list[_Asking]:
    askings: list[_Asking] = [entry, *entry.bridged]
    return [each for each in askings if each.question_id]


def _line(
    entry: AuditEntry, asked: _Asking, name: str, seat: _Seat, since_s: float
) -> SentLine | None:
    place, texts = seat
    reply = asked.replies.get(name) if isinstance(asked, BridgedInput) else asked.replies[place]
    if reply is None:
        return None
    listed = asked.candidates or ([] if texts else entry.candidates)
    return SentLine(
        entry.time_ms / 1000 - since_s,
        hub_of(entry.answer_id),
        asked.question_id,
        asked.epoch,
        account_of(entry.caller),
        listed,
        reply,
        [(listed or texts)[at] for at, _ in entries(reply)],
    )
