"""Gives summaries to the entries that a hub finds at its first start, as after a restore.

The file `unsummarised` holds a number, below which the files of entries are yet to be read. A file
may be read twice, after a crash or on a new disk. That is harmless: a search lists each answer
once, by its fullest summary.
"""

import asyncio
import logging
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from concordance.durable import write_durably
from concordance.epoch.record import digest
from concordance.errors import ConcordanceError
from concordance.hub import disk
from concordance.hub.audit.blocks import (
    DAY_S,
    UNNAMED,
    Packer,
    StoredSummary,
    summary_of,
)
from concordance.hub.audit.entries import entries_in, files_in
from concordance.hub.audit.store import SummaryStore
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.refusal import HubRefusal
from concordance.wire.catalogue import MAX_CONDITIONS, Catalogue, Condition

log = logging.getLogger(__name__)

_Origin = tuple[int, str, str] | None  # an epoch, a service and a digest. A caller's list has none.


async def summarise_old_entries(store: SummaryStore, epochs: Epochs) -> None:
    """Start it before the hub answers. It reads the newest file first."""
    progress, packer = store.path.with_name("unsummarised"), Packer()
    files, catalogues = files_in(progress.parent), dict[_Origin, bytes]()
    first_new = int(files[-1].stem) + 1 if files else 0
    try:
        if not progress.exists():
            await disk.write(write_durably, progress, b"%d" % first_new)
        below = int(progress.read_bytes())
        for path in [each for each in reversed(files) if int(each.stem) < below]:
            for (day, origin), summaries in await asyncio.to_thread(_summaries_in, path):
                if origin not in catalogues:
                    catalogues[origin] = await catalogue_of(epochs, *origin) if origin else b""
                await disk.write(store.add, packer.pack(day, catalogues[origin], summaries))
            await disk.write(write_durably, progress, path.stem.encode())
    except (ConcordanceError, OSError, ValueError) as error:
        log.error("old audit entries have no summaries until the hub's next start: %s", error)


def _summaries_in(path: Path) -> list[tuple[tuple[int, _Origin], list[StoredSummary]]]:
    found = defaultdict[tuple[int, _Origin], list[StoredSummary]](list)
    for each in entries_in(path):
        origin = None if each.candidates else (each.epoch, each.service, each.epoch_digest)
        found[each.time_ms // 1000 // DAY_S, origin].append(summary_of(each, None))
    return list(found.items())


async def catalogue_of(epochs: Epochs, number: int, service: str, epoch_digest: str = "") -> bytes:
    """An epoch's encoded catalogue, or stand-ins for its names if it was pruned or lost."""
    await epochs.changes.until(lambda: epochs.active)  # before then, a new disk lacks every epoch
    with suppress(HubRefusal):
        record, calibration = await epochs.load(number, service)
        if epoch_digest in ("", digest(record).hex()):  # after a loss, a number may be used again
            return calibration.catalogue.encoded if calibration.catalogue else b""
    return Catalogue(Condition(UNNAMED.format(place)) for place in range(MAX_CONDITIONS)).encoded
