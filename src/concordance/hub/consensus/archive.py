"""Whole epochs on this replica's disk: each service's record, and the calibration that it names.

A proposer that dies or is outbid leaves a record that was never saved, and replicas copy that too.
So the files are not the history. That is the line of parents, which only `back_from` walks.
"""

import asyncio
from bisect import bisect_right
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping, Sequence
from itertools import takewhile
from typing import NamedTuple

from concordance.epoch.codec import Decoding, decode_records, encode_calibration
from concordance.epoch.record import Calibration, EpochRecord, digest
from concordance.epoch.services import in_order
from concordance.epoch.state import Entry, State, entry_of, named_in
from concordance.epoch.store import DiskError, calibration_name, record_name
from concordance.hub.consensus.blobs import Blobs
from concordance.hub.consensus.peers import Peers
from concordance.hub.ledger.standing import LOST_SERVICES, StandingOrders
from concordance.hub.waiting import in_turns

_RECORDS_AT_ONCE = 100  # decoding them holds the event loop for about a millisecond
_QUESTIONS_AT_ONCE = 32
# With no epoch in memory, no answer waits. And while nodes dial in, each turn of the loop is long.
_FIRST_QUESTIONS_AT_ONCE = 8_192
RESTORE_JUMP = 60  # more numbers than replicas pass over by contesting them


class Epoch(NamedTuple):
    """One service in one epoch: its record, and the calibration that it names."""

    record: EpochRecord
    calibration: Calibration


class WholeEpoch(dict[str, Epoch]):
    """Every service of an epoch, by name."""

    def __init__(self, services: Iterable[Epoch]) -> None:
        """Of two with one name, the later counts."""
        named = {each.record.service: each for each in services}
        super().__init__((name, named[name]) for name in in_order(named))

    @property
    def records(self) -> list[EpochRecord]:
        """In the order of the services."""
        return [each.record for each in self.values()]

    @property
    def record(self) -> EpochRecord:
        """The first, for what they share: the number, the digest, the membership and the budget."""
        return next(iter(self.values())).record

    def with_records(self, records: Iterable[EpochRecord]) -> "WholeEpoch":
        """With the same calibrations."""
        return WholeEpoch(Epoch(each, self[each.service].calibration) for each in records)


async def stored_form(calibration: Calibration) -> bytes:
    """The calibration's bytes, made without holding up any answer."""
    return await asyncio.to_thread(b"".join, await in_turns(encode_calibration(calibration), 1))


