"""Syncs answers' records to this hub's journal, and deletes its files once they are not needed.

Whatever gathers during one sync shares the next, which the thread begins without waiting for a turn
of the event loop. journal_file.py has the format.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from concordance.epoch.store import leave_room_for_epochs
from concordance.hub import disk
from concordance.hub.audit.frames import Pending
from concordance.hub.audit.journal_file import JournalFile
from concordance.hub.audit.own_thread import OwnThread
from concordance.hub.audit.store import SHARE_OF_ROOM

MAX_WAITING = 20_000  # summaries, in any one queue
_FILE_BYTES = 16 << 20
_SLOW_S = 1.0  # with nothing synced, before that is a problem
_ALERT_S = 2.0  # after a write has failed


class _Write(NamedTuple):
    pending: list[Pending]
    on_synced: Callable[[], None]
    file: JournalFile


class Journal:
    """Writes on a thread of its own. `today` gives the replicas' date."""

    def __init__(self, folder: Path, data_dir: Path, today: Callable[[], int]) -> None:
        self._folder, self._today = folder, today
        self._check_room = partial(leave_room_for_epochs, folder, data_dir, SHARE_OF_ROOM)
        self._file: JournalFile | None = None
        self._paths: list[Path] = []  # of the files to delete in time
        self._queue: deque[_Write] = deque()  # which only the thread takes from
        self._thread = OwnThread("audit-journal")
        self._unsynced = 0  # summaries
        self._moved_s = 0.0  # when the last write ended, or the queue was last empty
        self.has_ended_a_file = asyncio.Event()  # since the last `end_files`
        self._failure = "", 0.0  # and until when it is reported

    @property
    def problem(self) -> str | None:
        """Why summaries don't reach the journal, for as long as they don't."""
        now_s = asyncio.get_running_loop().time()
        if self._unsynced and now_s > self._moved_s + _SLOW_S:
            return "the disk is too slow"
        cause, until_s = self._failure
        return cause if now_s < until_s else None

    def add(self, pending: list[Pending], on_synced: Callable[[], None]) -> None:
        """Queues some summaries. If the disk fails, or is stuck, `on_synced` is never called."""
        if self._unsynced >= MAX_WAITING:
            return
        loop, today = asyncio.get_running_loop(), self._today()
        if self._file is None or self._file.day < today:
            self._file = JournalFile(self._folder, today)
            self._paths.append(self._file.path)
        if not self._unsynced:
            self._moved_s = loop.time()
        self._unsynced += len(pending)
        self._queue.append(_Write(pending, on_synced, self._file))
        if len(self._queue) == 1:  # or else the thread has yet to find the queue empty
            loop.run_in_executor(self._thread, self._write_queued, loop)

    def adopt(self, path: Path) -> None:
        """Takes an earlier run's file, whose summaries now wait for the store like any others."""
        self._paths.append(path)

    async def end_files(self) -> list[Path]:
        """The files so far, once every write to them has been reported."""
        loop, ended, self._file = asyncio.get_running_loop(), list(self._paths), None
        self.has_ended_a_file.clear()
        if self._unsynced:
            await loop.run_in_executor(self._thread, self._write_queued, loop)
        return ended

    async def delete(self, ended: list[Path]) -> None:
        """Call once everything in these files is safe elsewhere."""
        self._paths = [path for path in self._paths if path not in ended]
        for path in ended:
            with suppress(OSError):  # the next start finds it
                await disk.write(path.unlink)

    def _write_queued(self, loop: asyncio.AbstractEventLoop) -> None:
        while writes := [self._queue.popleft() for _ in range(len(self._queue))]:
            pending, error = [each for write in writes for each in write.pending], None
            try:
                with disk.timing():
                    writes[-1].file.append(pending, self._check_room)
            except OSError as failure:
                error = f"cannot write to {self._folder}: {failure.strerror or failure}"
            loop.call_soon_threadsafe(self._report, writes, error)

    def _report(self, writes: list[_Write], error: str | None) -> None:
        self._unsynced -= sum(len(write.pending) for write in writes)
        self._moved_s = asyncio.get_running_loop().time()
        if self._file and self._file.length >= _FILE_BYTES:
            self._file = None
            self.has_ended_a_file.set()
        if error:
            self._failure = error, self._moved_s + _ALERT_S
        else:
            for write in writes:
                write.on_synced()
