"""Whole epochs on this replica's disk: a record, and the calibration that it names."""

import asyncio
from collections.abc import Iterable, Sequence

import msgspec

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.record import FORMAT_VERSION, Calibration, EpochRecord, digest
from concordance.epoch.state import Entry
from concordance.epoch.store import DiskError, calibration_name, record_name, records_among
from concordance.hub.consensus.blobs import Blobs
from concordance.hub.consensus.contract import Epoch


class Archive:
    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._calibrations: dict[Entry, str] = {}  # the blob that each record read so far names

    def holds(self, entry: Entry) -> bool:
        held = self._blobs.held
        return record_name(entry) in held and self._calibrations.get(entry) in held

    def entries(self) -> list[Entry]:
        return records_among(self._blobs.held)

    async def write(self, record: EpochRecord, calibration: Calibration) -> Entry:
        """Put an epoch on disk. Parts that are already there cost nothing."""
        entry = Entry(record.number, digest(record))
        name = calibration_name(record.calibration_digest)
        await self._blobs.write(name, encode_calibration(calibration))
        await self._blobs.write(record_name(entry), [msgspec.msgpack.encode(record)])
        self._calibrations[entry] = name
        return entry

    async def record(self, entry: Entry, peers: Sequence[str]) -> EpochRecord | None:
        if (data := await self._blobs.read(record_name(entry), peers)) is None:
            return None
        record = msgspec.msgpack.decode(data, type=EpochRecord)
        if record.format_version != FORMAT_VERSION:
            raise DiskError(f"epoch {entry.number} has the unknown format {record.format_version}")
        self._calibrations[entry] = calibration_name(record.calibration_digest)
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
        data = await self._blobs.read(self._calibrations[entry], peers)
        if data is None:
            return None
        return record, await asyncio.to_thread(decode_calibration, data)

    async def fetch(self, entry: Entry, peers: Sequence[str]) -> bool:
        if not self.holds(entry) and await self.record(entry, peers):
            await self._blobs.fetch(self._calibrations[entry], peers)
        return self.holds(entry)

    async def check(self, entry: Entry) -> None:
        """Find out whether this disk has a sound copy of the epoch."""
        if await self.record(entry, ()):
            await self._blobs.check(self._calibrations[entry])
