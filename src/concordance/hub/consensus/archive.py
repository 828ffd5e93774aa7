"""Whole epochs on this replica's disk: a record, and the calibration that it names.

A proposer that dies or is outbid leaves a record that was never saved, and replicas copy that too.
So the files are not the history. That is the line of parents, which only `back_from` walks.
"""

import asyncio
from bisect import bisect_right
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from typing import NamedTuple

from concordance.epoch.codec import Decoding, decode_record, encode_calibration
from concordance.epoch.record import Calibration, EpochRecord, digest
from concordance.epoch.state import Entry, State, entry_of, named_in
from concordance.epoch.store import DiskError, calibration_name, record_name
from concordance.hub.consensus.blobs import Blobs
from concordance.hub.consensus.peers import Peers
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.waiting import in_turns

_RECORDS_AT_ONCE = 100  # decoding them holds the event loop for about a millisecond
_QUESTIONS_AT_ONCE = 32
RESTORE_JUMP = 60  # more numbers than replicas pass over by contesting them


class Epoch(NamedTuple):
    """A record, and the calibration that it names."""

    record: EpochRecord
    calibration: Calibration


async def stored_form(calibration: Calibration) -> bytes:
    """The calibration's bytes, made without holding up any answer."""
    return await asyncio.to_thread(b"".join, await in_turns(encode_calibration(calibration), 1))


