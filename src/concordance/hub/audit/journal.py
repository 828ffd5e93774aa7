"""Syncs answers' records to this hub's journal, and deletes its files once they are not needed.

An answer waits only for a write into room that was made ahead, and for its sync. Making room takes
another thread, meanwhile. journal_file.py has the format.

A reader stops at a torn frame. So a write that fails takes with it all that follow in its file,
which then goes on from the end of what was synced.
"""

import asyncio
import os
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property, partial
from pathlib import Path

from concordance.epoch.store import leave_room_for_epochs
from concordance.hub import disk
from concordance.hub.audit import appender
from concordance.hub.audit.frames import Lot
from concordance.hub.audit.journal_file import JournalFile
from concordance.hub.audit.store import SHARE_OF_ROOM

MAX_WAITING = 20_000  # summaries, in any one queue
_FILE_BYTES = 16 << 20
_SLOW_S = 1.0  # with nothing synced, before that is a problem
_ALERT_S = 2.0  # after a write has failed


@dataclass(slots=True, eq=False)
class _Write:
    file: JournalFile
    offset: int
    data: bytes
    count: int  # of summaries
    on_synced: Callable[[], None]
    is_lost: bool = False  # since an earlier one failed
    waiters: list[asyncio.Future[None]] = field(default_factory=list)


class Journal:
    """`today` gives the replicas' date."""

    def __init__(self, folder: Path, data_dir: Path, today: Callable[[], int]) -> None:
        self._folder, self._today = folder, today
        self._check_room = partial(leave_room_for_epochs, folder, data_dir, SHARE_OF_ROOM)
        self._file: JournalFile | None = None
        self._paths: list[Path] = []  # of the files to delete in time
        self._ordered, self._queued = deque[_Write](), deque[_Write]()  # of the thread, and not yet
        self._growing: asyncio.Task[None] | None = None
        self._unsynced = 0  # summaries
        self._moved_s = 0.0  # when the last write ended, or the queue was last empty
        self.has_ended_a_file = asyncio.Event()  # since the last `end_files`
        self._failure = "", 0.0  # and until when it is reported

    @cached_property
    def _loop(self) -> asyncio.AbstractEventLoop:
        return asyncio.get_running_loop()

    @cached_property
    def _thread(self) -> appender.Appender:
        return appender.Appender()

    @property
    def problem(self) -> str | None:
        """Why summaries don't reach the journal, for as long as they don't."""
        now_s = self._loop.time()
        if self._unsynced and now_s > self._moved_s + _SLOW_S:
            return "the disk is too slow"
        cause, until_s = self._failure
        return cause if now_s < until_s else None

    @property
    def is_idle(self) -> bool:
        """Whether every write has been reported."""
        return not self._unsynced

    def add(self, lots: list[Lot], count: int, on_synced: Callable[[], None]) -> None:
        """Queues `count` summaries. If the disk fails, or is stuck, `on_synced` is never called."""
        if self._unsynced >= MAX_WAITING:
            return
        file, today = self._file, self._today()
        if file is None or file.day < today:
            file = self._file = JournalFile(self._folder, today)
            self._paths.append(file.path)
        if not self._unsynced:
            self._moved_s = self._loop.time()
        self._unsynced += count
        self._queued.append(_Write(file, *file.place(lots), count, on_synced))
        self._order()
        if not self._growing and file.is_short_of_room:
            self._grow(file)

    def adopt(self, path: Path) -> None:
        """Takes an earlier run's file, whose summaries now wait for the store like any others."""
        self._paths.append(path)

    async def end_files(self) -> list[Path]:
        """The files so far, once every write to them has been reported."""
        ended, self._file = list(self._paths), None
        self.has_ended_a_file.clear()
        if writes := self._queued or self._ordered:
            writes[-1].waiters.append(reported := self._loop.create_future())
            await reported
        return ended

    async def delete(self, ended: list[Path]) -> None:
        """Call once everything in these files is safe elsewhere."""
        self._paths = [path for path in self._paths if path not in ended]
        for path in ended:
            with suppress(OSError):  # the next start finds it
                await disk.write(path.unlink)

    def _order(self) -> None:
        while self._queued and not self._thread.is_full:
            write = self._queued[0]
            if write.is_lost:
                if self._ordered:  # reports stay in order
                    return
                self._end(self._queued.popleft())
            elif write.offset + len(write.data) <= write.file.size:
                self._ordered.append(self._queued.popleft())
                on_done = partial(self._take_report, write)
                self._thread.append(write.file.descriptor, write.data, write.offset, on_done)
            else:
                if not self._growing:
                    self._grow(write.file)
                return

    def _grow(self, file: JournalFile) -> None:
        async def grow() -> None:
            start, stop, with_zeros = file.next_room()
            try:
                await disk.write(file.make_room, start, stop, with_zeros, self._check_room)
            except OSError as error:
                if self._ordered:  # whose report has it tried again
                    return
                if self._queued and self._queued[0].file is file:
                    self._fail(file, error.strerror or str(error))
            else:
                if file.size == start:  # or it has gone back meanwhile
                    file.size = stop
            finally:
                self._growing = None
            self._order()

        self._growing = self._loop.create_task(grow())

    def _take_report(self, write: _Write, error: int) -> None:
        file = write.file
        if error and not write.is_lost:
            self._fail(file, os.strerror(error))
        assert self._ordered[0] is write
        self._end(self._ordered.popleft())
        if self._queued:
            self._order()
        if not write.is_lost:
            file.synced = write.offset + len(write.data)
            if file is self._file and file.synced >= _FILE_BYTES:
                self._file = None
                self.has_ended_a_file.set()
            write.on_synced()

    def _fail(self, file: JournalFile, cause: str) -> None:
        self._failure = f"cannot write to {self._folder}: {cause}", self._loop.time() + _ALERT_S
        file.go_back()
        for write in (*self._ordered, *self._queued):
            write.is_lost |= write.file is file

    def _end(self, write: _Write) -> None:
        self._unsynced -= write.count
        self._moved_s = self._loop.time()
        for waiter in write.waiters:
            if not waiter.done():
                waiter.set_result(None)
