"""Syncs summaries to the journal in batches, and deletes its files once they are not needed.

The summaries that gather during one sync share the next. journal_file.py has the format.
"""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from concordance.epoch.store import leave_room_for_epochs
from concordance.hub.audit.entries import MAX_WAITING
from concordance.hub.audit.journal_file import JournalFile, Pending
from concordance.hub.audit.store import SHARE_OF_ROOM

_SLOW_S = 1.0  # for one write, before that raises an alert
_ALERT_S = 2.0  # after a write has failed


class Journal:
    """Writes one batch at a time, on a thread of its own. `today` gives the replicas' date."""

    def __init__(self, folder: Path, data_dir: Path, today: Callable[[], int]) -> None:
        self._folder, self._today = folder, today
        self._check_room = partial(leave_room_for_epochs, folder, data_dir, SHARE_OF_ROOM)
        self._file: JournalFile | None = None
        self._paths: list[Path] = []  # of the files to delete in time
        self._waiting: list[Pending] = []
        self._synced: asyncio.Future[bool] | None = None  # for those that wait
        self._writer: asyncio.Task[None] | None = None
        self._thread = ThreadPoolExecutor(1, "audit-journal")  # which no search holds up
        self._writing_since_s: float | None = None
        self._failure = "", 0.0  # and until when it is reported

    @property
    def problem(self) -> str | None:
        """Why summaries don't reach the journal, for as long as they don't."""
        if self._writing_since_s and time.monotonic() > self._writing_since_s + _SLOW_S:
            return "the disk is too slow"
        cause, until_s = self._failure
        return cause if time.monotonic() < until_s else None

    def add(self, pending: Pending) -> asyncio.Future[bool]:
        """Queues a summary. The result, which its whole batch shares, says if it was synced."""
        if self._synced and len(self._waiting) >= MAX_WAITING:  # the disk is stuck
            self._synced.set_result(False)
            self._waiting, self._synced = [], None
        self._waiting.append(pending)
        self._synced = self._synced or asyncio.get_running_loop().create_future()
        if self._writer is None or self._writer.done():
            self._writer = asyncio.create_task(self._write_batches())
        return self._synced

    def adopt(self, path: Path) -> None:
        """Takes an earlier run's file, whose summaries now wait for the store like any others."""
        self._paths.append(path)

    def end_files(self) -> list[Path]:
        """The files so far. Later batches go to a new one."""
        self._file = None
        return list(self._paths)

    async def delete(self, ended: list[Path]) -> None:
        """Call once everything that was added before `end_files` is safe elsewhere."""
        self._paths = [path for path in self._paths if path not in ended]
        for path in ended:
            with suppress(OSError):  # the next start finds it
                await asyncio.get_running_loop().run_in_executor(self._thread, path.unlink)

    async def _write_batches(self) -> None:
        loop = asyncio.get_running_loop()
        while synced := self._synced:
            pending, self._waiting, self._synced = self._waiting, [], None
            today = self._today()
            if self._file is None or self._file.day < today:
                self._file = JournalFile(self._folder, today)
                self._paths.append(self._file.path)
            append, self._writing_since_s = self._file.append, time.monotonic()
            try:
                await loop.run_in_executor(self._thread, append, pending, self._check_room)
            except OSError as error:
                cause = f"cannot write to {self._folder}: {error.strerror or error}"
                self._failure = cause, time.monotonic() + _ALERT_S
                synced.set_result(False)
            else:
                synced.set_result(True)
            finally:
                self._writing_since_s = None
