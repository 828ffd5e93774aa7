"""Gives hubs this hospital's table of counts, if it has agreed to that.

Each piece needs all that a calibration's question does: a node that is not paused, and a snapshot
that holds no excluded patient. No piece leaves before the table's line is in the record.
"""

import asyncio
import hashlib
import logging
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

from concordance.errors import ConcordanceError
from concordance.node.config import NodeConfig
from concordance.node.record.entries import Gave
from concordance.node.record.recorder import Recorder
from concordance.node.scorer import OpenScorer
from concordance.node.search.manifest import read_manifest
from concordance.node.search.scorer import table_for
from concordance.node.snapshots import check_patients
from concordance.node.table_allowance import TableAllowance
from concordance.node.threads import in_thread
from concordance.wire.catalogue import Condition
from concordance.wire.channel import Channel
from concordance.wire.messages import TABLE_PIECE_BYTES, Preparation, TablePiece, TablePull

log = logging.getLogger(__name__)

NO_TABLE = TablePiece(0, 0, b"")

Find = Callable[[Preparation], OpenScorer | None]  # if it is prepared, and may be calibrated now
Make = Callable[[NodeConfig, Path, Sequence[Condition]], bytes]


def table_to_give(config: NodeConfig, snapshot: Path, conditions: Sequence[Condition]) -> bytes:
    """Encoded. It is under today's floor, whichever settings a stored epoch still scores by."""
    if config.needs_patients:
        check_patients(snapshot)
    return table_for(snapshot, config.floor, conditions)


class _Leaving(NamedTuple):
    """A table that is in the record, and that one link has pulled a part of."""

    scorer: OpenScorer
    table: bytes


class Giver:
    """A link has one pull under way at most: a later one replaces it."""

    def __init__(self, config: NodeConfig, recorder: Recorder, make: Make = table_to_give) -> None:
        self._config, self._recorder, self._make = config, recorder, make
        self._allowance = TableAllowance(config.data_dir)
        self._pulls: dict[Channel, asyncio.Task[None]] = {}
        self._leaving: dict[Channel, _Leaving] = {}

    def take(self, channel: Channel, pull: TablePull, find: Find) -> None:
        """Sends one piece, once the table is made."""

        async def answer() -> None:
            channel.send(await self._piece(channel, pull, find))
            channel.flush()

        if earlier := self._pulls.get(channel):
            earlier.cancel()
        self._pulls[channel] = asyncio.create_task(answer())

    def closed(self, channel: Channel) -> None:
        """Forgets a link that has ended."""
        self._leaving.pop(channel, None)
        if pull := self._pulls.pop(channel, None):
            pull.cancel()

    def _allowed(self, snapshot: Path, conditions: Sequence[Condition]) -> bytes:
        table = self._make(self._config, snapshot, conditions)
        if not self._config.records_are_public:
            self._allowance.spend(read_manifest(snapshot).digest, time.time())
        return table

    async def _piece(self, channel: Channel, pull: TablePull, find: Find) -> TablePiece:
        leaving, scorer = self._leaving.pop(channel, None), find(pull.preparation)
        if not (scorer and scorer.snapshot and scorer.catalogue):
            return NO_TABLE
        if leaving and leaving.scorer is scorer:
            table = leaving.table
        else:
            making = partial(self._allowed, scorer.snapshot)
            try:
                table = await in_thread(partial(making, scorer.catalogue.conditions))
            except (ConcordanceError, OSError) as error:
                log.error("no table of counts is given to %s: %s", channel.peer.name, error)
                return NO_TABLE
            digest = hashlib.sha256(table).digest()
            line = Gave(time.time(), channel.peer.name, scorer.snapshot.name, digest, len(table))
            if find(pull.preparation) is not scorer or not self._recorder.note(line):
                return NO_TABLE
        if (end := pull.offset + TABLE_PIECE_BYTES) < len(table):
            self._leaving[channel] = _Leaving(scorer, table)
        return TablePiece(pull.offset, len(table), table[pull.offset : end])
