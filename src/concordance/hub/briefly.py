"""What the event loop itself needs of the disk: a look at its free space, or a line in the log.

Each takes no time until the disk hangs, and would then freeze the hub. So a thread does it, and the
loop waits only briefly. disk.py times the work, and so reports the stall.
"""

import logging
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import TypeVar

from concordance.hub import disk

Result = TypeVar("Result")

_BRIEF_S = 0.5
_MOST_LOG_LINES = 10_000


class _Worker:
    """Makes calls in order. Nobody waits for one that is behind another."""

    def __init__(self, name: str, most_queued: int) -> None:
        self._thread = ThreadPoolExecutor(1, name)
        self._most_queued = most_queued
        self._unfinished: set[object] = set()

    def call(self, function: Callable[[], Result]) -> Result | None:
        """None if it is late, or was dropped because too many are."""

        def run() -> Result:
            try:
                with disk.watched():
                    return function()
            finally:
                self._unfinished.remove(key)

        if (ahead := len(self._unfinished)) >= self._most_queued:
            return None
        self._unfinished.add(key := object())
        try:
            return self._thread.submit(run).result(0 if ahead else _BRIEF_S)
        except TimeoutError:
            return None


_glances = _Worker("disk-glance", 1)


def glance(function: Callable[[], Result]) -> Result | None:
    """Calls a function that looks at the disk. None if the disk is stuck."""
    return _glances.call(function)


class _Log(logging.Handler):
    def __init__(self, inner: logging.Handler) -> None:
        super().__init__(inner.level)
        self._inner, self._lines = inner, _Worker("log", _MOST_LOG_LINES)

    def emit(self, record: logging.LogRecord) -> None:
        self._lines.call(partial(self._inner.handle, record))


@contextmanager
def log_that_cannot_hang() -> Iterator[None]:
    """Within it, lines that the log does not take wait in memory."""
    root = logging.getLogger()
    handlers, root.handlers = root.handlers, [_Log(each) for each in root.handlers]
    try:
        yield
    finally:
        root.handlers = handlers
