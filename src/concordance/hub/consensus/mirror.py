"""Makes this disk hold every blob that any other replica holds.

Each message between replicas carries the sender's inventory, a checksum of its blobs' names. While
that differs from ours, we ask for the names and copy what we lack.
"""

import asyncio
import logging
from collections.abc import Iterable

from concordance.epoch.store import DiskError
from concordance.hub.consensus.blobs import RETRY_S, Blobs
from concordance.hub.waiting import Changes

log = logging.getLogger(__name__)


class Mirror:
    """Remembers each other replica's inventory, and copies from those that differ."""

    def __init__(self, peers: Iterable[str], blobs: Blobs, changes: Changes) -> None:
        self._inventories: dict[str, bytes | None] = dict.fromkeys(peers)
        self._blobs = blobs
        self._changes = changes

    def note_inventory(self, peer: str, inventory: bytes) -> None:
        self._inventories[peer] = inventory

    def differing(self) -> list[str]:
        """The replicas whose disks, when last heard of, held other blobs than this one."""
        ours = self._blobs.inventory
        return [peer for peer, theirs in self._inventories.items() if theirs != ours]

    async def follow(self, peer: str) -> None:
        """Copy from one replica, until cancelled."""
        copied: tuple[bytes | None, int] | None = None

        def task() -> tuple[bytes | None, int] | None:
            theirs = self._inventories[peer]
            now = theirs, self._blobs.losses
            return None if theirs in (None, self._blobs.inventory) or now == copied else now

        while True:
            await self._changes.until(task)
            attempted = task()
            if await self._copy(peer):
                copied = attempted
            else:
                await asyncio.sleep(RETRY_S)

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
