"""Whole epochs on this replica's disk, and their repair from the other replicas.

Each record names its parent's digest, so the newest one names the whole history.
"""

import asyncio
from collections.abc import Iterable, Sequence

import msgspec

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.record import FORMAT_VERSION, Calibration, EpochRecord, digest
from concordance.epoch.state import Entry
from concordance.epoch.store import DiskError, calibration_name, record_name, records_among
from concordance.hub.replication.blobs import Blobs
from concordance.hub.replication.contract import Epoch


class Archive:
    def __init__(self, blobs: Blobs) -> None:
        self.unrepaired: list[int] = []  # epochs that no replica within reach could supply
        self._blobs = blobs
        self._repaired: tuple[Entry, int] | None = None
        # For each record read so far, its parent and the name of its calibration.
        self._links: dict[Entry, tuple[Entry, str]] = {}

    def holds(self, entry: Entry) -> bool:
        held = self._blobs.held
        return entry in self._links and record_name(entry) in held and self._links[entry][1] in held

    def entries(self) -> list[Entry]:
        return records_among(self._blobs.held)

    def history(self, entry: Entry) -> Iterable[Entry]:
        """The epoch and its ancestors, newest first, as far as their records have been read."""
        while entry.number:
            yield entry
            entry = self._links.get(entry, (Entry(),))[0]

    async def write(self, record: EpochRecord, calibration: Calibration) -> Entry:
        """Put an epoch on disk. Parts that are already there cost nothing."""
        entry = Entry(record.number, digest(record))
        name = calibration_name(record.calibration_digest)
        await self._blobs.write(name, encode_calibration(calibration))
        await self._blobs.write(record_name(entry), [msgspec.msgpack.encode(record)])
        self._link(entry, record)
        return entry

    async def record(self, entry: Entry, peers: Sequence[str]) -> EpochRecord | None:
        if (data := await self._blobs.read(record_name(entry), peers)) is None:
            return None
        record = msgspec.msgpack.decode(data, type=EpochRecord)
        if record.format_version != FORMAT_VERSION:
            raise DiskError(f"epoch {entry.number} has the unknown format {record.format_version}")
        self._link(entry, record)
        return record

    async def load(
        self, entry: Entry, peers: Sequence[str], known: Iterable[Epoch]
    ) -> Epoch | None:
        """An epoch, sharing its calibration with one of the `known` epochs if it can."""
        if (record := await self.record(entry, peers)) is None:
            return None
        for other, calibration in known:
            if other.calibration_digest == record.calibration_digest:
                return record, calibration
        data = await self._blobs.read(calibration_name(record.calibration_digest), peers)
        if data is None:
            return None
        return record, await asyncio.to_thread(decode_calibration, data)

    async def fetch(self, entry: Entry, peers: Sequence[str]) -> bool:
        if not self.holds(entry) and await self.record(entry, peers):
            await self._blobs.fetch(self._links[entry][1], peers)
        return self.holds(entry)

    async def check(self, entry: Entry) -> None:
        """Find out whether this disk has a sound copy of the epoch."""
        if await self.record(entry, ()):
            await self._blobs.check(self._links[entry][1])

    async def repair(self, newest: Entry, peers: Sequence[str]) -> None:
        """Copy whatever is missing of `newest` and its ancestors."""
        task = newest, self._blobs.losses
        if task != self._repaired:
            history = self.history(newest)
            self.unrepaired = [e.number for e in history if not await self.fetch(e, peers)]
            self._repaired = None if self.unrepaired else task

    def _link(self, entry: Entry, record: EpochRecord) -> None:
        parent = Entry(record.parent, record.parent_digest)
        self._links[entry] = parent, calibration_name(record.calibration_digest)