class Archive:
    """Reads and writes epochs. What this disk lacks is read from any linked replica."""

    def __init__(self, blobs: Blobs, peers: Peers, orders: StandingOrders) -> None:
        self._blobs = blobs
        self._peers = peers
        self._orders = orders
        self._calibrations: dict[Entry, str] = {}  # the blob that each record read so far names
        self._parents: dict[Entry, int] = {}
        self.failed_writes = 0  # each may have left a calibration that no record names

    @property
    def pruned_before(self) -> int:
        """No replica keeps a calibration that only epochs below this number use."""
        return self._orders.pruned_before

    def holds(self, entry: Entry) -> bool:
        """Whether both the epoch's record and its calibration are known to be on this disk."""
        held = self._blobs.held
        return record_name(entry) in held and self._calibrations.get(entry) in held

    def entries(self) -> list[Entry]:
        """The epochs whose records are on this disk, oldest first."""
        return list(self._blobs.records)

    def newest_up_to(self, entry: Entry) -> Entry | None:
        """That epoch if its record is on this disk, or else the last before it whose record is."""
        place = bisect_right(self._blobs.records, entry)
        return self._blobs.records[place - 1] if place else None

    def back_from(self, entry: Entry) -> Iterator[Entry]:
        """An epoch, and then its ancestors that this disk has records of, newest first.

        Read each record before taking the next. Past one that is lost, it goes on with the newest
        that is left.
        """
        while entry.number:
            yield entry
            parent = self._parents.get(entry, entry.number - 1)
            entry = self.newest_up_to(Entry(parent + 1)) or Entry()

    async def ancestors(self, record: EpochRecord) -> AsyncIterator[EpochRecord]:
        """The records that this one descends from, newest first."""
        _, *earlier = await self._line_of(record)
        for entry in earlier:
            if found := await self.record(entry):
                yield found

    async def was_passed_over(self, number: int, saved: Entry) -> bool:
        """Whether the saved epoch's line shows that no record of this number was ever saved.

        A gap that a restore made shows nothing, since a later backup may bring its epochs.
        """
        await self._read_every_record()
        for entry in self.back_from(saved):
            if entry.number <= number:
                break
            if self._parents.get(entry, number) < number:
                return entry.number <= number + RESTORE_JUMP
        return False

    async def write(self, record: EpochRecord, calibration: Calibration) -> Entry:
        """Put an epoch on disk. Parts that are already there cost nothing."""
        entry = Entry(record.number, digest(record))
        self._note(entry, record)
        name = self._calibrations[entry]
        try:
            if name not in self._blobs.held:
                await self._blobs.write(name, [await stored_form(calibration)])
            await self._blobs.write(record_name(entry), [record.stored])
        except DiskError:
            if record_name(entry) not in self._blobs.with_files:
                self._calibrations.pop(entry, None)
                self.failed_writes += 1
            raise
        return entry

    async def record(self, entry: Entry) -> EpochRecord | None:
        """The epoch's record, copied from a linked replica if need be, or None."""
        return await self._record(entry, self._peers.linked())

    async def load(self, entry: Entry, known: Iterable[Epoch]) -> Epoch | None:
        """An epoch, sharing its calibration with one of the `known` epochs if it can."""
        if (record := await self.record(entry)) is None:
            return None
        for other, calibration in known:
            if other.calibration_digest == record.calibration_digest:
                return Epoch(record, calibration)
        data = await self._blobs.read(self._calibrations[entry], self._peers.linked())
        if data is None:
            return None
        decoding = await asyncio.to_thread(Decoding, data)
        questions = await in_turns(decoding.questions(), _QUESTIONS_AT_ONCE)
        return Epoch(record, decoding.calibration(questions))

    async def fetch(self, entry: Entry, peer: str) -> None:
        """Tries to copy whatever this disk lacks of the epoch from one replica."""
        if not self.holds(entry) and await self._record(entry, [peer]):
            await self._blobs.fetch(self._calibrations[entry], [peer])

    async def check(self, entry: Entry) -> None:
        """Find out whether this disk has a sound copy of the epoch."""
        if await self._record(entry, ()):
            await self._blobs.check(self._calibrations[entry])

    async def oldest_of_last(self, calibrations: int, up_to: EpochRecord) -> int:
        """The epoch from which on the last few calibrations up to this one are all in use."""
        newest, *earlier = await self._line_of(up_to)
        names, oldest = {self._calibrations[newest]}, newest
        for entry in earlier:
            # Some hub may hold an unsaved or lost calibration under a number that was passed over.
            is_enough = len(names) == calibrations and entry.number != oldest.number - 1
            names.add(self._calibrations[entry])
            if is_enough or len(names) > calibrations:
                break
            oldest = entry
        return oldest.number

    async def first_to_use(self, record: EpochRecord) -> int:
        """The epoch that made this one's calibration, which mutings only carry over.

        The same calibration may have been made once before, with another in between.
        """
        name, first = calibration_name(record.calibration_digest), record.number
        for entry in await self._line_of(record):
            if self._calibrations[entry] != name:
                break
            first = entry.number
        return first

    async def _line_of(self, record: EpochRecord) -> list[Entry]:
        await self._read_every_record()
        self._note(entry := Entry(record.number, digest(record)), record)
        return list(self.back_from(entry))

    async def pruned(self, state: State, offered: Iterable[str]) -> set[str]:
        """The calibrations to do without. A replica that lags keeps its own settled epoch's.

        They include any `offered` one that no record names, which a proposer left when it died.
        """
        if not (first_kept := min(self.pruned_before, entry_of(state.settled).number)):
            return set()
        await self._read_every_record()
        kept = {name for entry, name in self._calibrations.items() if entry.number >= first_kept}
        known = set(self._calibrations.values())
        if self._has_every_record(state, first_kept):  # or a missing one might name it
            known.update(name for name in offered if name.startswith("calibration-"))
        return known - kept

    def _has_every_record(self, state: State, first_kept: int) -> bool:
        held = [entry for entry in self.entries() if entry.number >= first_kept]
        wanted = {self._parents[entry] for entry in held} | {e.number for e in named_in(state)}
        return all(number < first_kept for number in wanted - {entry.number for entry in held})

    async def _read_every_record(self) -> None:
        while unread := [entry for entry in self.entries() if entry not in self._calibrations]:
            for start in range(0, len(unread), _RECORDS_AT_ONCE):
                entries = unread[start : start + _RECORDS_AT_ONCE]
                found = await self._blobs.read_many([record_name(entry) for entry in entries])
                for entry, data in zip(entries, found, strict=True):
                    if data is not None:
                        self._decode(entry, data)

    async def _record(self, entry: Entry, peers: Sequence[str]) -> EpochRecord | None:
        data = await self._blobs.read(record_name(entry), peers)
        return None if data is None else self._decode(entry, data)

    def _decode(self, entry: Entry, data: bytes) -> EpochRecord:
        record = decode_record(data)
        self._note(entry, record)
        return record

    def _note(self, entry: Entry, record: EpochRecord) -> None:
        self._calibrations[entry] = calibration_name(record.calibration_digest)
        self._parents[entry] = record.parent
