"""Writes and syncs on a native thread, for what an answer waits for.

A Python thread would take the GIL from the loop three times for each write, and cost more than the
sync itself: journal/audit-writer.md. Whatever is ordered during one sync shares the next.
"""

import asyncio
import os
import struct
import threading
import weakref
from collections import deque
from collections.abc import Callable

from concordance.hub import disk
from concordance.hub.audit import _appender
from concordance.hub.audit._appender import MOST_ORDERS

OnDone = Callable[[int], None]  # with 0, or the number of an error

_REPORT = struct.Struct("iid")


class Appender:
    """Serves the running loop. Writes are made, and reported, in order."""

    def __init__(self) -> None:
        self._unreported = deque[OnDone]()
        (orders, self._orders), (self._reports, reports) = os.pipe(), os.pipe()
        os.set_blocking(self._reports, False)
        kept = orders, reports, self._unreported
        threading.Thread(None, _serve, "audit-journal", kept, daemon=True).start()
        for end in self._orders, self._reports:
            weakref.finalize(self, os.close, end).atexit = False
        asyncio.get_running_loop().add_reader(self._reports, self._report)

    @property
    def is_full(self) -> bool:
        """If so, the next `append` must wait for a report."""
        return len(self._unreported) >= MOST_ORDERS

    def append(self, descriptor: int, data: bytes, offset: int, on_done: OnDone) -> None:
        """`on_done` must keep the descriptor open."""
        assert not self.is_full
        _appender.order(self._orders, descriptor, data, offset)
        if not self._unreported:
            disk.begin(self)
        self._unreported.append(on_done)

    def _report(self) -> None:
        done: list[tuple[OnDone, int]] = []
        reports = os.read(self._reports, MOST_ORDERS * _REPORT.size)
        for orders, error, took_s in _REPORT.iter_unpack(reports):
            done += ((self._unreported.popleft(), error) for _ in range(orders))
            disk.end(self, took_s)
            if self._unreported:
                disk.begin(self)
        for on_done, error in done:
            on_done(error)


def _serve(orders: int, reports: int, keeping_files_open: object) -> None:
    _appender.serve(orders, reports)
    os.close(orders)
    os.close(reports)
