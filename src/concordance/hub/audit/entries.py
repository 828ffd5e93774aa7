"""The files of audit entries, which hold the nodes' replies: their format, and how many are kept.

An entry reaches two hubs' journals with its summary. Each of those hubs moves it here once the
journal's file has ended, long after the answer has left. Entries never wait in the room that is
kept for epochs. When only that is left, some wait in memory, and the rest are dropped.

A hub that has any limit on its entries also deletes the oldest files to keep some of the disk free,
whoever is filling it. So new replies, summaries and orders have room for as long as any can have.

A file is `FORMAT` and then blocks. A block is a header (length, earliest and latest time) and a
zlib-compressed MessagePack list of entries. Each start of the hub opens a new file, so only a
file's last block can be torn.

A file's number is the Unix time in microseconds, or else above every other's. So no name is used
twice, even if the earlier files were moved away or lost with the disk. Older hubs counted from 1.
"""

import asyncio
import logging
import os
import secrets
import shutil
import struct
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from itertools import islice
from pathlib import Path
from typing import BinaryIO

import msgspec
from isal import isal_zlib

from concordance.durable import make_folder, sync_path
from concordance.epoch.store import leave_room_for_epochs
from concordance.hub import disk
from concordance.hub.audit import journal_file
from concordance.hub.audit.blocks import DAY_S
from concordance.hub.audit.journal_times import glimpses_between
from concordance.hub.config import AuditConfig
from concordance.wire.api import AuditEntry, time_of_answer

log = logging.getLogger(__name__)

FORMAT = b"concordance audit 2\n"
_READABLE = (b"concordance audit 1\n", FORMAT)  # format 2 only adds fields, for open epochs
_HEADER = struct.Struct("<IQQ")
_BLOCK_BYTES = 128 << 10  # and one entry more, before compression
_REST_S = 0.01  # after each, unless more than the last two files wait
_MAX_HELD = 20_000  # entries in memory
_SHARE_AT_STOP = 0.5  # of the room for epochs, which is left when those can wait no longer
_FREE_BYTES, _FREE_SHARE = (
    4 << 30,
    0.6,
)  # of the disk, whichever is less, that old files make way for
_NEWEST_FILES = 4  # whose worth of bytes never does

_Encoded = tuple[int, bytes]  # an entry, after its time

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(AuditEntry).decode


