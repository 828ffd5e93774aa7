"""Fetches the nodes' tables of counts, a piece at a time.

A table that doesn't come is left out. Liars thus have a say in which tables count, but they may
already send what they like, so no promise rests on any of this.

Liars can't draw out the wait. By the time that the honest nodes have finished, at most a budget are
late, and those then get as long again and a little more.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path

from concordance.hub import disk
from concordance.hub.guide.spool import Spool
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.wire.channel import Channel
from concordance.wire.messages import TABLE_PIECE_BYTES, Preparation, TablePiece, TablePull

log = logging.getLogger(__name__)

_LONGEST_S = 600.0
_LAST_S = 15.0
_LAST_WITH_NO_PACE_S = 120.0  # if all that came may be liars'. Two million notes have taken 84 s.
_CHECK_S = 0.25
_BYTES_PER_S = 50 << 20  # from all the nodes, since questions come first


class Puller:
    """One for a hub, since a link's pieces name no table."""

    def __init__(self, links: NodeLinks, data_dir: Path) -> None:
        self._links, self._spool = links, Spool(data_dir)
        self._awaited: dict[Channel, asyncio.Future[TablePiece]] = {}
        self._pulling = asyncio.Lock()
        links.listeners[TablePiece] = self._take

    def givers(self, panel: Panel) -> dict[str, Preparation]:
        """The members that say that they give counts, and can now."""
        digest = panel.catalogue_digest
        return {
            name: Preparation(fingerprint, digest)
            for name, fingerprint in zip(panel.names, panel.fingerprints, strict=True)
            if digest and not self._links.absence(name, fingerprint, None, digest)
            if self._links.by_name[name].gives_counts
        }

    @asynccontextmanager
    async def tables(
        self, panel: Panel, check_caller: Callable[[], None]
    ) -> AsyncIterator[list[Path | None]]:
        """Their files, by seat, which last as long as the block."""
        async with self._pulling:
            try:
                yield await self._pulled(panel, check_caller)
            finally:
                await disk.write(self._spool.clear)

    async def _pulled(self, panel: Panel, check_caller: Callable[[], None]) -> list[Path | None]:
        givers, started_s = self.givers(panel), time.monotonic()
        rest_s = len(givers) * TABLE_PIECE_BYTES / _BYTES_PER_S
        pulls = {
            name: asyncio.create_task(self._pull(self._links.by_name[name].channel, e, rest_s))
            for name, e in givers.items()
        }
        try:
            end_s, waiting = started_s + _LONGEST_S, set(pulls.values())
            while waiting and (now_s := time.monotonic()) < end_s:
                if len(waiting) <= panel.budget:
                    has_pace = len(pulls) - len(waiting) > panel.budget
                    last_s = _LAST_S if has_pace else _LAST_WITH_NO_PACE_S
                    end_s = min(end_s, 2 * now_s - started_s + last_s)
                await asyncio.wait(waiting, timeout=_CHECK_S)
                check_caller()
                present = self.givers(panel)
                waiting = {e for name, e in pulls.items() if name in present and not e.done()}
            found = {name: each.result() for name, each in pulls.items() if each.done()}
        finally:
            for each in pulls.values():
                each.cancel()
        log.info("%d nodes gave tables of counts", sum(map(bool, found.values())))
        return list(map(found.get, panel.names))

    async def _pull(self, channel: Channel, wanted: Preparation, rest_s: float) -> Path | None:
        file, held, total = self._spool.new_file(), 0, None
        try:
            while held != total:
                self._awaited[channel] = awaited = asyncio.Future[TablePiece]()
                channel.allow(1, TABLE_PIECE_BYTES, 0)
                channel.send(TablePull(wanted, held))
                piece = await awaited
                total = piece.total if total is None else total
                size = min(total - held, TABLE_PIECE_BYTES)
                if (piece.offset, piece.total, len(piece.data)) != (held, total, size):
                    return None
                await disk.write(self._spool.append, file, piece.data)
                held += size
                await asyncio.sleep(rest_s)
            return file if held else None
        finally:
            if self._awaited.get(channel) is awaited:
                del self._awaited[channel]

    def _take(self, channel: Channel, piece: TablePiece) -> None:
        if (awaited := self._awaited.get(channel)) and not awaited.done():
            awaited.set_result(piece)
