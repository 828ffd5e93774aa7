"""The files of this hub's own audit entries: their format, and how many are kept.

A file is `FORMAT` and then blocks. A block is a header (length, earliest and latest time) and a
zlib-compressed MessagePack list of entries. Each start of the hub opens a new file, so only a
file's last block can be torn.

An entry is written before its answer leaves, so that it outlasts the hub's process. It is synced a
moment later. No answer waits for a disk that fails or is stuck, since its summary is safe.

A file's number is the Unix time in microseconds, or else above every other's. So no name is used
twice, even if the earlier files were moved away or lost with the disk. Older hubs counted from 1.
"""

import asyncio
import logging
import os
import secrets
import struct
import time
import zlib
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import BinaryIO

import msgspec
from isal import isal_zlib

from concordance.durable import make_folder, sync_path
from concordance.epoch.store import leave_room_for_epochs
from concordance.hub import disk
from concordance.hub.audit.own_thread import OwnThread
from concordance.hub.config import AuditConfig
from concordance.hub.waiting import Changes
from concordance.wire.api import AuditEntry, time_of_answer

log = logging.getLogger(__name__)

FORMAT = b"concordance audit 2\n"
FLUSH_S = 0.1
MAX_WAITING = 20_000
_READABLE = (b"concordance audit 1\n", FORMAT)  # format 2 only adds fields, for open epochs
_HEADER = struct.Struct("<IQQ")
_RETRY_S = 1.0
_STUCK_S = 0.25
_ENTRIES_PER_BLOCK = 1_000

_encode = msgspec.msgpack.Encoder().encode


class _Waiting(msgspec.Struct, gc=False):
    """An entry is encoded at once, while its hundred parts are in the processor's cache."""

    answer_id: str
    time_ms: int
    encoded: msgspec.Raw
    place: tuple[Path, int] | None = None  # of its block, once that is written