class Archive:
    """Reads and writes epochs. What this disk lacks is read from any linked replica."""

    def __init__(self, blobs: Blobs, peers: Peers, orders: StandingOrders) -> None:
        self._blobs = blobs
        self._peers = peers
        self._orders = orders
        # For each epoch that was read so far, the blob that each service names.
        self._calibrations: dict[Entry, dict[str, str]] = {}
        self._parents: dict[Entry, int] = {}
        self.failed_writes = 0  # each may have left a calibration that no record names

    @property
    def prunings(self) -> Mapping[str, int]:
        """No replica keeps a calibration that a service uses only in epochs below its number."""
        return self._orders.prunings

    def holds(self, entry: Entry) -> bool:
        """Whether both the epoch's records and its calibrations are known to be on this disk."""
        held, names = self._blobs.held, self._calibrations.get(entry)
        return record_name(entry) in held and names is not None and held.issuperset(names.values())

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
        """The records of its service that this one descends from, newest first."""
        _, *earlier = await self._line_of(record)
        for entry in earlier:
            if found := await self._records(entry, self._peers.linked()):
                yield found[record.service]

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

    async def write(self, record: EpochRecord, *calibrations: Calibration) -> Entry:
        """Put an epoch on disk, with each service's calibration. What is there costs nothing."""
        self._decode(entry := Entry(record.number, digest(record)), record.stored)
        names = self._calibrations[entry].values()
        try:
            for name, calibration in zip(names, calibrations, strict=True):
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
        """The epoch's first record, copied from a linked replica if need be, or None."""
        return next(iter((await self.records(entry)).values()), None)

    async def records(self, entry: Entry) -> dict[str, EpochRecord]:
        """All of them, by service, or none."""
        return await self._records(entry, self._peers.linked())

    async def load(self, record: EpochRecord, known: Sequence[Epoch]) -> Epoch | None:
        """With its calibration, which it shares with one of the `known` epochs if it can."""
        for other, calibration in known:
            if other.calibration_digest == record.calibration_digest:
                return Epoch(record, calibration)
        name = calibration_name(record.calibration_digest)
        if (data := await self._blobs.read(name, self._peers.linked())) is None:
            return None
        decoding = await asyncio.to_thread(Decoding, data)
        at_once = _QUESTIONS_AT_ONCE if known else _FIRST_QUESTIONS_AT_ONCE
        return Epoch(record, decoding.calibration(await in_turns(decoding.questions(), at_once)))

    async def load_whole(self, entry: Entry, known: Sequence[Epoch]) -> WholeEpoch | None:
        """None if any of its services is lost."""
        found = [await self.load(each, known) for each in (await self.records(entry)).values()]
        return WholeEpoch(filter(None, found)) if found and all(found) else None

    async def fetch(self, entry: Entry, peer: str) -> None:
        """Tries to copy whatever this disk lacks of the epoch from one replica."""
        if not self.holds(entry) and await self._records(entry, [peer]):
            for name in self._calibrations[entry].values():
                await self._blobs.fetch(name, [peer])

    async def check(self, entry: Entry) -> None:
        """Find out whether this disk has a sound copy of the epoch."""
        if await self._records(entry, ()):
            for name in self._calibrations[entry].values():
                await self._blobs.check(name)

    async def oldest_of_last(self, calibrations: int, up_to: EpochRecord) -> int:
        """The epoch from which on the last few calibrations up to this one are all in use."""
        newest, *earlier = await self._line_of(up_to)
        names, oldest = {self._calibrations[newest][up_to.service]}, newest
        for entry in earlier:
            # Some hub may hold an unsaved or lost calibration under a number that was passed over.
            is_enough = len(names) == calibrations and entry.number != oldest.number - 1
            names.add(self._calibrations[entry][up_to.service])
            if is_enough or len(names) > calibrations:
                break
            oldest = entry
        return oldest.number

    async def services(self) -> list[str]:
        """Those of every epoch on this disk, and any others that were ever pruned."""
        await self._read_every_record()
        held = {service for names in self._calibrations.values() for service in names}
        return in_order(held.union(self.prunings) - {LOST_SERVICES})

    async def first_to_use(self, record: EpochRecord) -> int:
        """The epoch that made this one's calibration, which mutings only carry over.

        The same calibration may have been made once before, with another in between.
        """
        name, first = calibration_name(record.calibration_digest), record.number
        for entry in await self._line_of(record):
            if self._calibrations[entry][record.service] != name:
                break
            first = entry.number
        return first

    async def first_ever_to_use(self, record: EpochRecord) -> int:
        """As `first_to_use`, but it looks past any other calibration, as a `revert` does."""
        name, line = calibration_name(record.calibration_digest), await self._line_of(record)
        same = (each.number for each in line if self._calibrations[each][record.service] == name)
        return min(same, default=record.number)

    async def _line_of(self, record: EpochRecord) -> list[Entry]:
        """It ends with the epoch that added the record's service."""
        await self._read_every_record()
        self._decode(entry := Entry(record.number, digest(record)), record.stored)
        line = self.back_from(entry)
        return list(takewhile(lambda each: record.service in self._calibrations[each], line))

    async def pruned(self, state: State, offered: Iterable[str]) -> set[str]:
        """The calibrations to do without. A replica that lags keeps its own settled epoch's.

        They include any `offered` one that no record names, which a proposer left when it died.
        """
        settled = entry_of(state.settled).number
        firsts = {service: min(first, settled) for service, first in self.prunings.items()}
        if not any(firsts.values()):
            return set()
        await self._read_every_record()
        uses = [(e, *each) for e, names in self._calibrations.items() for each in names.items()]
        if current := self._calibrations.get(entry_of(state.settled)):
            gone = {service for _, service, _ in uses} - current.keys()
            firsts = dict.fromkeys(gone, firsts.get(LOST_SERVICES, 0)) | firsts
        kept = {name for entry, service, name in uses if entry.number >= firsts.get(service, 0)}
        known = {name for *_, name in uses}
        first_kept = min((firsts.get(service, 0) for _, service, _ in uses), default=0)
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

    async def _records(self, entry: Entry, peers: Sequence[str]) -> dict[str, EpochRecord]:
        data = await self._blobs.read(record_name(entry), peers)
        return {} if data is None else self._decode(entry, data)

    def _decode(self, entry: Entry, data: bytes) -> dict[str, EpochRecord]:
        records = decode_records(data)
        names = {name: calibration_name(each.calibration_digest) for name, each in records.items()}
        self._calibrations[entry] = names
        self._parents[entry] = next(iter(records.values())).parent
        return records
