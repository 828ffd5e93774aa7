"""The audit record: enough about each answer to compute it again, but never the question.

A file is `FORMAT` and then blocks. A block is a header (length, earliest and latest time) and a
zlib-compressed MessagePack list of entries. Each start of the hub opens a new file, so only a
file's last block can be torn.
"""

import asyncio
import hmac
import logging
import os
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

import msgspec

from concordance.durable import make_folder, sync_path
from concordance.hub.config import AuditConfig
from concordance.wire.api import AuditEntry

log = logging.getLogger(__name__)

FORMAT = b"concordance audit 2\n"
_READABLE = (b"concordance audit 1\n", FORMAT)  # format 2 only adds fields, for open epochs
_HEADER = struct.Struct("<IQQ")
_FLUSH_S = 0.1
_ENTRIES_PER_BLOCK = 1_000
_MAX_UNWRITTEN = 20_000


class Audit:
    def __init__(self, config: AuditConfig, secret: bytes) -> None:
        self._config = config
        self._key = hmac.digest(secret, b"audit", "sha256")
        self._unwritten: list[AuditEntry] = []
        self._writing = asyncio.Lock()
        self._path: Path | None = None
        self.problem: str | None = None
        self.dropped = 0
        make_folder(config.folder, 0o700)

    def hash_question(self, question: str) -> str:
        return hmac.digest(self._key, question.encode(), "sha256").hex()

    def add(self, entry: AuditEntry) -> None:
        if len(self._unwritten) >= _MAX_UNWRITTEN:
            self.dropped += 1
        else:
            self._unwritten.append(entry)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_FLUSH_S if self.problem is None else 1)
            await asyncio.shield(self.flush())

    async def flush(self) -> None:
        async with self._writing:
            while entries := self._unwritten[:_ENTRIES_PER_BLOCK]:
                times_ms = [entry.time_ms for entry in entries]
                encoded = msgspec.msgpack.encode(entries)
                try:
                    await asyncio.to_thread(self._append, encoded, min(times_ms), max(times_ms))
                except OSError as error:
                    if self.problem is None:
                        log.error("cannot write the audit record: %s", error)
                    self.problem, self._path = str(error), None
                    return
                self.problem = None
                del self._unwritten[: len(entries)]
                if len(entries) < _ENTRIES_PER_BLOCK:
                    return

    async def find(self, answer_id: str) -> AuditEntry | None:
        await self.flush()
        return await asyncio.to_thread(find_entry, self._config.folder, answer_id)

    def _append(self, encoded: bytes, earliest_ms: int, latest_ms: int) -> None:
        if self._path is None or self._path.stat().st_size >= self._config.file_bytes:
            self._path = self._rotate()
        block = zlib.compress(encoded, 1)
        with self._path.open("ab") as file:
            file.write(_HEADER.pack(len(block), earliest_ms, latest_ms) + block)
            file.flush()
            os.fsync(file.fileno())

    def _rotate(self) -> Path:
        files = _files(self._config.folder)
        number = int(files[-1].stem) + 1 if files else 1
        if files and files[-1].stat().st_size <= len(FORMAT):
            number = int(files.pop().stem)  # a full disk must not push out old files for empty ones
        path = self._config.folder / f"{number:08}.audit"
        path.write_bytes(FORMAT)
        sync_path(path.parent)
        if self._config.files is not None:
            for old in [*files, path][: -self._config.files]:
                old.unlink()
        return path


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
    with path.open("rb") as file:
        if file.read(len(FORMAT)) not in _READABLE:
            return
        while len(header := file.read(_HEADER.size)) == _HEADER.size:
            length, earliest_ms, latest_ms = _HEADER.unpack(header)
            if earliest_ms <= time_ms <= latest_ms:
                yield file.read(length)
            else:
                file.seek(length, os.SEEK_CUR)