class Entries:
    """Queues entries, appends them in blocks, starts new files and deletes old ones."""

    def __init__(self, config: AuditConfig, data_dir: Path) -> None:
        make_folder(config.folder, 0o700)
        self._config = config
        self._data_dir = data_dir
        self._path: Path | None = None
        self._length = 0  # of that file
        self._waiting: list[_Waiting] = []  # until they are synced
        self.added = 0  # entries in this run
        self._written = self._synced = 0
        self._is_stuck = False
        self._changes = Changes()
        self._thread = OwnThread("audit-entries")
        self._added = asyncio.Event()
        self._writing, self._syncing = asyncio.Lock(), asyncio.Lock()
        self._error: str | None = None
        self._failed_at = 0  # the error stands until so many are synced

    @property
    def problem(self) -> str | None:
        """Why entries wait, for as long as they do."""
        count = len(self._waiting)
        cause = self._error or ("the disk is too slow" if count >= MAX_WAITING else None)
        waiting = f"the replies of {count:,} answers wait in memory, of at most {MAX_WAITING:,}"
        return cause and f"{cause}; {waiting}"

    def add(self, entry: AuditEntry) -> None:
        """Queues an entry without waiting, or drops it if the queue is full."""
        if len(self._waiting) < MAX_WAITING:
            encoded = msgspec.Raw(_encode(entry))
            self._waiting.append(_Waiting(entry.answer_id, entry.time_ms, encoded))
            self.added += 1
            self._added.set()

    async def written(self, added: int) -> None:
        """Waits until so many are in a file, unless the disk fails or is stuck."""

        def is_over() -> bool:
            return self._written >= added or self._is_stuck or self._error is not None

        for _ in range(2):  # so that a pause of the hub is not taken for the disk's
            if is_over() or await self._changes.until(is_over, _STUCK_S / 2):
                return
        self._is_stuck = True

    async def find(self, answer_id: str) -> AuditEntry | None:
        """The answer's entry, from memory or from disk, or None."""
        for entry in self._waiting:
            if entry.answer_id == answer_id:
                return msgspec.msgpack.decode(entry.encoded, type=AuditEntry)
        return await asyncio.to_thread(find_entry, self._config.folder, answer_id)

    async def run(self) -> None:
        """Writes the waiting entries in blocks, and retries after a failure, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_syncing())
            while True:
                await (asyncio.sleep(_RETRY_S) if self._error else self._added.wait())
                self._added.clear()
                await (self.flush() if self._error else self._write(stopping=False))

    async def flush(self, stopping: bool = False) -> None:
        """Writes and syncs the entries that wait now, unless the disk refuses them."""
        await self._write(stopping)
        await self._sync()

    async def _keep_syncing(self) -> None:
        while True:
            await self._changes.until(lambda: self._written > self._synced)
            await asyncio.sleep(FLUSH_S)
            await self._sync()

    async def _write(self, stopping: bool) -> None:
        loop, added = asyncio.get_running_loop(), self.added
        async with self._writing:
            while self._written < added:
                first = self._written - self._synced
                entries = self._waiting[first : first + _ENTRIES_PER_BLOCK]
                try:
                    await loop.run_in_executor(self._thread, self._append, entries, stopping)
                except OSError as error:
                    self._fail(error, is_news=stopping)
                    return
                self._written, self._is_stuck = self._written + len(entries), False
                self._changes.notify()

    async def _sync(self) -> None:
        """After a failed sync a second would prove nothing, so the entries are written afresh."""
        async with self._syncing:
            written = self._written
            try:
                for path, length in self._unsynced().items():
                    with suppress(FileNotFoundError):  # it was moved away, or was past retention
                        await disk.write(sync_path, path)
                    if length == len(FORMAT):
                        await disk.write(sync_path, path.parent)
            except OSError as error:
                async with self._writing:
                    unsynced, self._written = self._unsynced(), self._synced
                    self._fail(error)
                    await disk.write(self._take_back, unsynced)
                self._added.set()
            else:
                del self._waiting[: written - self._synced]
                if written >= self._failed_at:
                    self._error = None
                self._synced = written

    def _unsynced(self) -> dict[Path, int]:
        """Each file that has unsynced blocks, and where they begin."""
        written = self._waiting[: self._written - self._synced]
        return dict(each.place for each in reversed(written) if each.place)

    def _take_back(self, unsynced: dict[Path, int]) -> None:
        for path, length in unsynced.items():
            with suppress(OSError):  # an entry that is there twice does no harm
                os.truncate(path, length)
                if path == self._path:
                    self._length = length

    def _fail(self, error: OSError, *, is_news: bool = False) -> None:
        if is_news or not self._error:
            log.error("cannot write replies in %s: %s", self._config.folder, error)
        self._error, self._failed_at = error.strerror or str(error), self.added
        self._changes.notify()

    @disk.watched()
    def _append(self, entries: list[_Waiting], stopping: bool) -> None:
        """Writes the whole block, or raises OSError and takes back what it wrote."""
        compressed = isal_zlib.compress(_encode([entry.encoded for entry in entries]), 1)
        times_ms = [entry.time_ms for entry in entries]
        block = _HEADER.pack(len(compressed), min(times_ms), max(times_ms)) + compressed
        path = self._path
        is_as_left = path and path.exists() and path.stat().st_size == self._length
        if not (path and is_as_left and self._length < self._config.file_bytes):
            path = self._path = self._start_file()
            self._length = len(FORMAT)
        # A hub that is stopping may use half of the room, since its entries can't wait.
        leave_room_for_epochs(path.parent, self._data_dir, 0.5 if stopping else 1, len(block))
        try:
            with path.open("r+b") as file:  # which never makes again one that has just been moved
                file.seek(self._length)
                file.write(block)
        except OSError:
            os.truncate(path, self._length)  # if this fails too, the file ends in a torn block
            raise
        for entry in entries:
            entry.place = path, self._length
        self._length += len(block)

    def _start_file(self) -> Path:
        files = files_in(self._config.folder)
        after_last = int(files[-1].stem) + 1 + secrets.randbelow(1_000_000) if files else 0
        if files and files[-1].stat().st_size <= len(FORMAT):
            files.pop().unlink()  # a full disk must not push out old files for empty ones
        for old in self._past_retention(files):
            old.unlink()
            log.info("deleted %s, whose replies are past their retention", old)
        path = self._config.folder / f"{max(time.time_ns() // 1000, after_last):016}.audit"
        with path.open("xb") as file:
            file.write(FORMAT)
        return path

    def _past_retention(self, files: list[Path]) -> list[Path]:
        """The oldest files, which must go before one more is started."""
        config, kept_bytes = self._config, 0
        for newer, path in enumerate(reversed(files)):
            if (config.files is not None and newer + 1 >= config.files) or (
                config.keep_bytes is not None and kept_bytes >= config.keep_bytes
            ):
                return files[: len(files) - newer]
            kept_bytes += path.stat().st_size
        return []


def find_entry(folder: Path, answer_id: str) -> AuditEntry | None:
    """An answer's id holds its time, so only the blocks around that time are opened."""
    time_ms = time_of_answer(answer_id)
    # The likeliest file is the last to start before the answer, but clocks can jump.
    for path in sorted(files_in(folder), key=lambda each: (time_ms - _first_ms(each)) % (1 << 64)):
        with suppress(FileNotFoundError):  # it has just been deleted
            if time_ms in _span_of(path, (status := path.stat()).st_size, status.st_mtime_ns):
                for entry in entries_in(path, time_ms):
                    if entry.answer_id == answer_id:
                        return entry
    return None


def files_in(folder: Path) -> list[Path]:
    """The files of entries, oldest first."""
    numbered = (path for path in folder.glob("*.audit") if path.stem.isdecimal())
    return sorted(numbered, key=lambda path: int(path.stem))


def entries_in(path: Path, around_ms: int | None = None) -> Iterator[AuditEntry]:
    """A file's entries, or only those of the blocks that span one time."""
    for file, length, earliest_ms, latest_ms in _blocks(path):
        if around_ms is None or earliest_ms <= around_ms <= latest_ms:
            try:
                block = zlib.decompress(file.read(length))
            except zlib.error:
                log.warning("%s has a torn or damaged block", path)
            else:
                yield from msgspec.msgpack.decode(block, type=list[AuditEntry])


def _blocks(path: Path) -> Iterator[tuple[BinaryIO, int, int, int]]:
    """Each block's header, with the file at the block's content."""
    with suppress(FileNotFoundError), path.open("rb", 0) as file:  # it may have just been deleted
        if file.read(offset := len(FORMAT)) not in _READABLE:
            return
        while len(header := file.read(_HEADER.size)) == _HEADER.size:
            length, earliest_ms, latest_ms = _HEADER.unpack(header)
            yield file, length, earliest_ms, latest_ms
            file.seek(offset := offset + _HEADER.size + length)


def _first_ms(path: Path) -> int:
    return next((earliest_ms for _, _, earliest_ms, _ in _blocks(path)), 0)


@lru_cache(maxsize=1 << 16)
def _span_of(path: Path, size: int, changed_ns: int) -> range:
    """The times in a file, as it is at this size and date."""
    times_ms = [at_ms for block in _blocks(path) for at_ms in block[2:]]
    return range(min(times_ms, default=0), max(times_ms, default=-1) + 1)
