"""Holds replies until their lines are on the disk. One flush serves all that waited as it began."""

import asyncio
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from concordance.node.record.files import RecordFiles

Release = Callable[[bool], None]  # hears whether its line is safe


class Flusher:
    """A thread calls `flush`, at the latest once `is_due` is set. The event loop calls the rest."""

    def __init__(self, files: RecordFiles) -> None:
        self._files = files
        self._waiting: deque[tuple[Release, float]] = deque()
        self._last_expiry_s = 0.0
        self.is_due = threading.Event()
        self.since_s = math.inf  # of a flush that is under way
        # Once a flush has failed, a later one proves nothing of the lines that were written
        # meanwhile. So it stays set, until the recorder has refused scores and `retry` has run.
        self.error = ""
        self._last_error = ""

    def hold(self, release: Release, expires_s: float) -> None:
        """Calls it once all that has been appended is flushed, unless it has expired by then."""
        self._loop = asyncio.get_running_loop()
        self._last_expiry_s = max(self._last_expiry_s, expires_s)
        self._waiting.append((release, expires_s))
        self.is_due.set()

    async def drain(self) -> None:
        """Returns once all that is held now has been released, or has expired."""
        if (left_s := self._last_expiry_s - time.monotonic()) > 0:
            done = asyncio.Event()
            self.hold(lambda _: done.set(), self._last_expiry_s)
            with suppress(TimeoutError):
                await asyncio.wait_for(done.wait(), left_s)

    def retry(self) -> None:
        """Forgets the error if a flush has worked since, and otherwise asks for another."""
        if self.error and not self._waiting:
            self.error = self._last_error
            self.is_due.set()

    def flush(self) -> None:
        """It takes as long as the disk does."""
        was_sound = not self.error
        due = [self._waiting.popleft() for _ in range(len(self._waiting))]
        self.since_s = time.monotonic()
        try:
            self._files.sync()
            self._last_error = ""
        except OSError as error:
            self._last_error = self.error = str(error)
        self.since_s = math.inf
        if due:
            with suppress(RuntimeError):  # the loop has closed
                self._loop.call_soon_threadsafe(_release, due, was_sound and not self.error)


def _release(due: list[tuple[Release, float]], is_safe: bool) -> None:
    for release, expires_s in due:
        if time.monotonic() < expires_s:  # a hub that stood still could not tell that it was late
            release(is_safe)
