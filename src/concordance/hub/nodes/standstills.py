"""Notices when a busy hub has stood still, and so is about to send its nodes a burst."""

import asyncio
import math
from collections.abc import Callable

STANDSTILL_SHARE = 1 / 4  # of the deadline: a wake-up this late shows that the hub stood still
_LOOK_AFTER_SHARE = 1 / 8


class Standstills:
    """Keeps a timer running for as long as batches go out."""

    def __init__(self, loop: asyncio.AbstractEventLoop, clock: Callable[[], float]) -> None:
        self._loop, self._clock = loop, clock
        self._is_watching = self._has_sent = False
        self.burst_ends_s = -math.inf  # a deadline after the last standstill

    def note_batch(self, deadline_s: float) -> None:
        """A batch goes out."""
        self._has_sent = True
        if not self._is_watching:
            self._watch(deadline_s)

    def _watch(self, deadline_s: float) -> None:
        self._is_watching, self._has_sent = True, False
        after_s = _LOOK_AFTER_SHARE * deadline_s
        self._loop.call_later(after_s, self._look, self._clock() + after_s, deadline_s)

    def _look(self, due_s: float, deadline_s: float) -> None:
        self._is_watching = False
        if (now_s := self._clock()) - due_s > STANDSTILL_SHARE * deadline_s:
            self.burst_ends_s = now_s + deadline_s
        if self._has_sent:
            self._watch(deadline_s)
