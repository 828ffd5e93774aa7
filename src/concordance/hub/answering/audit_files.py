"""The audit record's files: their format, how many are kept, and the room that they leave.

A file is `FORMAT` and then blocks. A block is a header (length, earliest and latest time) and a
zlib-compressed MessagePack list of entries. Each start of the hub opens a new file, so only a
file's last block can be torn.

The file `spans` says which times each finished file holds, so that a search opens only those that
matter. It is a cache: a file that it lacks, or that has changed since, is read and noted again.
"""

import errno
import logging
import os
import shutil
import struct
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec

from concordance.durable import make_folder, sync_path, write_durably
from concordance.hub.config import AuditConfig
from concordance.wire.api import AuditEntry

log = logging.getLogger(__name__)

FORMAT = b"concordance audit 2\n"
_READABLE = (b"concordance audit 1\n", FORMAT)  # format 2 only adds fields, for open epochs
_HEADER = struct.Struct("<IQQ")
_ROOM_FOR_EPOCHS_BYTES = 1 << 30  # or half of a smaller disk
_SPANS = "spans"


class _Span(NamedTuple):
    """The times in a file, as it was at one size and date."""

    stamp: tuple[int, int]
    earliest_ms: int
    latest_ms: int

    def holds(self, time_ms: int) -> bool:
        return self.earliest_ms <= time_ms <= self.latest_ms


class AuditWriter:
    """Appends blocks, starts new files and deletes old ones. Its calls block, one at a time."""

    def __init__(self, config: AuditConfig, data_dir: Path) -> None:
        self._config = config
        self._path: Path | None = None
        make_folder(config.folder, 0o700)
        self._shares_disk = config.folder.stat().st_dev == data_dir.stat().st_dev

    def append(self, encoded: bytes, earliest_ms: int, latest_ms: int, stopping: bool) -> None:
        """Writes the whole block durably, or raises OSError and takes back what it wrote."""
        compressed = zlib.compress(encoded, 1)
        block = _HEADER.pack(len(compressed), earliest_ms, latest_ms) + compressed
        path = self._path
        if not (path and path.exists() and path.stat().st_size < self._config.file_bytes):
            path = self._path = self._start_file()
        self._leave_room(len(block), stopping)
        length = path.stat().st_size
        try:
            with path.open("ab") as file:
                file.write(block)
                file.flush()
                os.fsync(file.fileno())
        except OSError:
            self._path = None  # if the next line fails too, this file ends in a torn block
            os.truncate(path, length)
            self._path = path
            raise

    def _leave_room(self, block_bytes: int, stopping: bool) -> None:
        """A hub that is stopping may use half of the room, since its entries can't wait."""
        if self._shares_disk:
            disk = shutil.disk_usage(self._config.folder)
            room_bytes = min(_ROOM_FOR_EPOCHS_BYTES, disk.total // 2)
            if disk.free - block_bytes < (room_bytes // 2 if stopping else room_bytes):
                reason = f"the disk's last {room_bytes / 2**20:,.0f} MiB are kept for epochs"
                raise OSError(errno.ENOSPC, reason)

    def _start_file(self) -> Path:
        files = _files(self._config.folder)
        number = int(files[-1].stem) + 1 if files else 1
        if files and files[-1].stat().st_size <= len(FORMAT):
            number = int(files.pop().stem)  # a full disk must not push out old files for empty ones
        for old in self._past_retention(files):
            old.unlink()
            log.info("deleted %s, which is past the audit record's retention", old)
        path = self._config.folder / f"{number:08}.audit"
        path.write_bytes(FORMAT)
        sync_path(path.parent)
        if files:
            with suppress(OSError):
                _note_spans(path.parent, {files[-1].name: _span_of(files[-1])})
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
    try:
        time_ms = int(answer_id.split("-")[-2], 16)
    except (IndexError, ValueError):
        return None
    files, spans, unnoted = _files(folder), _read_spans(folder), []
    for path in reversed(files):
        if (span := spans.get(path.name)) is None or span.stamp != _stamp(path):
            unnoted.append(path)
        elif span.holds(time_ms) and (found := _find_in(path, answer_id, time_ms)):
            return found
    # The likeliest file is the last to start before the answer, but clocks can jump.
    unnoted.sort(key=lambda path: (time_ms - _first_ms(path)) % (1 << 64))
    noted: dict[str, _Span] = {}
    found = None
    for path in unnoted:
        span = _span_of(path)
        if path != files[-1]:  # which is still growing
            noted[path.name] = span
        if span.holds(time_ms) and (found := _find_in(path, answer_id, time_ms)):
            break
    if noted:
        with suppress(OSError):
            _note_spans(folder, noted)
    return found


def _files(folder: Path) -> list[Path]:
    return sorted(folder.glob("[0-9]" * 8 + ".audit"), key=lambda path: path.name)


def _find_in(path: Path, answer_id: str, time_ms: int) -> AuditEntry | None:
    for file, length, earliest_ms, latest_ms in _blocks(path):
        if not earliest_ms <= time_ms <= latest_ms:
            continue
        try:
            block = zlib.decompress(file.read(length))
        except zlib.error:
            log.warning("%s has a torn or damaged block", path)
            continue
        for entry in msgspec.msgpack.decode(block, type=list[AuditEntry]):
            if entry.answer_id == answer_id:
                return entry
    return None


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


def _stamp(path: Path) -> tuple[int, int]:
    try:
        status = path.stat()
    except FileNotFoundError:
        return 0, 0
    return status.st_size, status.st_mtime_ns


def _span_of(path: Path) -> _Span:
    stamp, times_ms = _stamp(path), [at_ms for block in _blocks(path) for at_ms in block[2:]]
    return _Span(stamp, min(times_ms, default=1), max(times_ms, default=0))


def _read_spans(folder: Path) -> dict[str, _Span]:
    try:
        content = zlib.decompress((folder / _SPANS).read_bytes())  # which checks it
        return msgspec.msgpack.decode(content, type=dict[str, _Span])
    except (OSError, zlib.error, msgspec.DecodeError):
        return {}


def _note_spans(folder: Path, spans: dict[str, _Span]) -> None:
    """A failure, or a race with another thread, loses only the time to read those files again."""
    known = _read_spans(folder) | spans
    kept = {path.name: known[path.name] for path in _files(folder) if path.name in known}
    write_durably(folder / _SPANS, zlib.compress(msgspec.msgpack.encode(kept), 1), private=True)
