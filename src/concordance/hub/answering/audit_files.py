"""The audit record's files: their format, how many are kept, and the room that they leave.

A file is `FORMAT` and then blocks. A block is a header (length, earliest and latest time) and a
zlib-compressed MessagePack list of entries. Each start of the hub opens a new file, so only a
file's last block can be torn.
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

import msgspec

from concordance.durable import make_folder, sync_path
from concordance.hub.config import AuditConfig
from concordance.wire.api import AuditEntry

log = logging.getLogger(__name__)

FORMAT = b"concordance audit 2\n"
_READABLE = (b"concordance audit 1\n", FORMAT)  # format 2 only adds fields, for open epochs
_HEADER = struct.Struct("<IQQ")
_ROOM_FOR_EPOCHS_BYTES = 1 << 30  # or half of a smaller disk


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
    for path in reversed(_files(folder)):
        for block in _blocks(path, time_ms):
            try:
                entries = msgspec.msgpack.decode(zlib.decompress(block), type=list[AuditEntry])
            except zlib.error:
                log.warning("%s has a torn or damaged block", path)
                continue
            if found := [entry for entry in entries if entry.answer_id == answer_id]:
                return found[0]
    return None


def _files(folder: Path) -> list[Path]:
    return sorted(folder.glob("[0-9]" * 8 + ".audit"))


def _blocks(path: Path, time_ms: int) -> Iterator[bytes]:
    with suppress(FileNotFoundError), path.open("rb") as file:  # it may have just been deleted
        if file.read(len(FORMAT)) not in _READABLE:
            return
        while len(header := file.read(_HEADER.size)) == _HEADER.size:
            length, earliest_ms, latest_ms = _HEADER.unpack(header)
            if earliest_ms <= time_ms <= latest_ms:
                yield file.read(length)
            else:
                file.seek(length, os.SEEK_CUR)
