"""The files of audit entries, which hold the nodes' replies: their format, and how many are kept.

An entry reaches two hubs' journals with its summary. Each of those hubs moves it here once the
journal's file has ended, long after the answer has left.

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
from concordance.hub.audit import journal_file
from concordance.hub.audit.blocks import StoredSummary
from concordance.hub.config import AuditConfig
from concordance.wire.api import AuditEntry, time_of_answer

log = logging.getLogger(__name__)

FORMAT = b"concordance audit 2\n"
_READABLE = (b"concordance audit 1\n", FORMAT)  # format 2 only adds fields, for open epochs
_HEADER = struct.Struct("<IQQ")
_BLOCK_BYTES = 128 << 10  # and one entry more, before compression
_REST_S = 0.01  # after each, unless more than the last two files wait
_SHARE_TO_WAIT = 0.5  # of the room for epochs. Summaries go on to half of that.

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(AuditEntry).decode


class Entries:
    """Takes entries from the journal, starts new files and deletes old ones."""

    def __init__(self, config: AuditConfig, data_dir: Path) -> None:
        make_folder(config.folder, 0o700)
        self.problem: str | None = None  # why entries are not stored, for as long as they aren't
        self._config = config
        self._data_dir = data_dir
        self._path: Path | None = None
        self._length = 0  # of that file
        self._taken: set[Path] = set()  # files of the journal
        self._taking = asyncio.Lock()

    async def take_from(self, ended: list[Path]) -> list[Path]:
        """Stores the entries of these files of the journal, and returns those that may now go.

        If the disk refuses them, they wait in the journal, unless summaries will need that room.
        """
        async with self._taking:
            self._taken.intersection_update(ended)
            self.problem = self.problem if ended else None
            for path in ended:
                if path not in self._taken:
                    if not await self._try_to_take(path, _REST_S if len(ended) <= 2 else 0):
                        break
                    self._taken.add(path)
            return [path for path in ended if path in self._taken]

    async def find(self, answer_id: str) -> AuditEntry | None:
        """The answer's entry, or None."""
        return await asyncio.to_thread(find_entry, self._config.folder, answer_id)

    async def _try_to_take(self, journal: Path, rest_s: float) -> bool:
        """False if its entries are to wait."""
        try:
            if blocks := await asyncio.to_thread(_blocks_of, journal, rest_s):
                await disk.write(self._append, blocks)
        except OSError as error:
            may_wait = await asyncio.to_thread(self._has_room, _SHARE_TO_WAIT)
            fate = "wait in the journal" if may_wait else "are dropped"
            if self.problem != (problem := f"{error.strerror or error}; new replies {fate}"):
                log.error("cannot write to %s: %s", self._config.folder, problem)
            self.problem = problem
            return not may_wait
        self.problem = None
        return True

    def _has_room(self, share: float) -> bool:
        try:
            leave_room_for_epochs(self._config.folder, self._data_dir, share, 0)
        except OSError:
            return False
        return True

    def _append(self, blocks: list[bytes]) -> None:
        """Syncs them all, or raises OSError and takes back what it wrote."""
        path, size_bytes = self._path, sum(map(len, blocks))
        is_as_left = path and path.exists() and path.stat().st_size == self._length
        if not (path and is_as_left and self._length < self._config.file_bytes):
            path = self._path = self._start_file()
            self._length = len(FORMAT)
        leave_room_for_epochs(path.parent, self._data_dir, 1, size_bytes)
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


def _blocks_of(journal: Path, rest_s: float) -> list[bytes]:
    """A whole file at once would keep the event loop from the GIL for a tenth of a second."""
    blocks: list[bytes] = []
    group: list[StoredSummary] = []
    size_bytes = 0
    for each in (each for _, each in journal_file.read(journal) if each.entry):
        group.append(each)
        if (size_bytes := size_bytes + len(each.entry)) >= _BLOCK_BYTES:
            blocks.append(_block_of(group))
            group, size_bytes = [], 0
            time.sleep(rest_s)
    return [*blocks, _block_of(group)] if group else blocks


def _block_of(group: list[StoredSummary]) -> bytes:
    compressed = isal_zlib.compress(_encode([msgspec.Raw(each.entry) for each in group]), 1)
    times_ms = [each.time_ms for each in group]
    return _HEADER.pack(len(compressed), min(times_ms), max(times_ms)) + compressed


def find_entry(folder: Path, answer_id: str) -> AuditEntry | None:
    """An answer's id holds its time, so only the blocks around that time are opened."""
    time_ms = time_of_answer(answer_id)
    found = entries_between(folder, range(time_ms, time_ms + 1))
    return next((each for each in found if each.answer_id == answer_id), None)


def entries_between(folder: Path, times_ms: range) -> Iterator[AuditEntry]:
    """In no order, and perhaps twice. The journal is read first, since entries leave it."""
    for path in journal_file.journal_files(folder):
        for _, each in journal_file.read(path):
            if each.entry and each.time_ms in times_ms:
                yield _decode(each.entry)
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
