"""The scorers that a node can serve: one for each snapshot, from the active epoch's onwards."""

import asyncio
import logging
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.node import snapshots
from concordance.node.config import NodeConfig
from concordance.node.scorer import OpenScorer, open_configured
from concordance.wire.messages import MAX_FINGERPRINTS

log = logging.getLogger(__name__)


class ScorerVersions:
    """The open scorers, oldest first. A hub names the one that it wants by its fingerprint."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        if config.corpus is not None:
            snapshots.ensure(config.data_dir, config.corpus)
        found = snapshots.listed(config.data_dir)
        self._tried = set(found)
        self._scorers = [open_configured(config, snapshot) for snapshot in found]
        self._scorers = self._scorers or [open_configured(config, None)]
        self._in_use = ""  # the fingerprint that the pinned epoch names, once a hub has said

    @property
    def fingerprints(self) -> tuple[str, ...]:
        """Oldest first. Past the limit, the oldest stay, since one of them is in use."""
        *older, newest = (each.fingerprint for each in self._scorers)
        return (*older[: MAX_FINGERPRINTS - 1], newest)

    def find(self, fingerprint: str) -> OpenScorer | None:
        """The scorer with this fingerprint, or the newest for an empty one."""
        for each in reversed(self._scorers):
            if each.fingerprint == fingerprint or not fingerprint:
                return each
        return None

    def mark_in_use(self, fingerprint: str) -> None:
        """The pinned epoch names this version, so the older ones can go."""
        self._in_use = fingerprint

    async def refresh(self) -> bool:
        """Open new snapshots and retire outdated ones. Says whether the offer has changed."""
        before = self.fingerprints
        for snapshot in snapshots.listed(self._config.data_dir):
            if snapshot not in self._tried:
                self._tried.add(snapshot)
                await self._open(snapshot)
        in_use = self.find(self._in_use) if self._in_use else None
        while in_use is not None and self._scorers[0] is not in_use:
            await self._retire(self._scorers.pop(0).snapshot)
        return self.fingerprints != before

    async def _open(self, snapshot: Path) -> None:
        try:
            self._scorers.append(await asyncio.to_thread(open_configured, self._config, snapshot))
            log.info("snapshot %s will serve from the next calibration", snapshot.name)
        except (ConcordanceError, OSError) as error:
            log.error("snapshot %s does not open: %s", snapshot.name, error)

    async def _retire(self, snapshot: Path | None) -> None:
        if snapshot is None:
            return
        try:
            await asyncio.to_thread(snapshots.retire, snapshot)
            log.info("snapshot %s is deleted, as the epoch names a later one", snapshot.name)
        except OSError as error:
            log.warning("snapshot %s could not be deleted: %s", snapshot.name, error)
