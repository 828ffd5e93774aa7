"""Gives summaries to the entries that a hub wrote before it kept any.

The file `unsummarised` holds a number, below which the files of entries are yet to be read. A file
may be read twice, after a crash or on a new disk. That is harmless: a search lists each answer
once, by its fullest summary.
"""

import asyncio
import logging
from itertools import groupby
from pathlib import Path

from concordance.durable import write_durably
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
from concordance.wire.api import DEFAULT_SERVICE
from concordance.wire.catalogue import MAX_CONDITIONS, Catalogue, Condition

log = logging.getLogger(__name__)


async def summarise_old_entries(store: SummaryStore, epochs: Epochs) -> None:
    """Start it before the hub answers. It reads the newest file first."""
    progress, packer = store.path.with_name("unsummarised"), Packer()
    files, catalogues = files_in(progress.parent), dict[int, bytes]()
    first_new = int(files[-1].stem) + 1 if files else 0
    try:
        if not progress.exists():
            await disk.write(write_durably, progress, b"%d" % first_new)
        below = int(progress.read_bytes())
        for path in [each for each in reversed(files) if int(each.stem) < below]:
            for (day, epoch), summaries in await asyncio.to_thread(_summaries_in, path):
                if epoch not in catalogues:
                    catalogues[epoch] = await catalogue_of(epochs, epoch) if epoch else b""
                await disk.write(store.add, packer.pack(day, catalogues[epoch], summaries))
            await disk.write(write_durably, progress, path.stem.encode())
    except (ConcordanceError, OSError, ValueError) as error:
        log.error("old audit entries have no summaries until the hub's next start: %s", error)


def _summaries_in(path: Path) -> list[tuple[tuple[int, int], list[StoredSummary]]]:
    """By day and open epoch. Entries that hold their own lists need no epoch, and have 0."""
    runs = groupby(
        entries_in(path), lambda e: (e.time_ms // 1000 // DAY_S, 0 if e.candidates else e.epoch)
    )
    return [(key, [summary_of(entry, None) for entry in same]) for key, same in runs]


async def catalogue_of(epochs: Epochs, number: int, service: str = DEFAULT_SERVICE) -> bytes:
    """An epoch's encoded catalogue, or stand-ins for its names if it was pruned."""
    await epochs.changes.until(lambda: epochs.active)  # before then, a new disk lacks every epoch
    try:
        catalogue = (await epochs.load(number, service)).calibration.catalogue
    except HubRefusal:
        catalogue = Catalogue(Condition(UNNAMED.format(place)) for place in range(MAX_CONDITIONS))
    return catalogue.encoded if catalogue else b""
