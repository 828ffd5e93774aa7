"""Makes this disk hold every blob that any other replica holds.

Each message between replicas carries the sender's inventory, a checksum of its blobs' names. While
that differs from ours, we ask for the names and copy what we lack.
"""

import asyncio
import logging
from collections.abc import Iterable

from concordance.epoch.store import DiskError
from concordance.hub.consensus import waiting
from concordance.hub.consensus.blobs import Blobs
from concordance.hub.consensus.waiting import Signal

log = logging.getLogger(__name__)


class Mirror:
    def __init__(self, peers: Iterable[str], blobs: Blobs, signal: Signal) -> None:
        self.inventories: dict[str, bytes | None] = dict.fromkeys(peers)
        self._blobs = blobs
        self._signal = signal

    @property
    def inventory(self) -> bytes:
        return self._blobs.inventory

    def differing(self) -> list[str]:
        """The replicas whose disks, when last heard of, held other blobs than this one."""
        return [peer for peer, theirs in self.inventories.items() if theirs != self.inventory]

    async def follow(self, peer: str) -> None:
        """Copy from one replica, until cancelled."""
        copied: tuple[bytes | None, int] | None = None

        def task() -> tuple[bytes | None, int] | None:
            theirs = self.inventories[peer]
            now = theirs, self._blobs.losses
            return None if theirs in (None, self.inventory) or now == copied else now

        while True:
            await self._signal.until(task)
            attempted = task()
            if await self._copy(peer):
                copied = attempted
            else:
                await asyncio.sleep(waiting.RETRY_S)

    async def _copy(self, peer: str) -> bool:
        if (names := await self._blobs.names_at(peer)) is None:
            return False
        # Records first: they are small, and each names the calibration that a reader needs.
        missing = sorted(names - self._blobs.held, reverse=True)
        try:
            return all([await self._blobs.fetch(name, [peer]) for name in missing])
        except DiskError as error:
            log.error("cannot copy past epochs from %s: %s", peer, error)
            return False
