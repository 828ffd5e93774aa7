"""Makes this disk hold every blob that any other replica holds, except pruned calibrations.

Each message between replicas carries the sender's inventory, a checksum of its blobs' names. While
that differs from ours, we ask for the names and copy what we lack.

A replica votes only once its inventory equals every other's, so all must prune alike.
"""

import asyncio
import logging
from collections.abc import Iterable

from concordance.epoch.protocol import Replica
from concordance.epoch.state import named_in
from concordance.epoch.store import DiskError
from concordance.hub.consensus.archive import Archive
from concordance.hub.consensus.blobs import RETRY_S, Blobs
from concordance.hub.waiting import Changes

log = logging.getLogger(__name__)

_RECORDS_AT_ONCE = 24  # each is small, and waits mostly for a round trip and an fsync


class Mirror:
    """Remembers each other replica's inventory, and copies from those that differ."""

    def __init__(self, replica: Replica, blobs: Blobs, archive: Archive, changes: Changes) -> None:
        self._inventories: dict[str, bytes | None] = dict.fromkeys(sorted(replica.unheard))
        self._copied: dict[str, object] = {}  # the last task that was finished, by replica
        self._replica = replica
        self._blobs = blobs
        self._archive = archive
        self._changes = changes

    def follow_replicas(self, others: Iterable[str]) -> None:
        """The other replicas are these from now on."""
        self._inventories = {name: self._inventories.get(name) for name in others}

    def note_inventory(self, peer: str, inventory: bytes) -> None:
        """Remembers the checksum of blobs that a replica last sent."""
        self._inventories[peer] = inventory

    def differing(self) -> list[str]:
        """The replicas whose disks, when last heard of, held other blobs than this one."""
        ours = self._blobs.inventory
        return [peer for peer, theirs in self._inventories.items() if theirs != ours]

    def task(self, peer: str) -> object:
        """Names what is left to copy from a replica, or is None."""
        theirs = self._inventories.get(peer)
        now = theirs, self._blobs.losses
        is_done = theirs in (None, self._blobs.inventory) or now == self._copied.get(peer)
        return None if is_done else now

    async def follow(self, peer: str) -> None:
        """Copy from one replica, until cancelled."""
        while True:
            await self._changes.until(lambda: self.task(peer))
            attempted = self.task(peer)
            if await self._copy(peer):
                self._copied[peer] = attempted
            else:
                await asyncio.sleep(RETRY_S)

    async def _copy(self, peer: str) -> bool:
        if (names := await self._blobs.names_at(peer)) is None:
            return False
        # Records first: they say which calibrations are pruned.
        missing = names - self._blobs.held
        records = {name for name in missing if name.startswith("record-")}
        try:
            has_records = await self._fetch(records, peer, _RECORDS_AT_ONCE)
            pruned = await self._pruned(missing)
            return await self._fetch(missing - records - pruned, peer, 1) and has_records
        except DiskError as error:
            log.error("cannot copy past epochs from %s: %s", peer, error)
            return False

    async def _fetch(self, names: set[str], peer: str, at_once: int) -> bool:
        newest_first = sorted(names, reverse=True)
        for start in range(0, len(newest_first), at_once):
            fetches = (
                self._blobs.fetch(name, [peer]) for name in newest_first[start : start + at_once]
            )
            for outcome in await asyncio.gather(*fetches, return_exceptions=True):
                if isinstance(outcome, BaseException):
                    raise outcome
        return names <= self._blobs.held

    async def prune(self) -> None:
        """Delete pruned calibrations, however they came to be on this disk, until cancelled."""

        def situation() -> object:
            archive, blobs = self._archive, self._blobs
            files = blobs.inventory, archive.failed_writes
            epochs = self._replica.state.settled, named_in(self._replica.state)
            return archive.prunings, epochs, files

        while True:
            done, files = situation(), self._blobs.with_files
            try:
                if pruned := await self._pruned(files) & files:
                    log.info("deleting %d pruned calibrations", len(pruned))
                    await self._blobs.delete(pruned)
            except DiskError as error:
                log.error("cannot prune: %s", error)
                await asyncio.sleep(RETRY_S)
                continue
            while situation() == done:
                await self._changes.next()

    async def _pruned(self, names: set[str]) -> set[str]:
        return await self._archive.pruned(self._replica.state, names)
