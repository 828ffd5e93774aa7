"""Turns the oldest blocks in the store into segments, in a child process.

Every hub seals its own copy of each volume, and so is sent no summary twice. They cut at the same
blocks, so their files are mostly the same, but nothing depends on that. What 0.6.0 stored is
converted by the same step.

A volume is cut whenever it has a segment's worth, and its rest is sealed once its day is over. A
hub that can't read segments can be sent only blocks, so nothing is sealed until all say they can.
A volume with no catalogue has callers' ids, so it waits until all can read those too.
"""

import asyncio
import logging
from pathlib import Path

from concordance.epoch.store import DiskError
from concordance.hub import disk
from concordance.hub.audit.blocks import day_of
from concordance.hub.audit.exchange import SummaryExchange
from concordance.hub.audit.segments import Segment
from concordance.hub.audit.store import SummaryStore
from concordance.hub.worker import Worker

log = logging.getLogger(__name__)

_SEGMENT_BYTES = 16 << 20  # of blocks, which is about 160,000 summaries
_EVERY_S = 60.0
_QUIET_S = 600.0  # after a past day's volume last grew
_NICENESS = 10


class Sealer:
    """Keeps the store's blocks few."""

    def __init__(
        self, store: SummaryStore, exchange: SummaryExchange, data_dir: Path, *, has_archive: bool
    ) -> None:
        self._has_archive = has_archive  # which gets only segments, so even a few blocks matter
        self.problem: str | None = None  # why blocks that are due have not been sealed
        self._store, self._exchange, self._data_dir = store, exchange, data_dir
        self._grown: dict[int, tuple[int, float]] = {}  # each volume's end, and since when

    async def run(self) -> None:
        """Seals what is due, and retries after a failure, until cancelled."""
        while True:
            await asyncio.sleep(_EVERY_S)
            worker = Worker(_NICENESS)
            try:
                self.problem = await self._seal_due(worker)
            except (DiskError, OSError, EOFError) as error:
                if not self.problem:
                    log.error("cannot make a segment: %s", error)
                self.problem = f"cannot make a segment: {error}"
            finally:
                await worker.aclose()

    async def _seal_due(self, worker: Worker) -> str | None:
        store, retention, failure = self._store, self._exchange.retention, None
        problem = None
        now_s, before = asyncio.get_running_loop().time(), self._grown
        self._grown = {
            volume: before[volume] if before.get(volume, [0])[0] == e.stop else (e.stop, now_s)
            for volume, e in store.tails.items()
        }
        for volume, (_, grown_s) in sorted(self._grown.items(), reverse=True):
            if day_of(volume) < retention.first_day():
                continue
            is_over = day_of(volume) != retention.today() and now_s >= grown_s + _QUIET_S
            if volume in store.broken and not store.segments.is_restoring:
                # Only a segment takes it to the others. Its names may yet return with a lost file.
                is_over = (
                    volume in store.segments.by_volume or day_of(volume) <= retention.due_day()
                )
                if not is_over and store.tails.get(volume, range(0)).start:
                    continue
            try:
                while due := await asyncio.to_thread(store.due, volume, _SEGMENT_BYTES, is_over):
                    if unable := await self._unable_to_read(volume):
                        if self._has_archive or not is_over:
                            problem = _needs_pyarrow(unable)
                        break
                    made = await worker.run(_seal, store.path.parent, self._data_dir, volume, due)
                    await disk.write(store.add_segment, made)
                    if store.tails.get(volume, range(-1, 0)).start == due.start:
                        raise DiskError(f"{store.segments.folder / made.place} is gone")
            except DiskError as error:  # one damaged volume holds up no other
                failure = failure or error
        if failure:
            raise failure
        return problem

    async def _unable_to_read(self, volume: int) -> list[str]:
        if unable := self._exchange.without_segments(with_ids=False):
            return unable
        if not (older := self._exchange.without_segments(with_ids=True)):
            return []
        return [] if await asyncio.to_thread(self._store.has_catalogue, volume) else older


def _needs_pyarrow(names: list[str]) -> str:
    return (
        f"summaries are not yet put in segments: {', '.join(names)} must be linked, and run this "
        "release with the extra `concordance[parquet]`"
    )


def _seal(folder: Path, data_dir: Path, volume: int, blocks: range) -> Segment:
    return SummaryStore(folder, data_dir).seal(volume, blocks)
