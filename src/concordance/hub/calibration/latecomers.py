"""Takes back the nodes that a calibration went on without, since they were only slow.

A hub can't tell an honest node that is slow, or still fitting, from a liar that feigns it. So an
operator's calibration waits only so long, and mutes such nodes as down. Once one of them is ready,
the same hub calibrates again at their pace. Nobody waits for that, and any other calibration ends
it. Each node gets one turn, so liars can't keep a hub calibrating.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Collection
from typing import NamedTuple

from concordance.epoch.record import EpochRecord
from concordance.errors import ConcordanceError
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.nodes.links import NodeLinks
from concordance.wire.api import CalibrationRequest

log = logging.getLogger(__name__)

_POLL_S = 1.0
_PAUSES_S = (5, 60, 600)  # after each failure but the last


class Awaited(NamedTuple):
    """The nodes that one calibration went on without."""

    record: EpochRecord  # of the epoch that it saved
    names: Collection[str]
    request: CalibrationRequest  # for the same cases and settings


# Calibrates, unless the function says that it is no longer wanted. `Awaited` has the nodes that
# are still to get their turn.
TakeBack = Callable[[Awaited, Callable[[], bool]], Awaitable[None]]


class Latecomers:
    """Holds what the last calibration on this hub went on without."""

    def __init__(
        self, epochs: Epochs, links: NodeLinks, is_busy: Callable[[], bool], take_back: TakeBack
    ) -> None:
        self._epochs = epochs
        self._links = links
        self._is_busy = is_busy
        self._take_back = take_back
        self.expect(None)

    def expect(self, awaited: Awaited | None) -> None:
        """Each calibration that is saved replaces what the last one left."""
        self._awaited, self._pauses_s, self._due_s = awaited, iter(_PAUSES_S), 0.0

    async def run(self) -> None:
        """Gives each awaited node its turn, until cancelled."""
        while True:
            await asyncio.sleep(_POLL_S)
            if not (awaited := self._awaited) or self._is_busy() or time.monotonic() < self._due_s:
                continue
            if self._is_outdated(awaited):
                self.expect(None)
            elif ready := self._ready(awaited):
                await self._serve(awaited, ready)

    async def _serve(self, awaited: Awaited, ready: set[str]) -> None:
        names, pause_s = ", ".join(sorted(ready)), None
        log.info("calibrating again, to take back %s", names)
        others = awaited._replace(names=set(awaited.names) - ready)
        try:
            await self._take_back(others, lambda: self._is_busy() or self._is_outdated(awaited))
        except (ConcordanceError, EOFError, OSError) as error:  # the last two from the child
            log.warning("could not take back %s: %s", names, error)
            pause_s = next(self._pauses_s, None) if self._awaited is awaited else None
        if pause_s:
            self._due_s = time.monotonic() + pause_s
        elif self._awaited is awaited:
            self.expect(others if others.names else None)

    def _is_outdated(self, awaited: Awaited) -> bool:
        now = self._epochs.active.record if self._epochs.active else awaited.record
        is_later = now.number > awaited.record.number
        return is_later and now.calibration_digest != awaited.record.calibration_digest

    def _ready(self, awaited: Awaited) -> set[str]:
        active = self._epochs.active
        if active is None or active.record.number < awaited.record.number:
            return set()
        digest = active.panel.catalogue_digest
        return {name for name in awaited.names if not self._links.absence(name, "", None, digest)}