class Entries:
    """Takes entries from the journal, starts new files and deletes old ones."""

    def __init__(
        self,
        config: AuditConfig,
        data_dir: Path,
        first_day: Callable[[int], int] = lambda _: 0,
        counted_day: Callable[[], int] = lambda: 0,
    ) -> None:
        """The last two are as in retention.py."""
        make_folder(config.folder, 0o700)
        self._config = config
        self._data_dir = data_dir
        self._path: Path | None = None
        self._length = 0  # of that file
        self._first_day, self._counted_day = first_day, counted_day
        self._expired_before = 0  # the day
        self._taken: set[Path] = set()  # files of the journal
        self._taking = asyncio.Lock()
        self._held: list[_Encoded] = []  # until there is room
        self._cause = ""  # of the last failure
        self._are_in_journal = False  # whether some wait there, after a failure

    @property
    def problem(self) -> str | None:
        """Why entries are not stored, for as long as they aren't."""
        if count := len(self._held):
            waiting = f"the replies of {count:,} answers wait in memory, of at most {_MAX_HELD:,}"
            return f"{self._cause}; {waiting}"
        return f"{self._cause}; new replies wait in the journal" if self._are_in_journal else None

    async def take_from(self, ended: list[Path]) -> list[Path]:
        """Stores the entries of these files of the journal, and returns those that may now go.

        If the disk refuses them, they wait in the journal, unless epochs need that room.
        """
        async with self._taking:
            await self._make_room()
            await self._store_held(1, _REST_S)
            self._taken.intersection_update(ended)
            for path in ended:
                if path not in self._taken:
                    if not await self._try_to_take(path, _REST_S if len(ended) <= 2 else 0):
                        self._are_in_journal = True
                        break
                    self._taken.add(path)
            else:
                self._are_in_journal = False
            return [path for path in ended if path in self._taken]

    async def close(self) -> None:
        """Stores the entries that wait in memory, if it can."""
        async with self._taking:
            await self._store_held(_SHARE_AT_STOP, 0)
            if self._held:
                log.error("the replies of %d answers are dropped: %s", len(self._held), self._cause)

    async def find(self, answer_id: str) -> AuditEntry | None:
        """The answer's entry, or None."""
        held, time_ms = self._held, time_of_answer(answer_id)  # which may be stored meanwhile
        stored = await asyncio.to_thread(find_entry, self._config.folder, answer_id)
        same_time = (_decode(entry) for at_ms, entry in held + self._held if at_ms == time_ms)
        return stored or next((each for each in same_time if each.answer_id == answer_id), None)

    def room_bytes(self) -> int:
        """What is free, and what old files would give up. It blocks, and may raise OSError."""
        spare_bytes = sum(size_bytes for _, size_bytes in self._spare())
        return shutil.disk_usage(self._config.folder).free + spare_bytes

    async def _make_room(self) -> None:
        days = self._config.keep_replies_days
        try:
            if days and (first_day := self._first_day(days)) > self._expired_before:
                await asyncio.to_thread(self._expire, first_day)
            if self._has_limit:
                await asyncio.to_thread(self._give_way)
        except OSError as error:
            log.error("cannot delete old replies in %s: %s", self._config.folder, error)

    def _expire(self, first_day: int) -> None:
        """It also ends the present file, so that a quiet hub's can grow old."""
        self._path, first_ms = None, first_day * DAY_S * 1000
        for path in (each for each in files_in(self._config.folder) if _first_ms(each) < first_ms):
            if _span_of(path, (status := path.stat()).st_size, status.st_mtime_ns).stop <= first_ms:
                path.unlink()
                log.info("deleted %s, whose replies are past their retention", path)
        self._expired_before = first_day

    def _give_way(self) -> None:
        usage = shutil.disk_usage(self._config.folder)
        lacking_bytes = min(_FREE_BYTES, _FREE_SHARE * usage.total) - usage.free
        for path, size_bytes in self._spare() if lacking_bytes > 0 else ():
            path.unlink()
            log.warning("deleted %s before its time, since the disk is nearly full", path)
            if (lacking_bytes := lacking_bytes - size_bytes) <= 0:
                return

    @property
    def _has_limit(self) -> bool:
        return any((self._config.keep_replies_days, self._config.keep_bytes, self._config.files))

    def _spare(self) -> list[tuple[Path, int]]:
        """The files that may make way, oldest first, with their sizes."""
        files = files_in(self._config.folder) if self._has_limit else []
        spare, kept_bytes = [(path, path.stat().st_size) for path in files], 0
        while spare and kept_bytes < _NEWEST_FILES * self._config.file_bytes:
            kept_bytes += spare.pop()[1]
        return spare

    async def _try_to_take(self, journal: Path, rest_s: float) -> bool:
        """False if its entries are to wait there."""
        if await self._store(_encoded_in(journal), 1, rest_s):
            return True
        if await asyncio.to_thread(self._has_room, 1):
            return False
        with suppress(OSError):  # which `_store` has reported
            some = islice(_encoded_in(journal), _MAX_HELD - len(self._held))
            self._held += await asyncio.to_thread(lambda: list(some))
        return True

    async def _store_held(self, share: float, rest_s: float) -> None:
        may_fit = bool(self._held) and await asyncio.to_thread(self._has_room, share)
        if may_fit and await self._store(self._held, share, rest_s):
            self._held = []

    async def _store(self, entries: Iterable[_Encoded], share: float, rest_s: float) -> bool:
        counted_ms = self._counted_day() * DAY_S * 1000
        try:
            if blocks := await asyncio.to_thread(_blocks_of, entries, rest_s, counted_ms):
                await disk.write(self._append, blocks, share)
        except OSError as error:
            cause = error.strerror or str(error)
            if not self.problem or cause != self._cause:
                log.error("cannot write replies in %s: %s", self._config.folder, cause)
            self._cause = cause
            return False
        return True

    def _has_room(self, share: float) -> bool:
        try:
            leave_room_for_epochs(self._config.folder, self._data_dir, share, 0)
        except OSError:
            return False
        return True

    def _append(self, blocks: list[bytes], share: float) -> None:
        """Syncs them all, or raises OSError and takes back what it wrote."""
        path, size_bytes = self._path, sum(map(len, blocks))
        is_as_left = path and path.exists() and path.stat().st_size == self._length
        if not (path and is_as_left and self._length < self._config.file_bytes):
            path = self._path = self._start_file()
            self._length = len(FORMAT)
        leave_room_for_epochs(path.parent, self._data_dir, share, size_bytes)
        try:
            with path.open("r+b") as file:  # which never makes again one that has just been moved
                file.seek(self._length)
                file.writelines(blocks)
                file.flush()
                os.fsync(file.fileno())
            if self._length == len(FORMAT):
                sync_path(path.parent)
        except OSError:
            os.truncate(path, self._length)  # if this fails too, the file ends in a torn block
            raise
        self._length += size_bytes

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


def _encoded_in(journal: Path) -> Iterator[_Encoded]:
    glimpses = (each for lot in journal_file.lots_in(journal) for each in lot.glimpses())
    return ((each.time_ms, each.entry) for each in glimpses if each.entry)


def _blocks_of(entries: Iterable[_Encoded], rest_s: float, counted_ms: int) -> list[bytes]:
    """A whole file at once would keep the event loop from the GIL for a tenth of a second."""
    blocks: list[bytes] = []
    group: list[_Encoded] = []
    size_bytes = 0
    for time_ms, entry in entries:
        group.append((time_ms, entry))
        if (size_bytes := size_bytes + len(entry)) >= _BLOCK_BYTES:
            blocks.append(_block_of(group, counted_ms))
            group, size_bytes = [], 0
            time.sleep(rest_s)
    return [*blocks, _block_of(group, counted_ms)] if group else blocks


def _block_of(group: list[_Encoded], counted_ms: int) -> bytes:
    """Retention goes by the header's latest time, so that is never before `counted_ms`."""
    compressed = isal_zlib.compress(_encode([msgspec.Raw(entry) for _, entry in group]), 1)
    times_ms = [time_ms for time_ms, _ in group]
    return _HEADER.pack(len(compressed), min(times_ms), max(*times_ms, counted_ms)) + compressed


def find_entry(folder: Path, answer_id: str) -> AuditEntry | None:
    """An answer's id holds its time, so only the blocks around that time are opened."""
    time_ms = time_of_answer(answer_id)
    found = entries_between(folder, range(time_ms, time_ms + 1))
    return next((each for each in found if each.answer_id == answer_id), None)


def entries_between(folder: Path, times_ms: range) -> Iterator[AuditEntry]:
    """In no order, and perhaps twice. The journal is read first, since entries leave it."""
    for path in journal_file.journal_files(folder):
        yield from (_decode(each.entry) for each in glimpses_between(path, times_ms) if each.entry)
    # The likeliest file is the last to start before then, but clocks can jump.
    for path in sorted(files_in(folder), key=lambda e: (times_ms[0] - _first_ms(e)) % (1 << 64)):
        with suppress(FileNotFoundError):  # it has just been deleted
            span = _span_of(path, (status := path.stat()).st_size, status.st_mtime_ns)
            if span.start < times_ms.stop and times_ms.start < span.stop:
                yield from (e for e in entries_in(path, times_ms) if e.time_ms in times_ms)


def files_in(folder: Path) -> list[Path]:
    """The files of entries, oldest first."""
    numbered = (path for path in folder.glob("*.audit") if path.stem.isdecimal())
    return sorted(numbered, key=lambda path: int(path.stem))


def entries_in(path: Path, times_ms: range = range(1 << 64)) -> Iterator[AuditEntry]:
    """A file's entries, or only those of the blocks that span any of these times."""
    for file, length, earliest_ms, latest_ms in _blocks(path):
        if earliest_ms < times_ms.stop and times_ms.start <= latest_ms:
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
