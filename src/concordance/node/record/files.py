"""The record on disk: numbered files, of which the oldest are deleted to keep within a bound.

A file is a line that names the format, and then frames. A frame has its length, its CRC-32 and the
entry's time, so that a reader can skip it. That is infinite for names, and for an entry with two
times. Each file holds all the names that it uses. One that will hold no question's text
begins with an empty frame, whose time is minus infinity, so that an erasure need not read on.
"""

import math
import os
import struct
import threading
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import IO

import msgspec

from concordance.durable import DRAFT_SUFFIX, make_folder, replacing, sync_path
from concordance.errors import ConcordanceError
from concordance.node.record.entries import Entry, Names

_FOLDER, _SUFFIX = "record", ".record"
_TITLE, _FORMAT = b"concordance node record ", b"1\n"
_HEADER = struct.Struct("<IId")
_FILES = 16  # that fill the bound
_BLOCK_BYTES = 4_096  # the least that a file takes

Dated = tuple[float, bytes]  # an entry's own time, and its encoding

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[Entry]).decode


def files_in(data_dir: Path) -> list[Path]:
    """Oldest first."""
    return sorted((data_dir / _FOLDER).glob("[0-9]" * 8 + _SUFFIX))


class RecordFiles:
    """Appends to the newest file. One thread appends, and others may sync or revise."""

    def __init__(self, data_dir: Path, max_bytes: int, *, keeps_text: bool = True) -> None:
        self._opening = _TITLE + _FORMAT if keeps_text else _opening_without_text()
        self._data_dir, self._max_bytes = data_dir, max_bytes
        self._path: Path | None = None
        self._size = 0  # of its whole frames
        self._names: set[int] = set()  # that it holds
        self._unsynced: set[Path] = set()
        self._closed: set[Path] = set()  # that take no more frames
        self._appending = threading.Lock()

    def append(self, entries: list[Dated], names: Iterable[Names]) -> None:
        """Writes all these entries, and the names that they use, or raises `OSError`."""
        with self._appending:
            self._append(entries, names)

    def _append(self, entries: list[Dated], names: Iterable[Names]) -> None:
        path = self._current()
        parts = [] if self._size else [self._opening]
        if lacking := [each for each in names if each.number not in self._names]:
            parts += _frame(lacking, math.inf)
        for time_s, entry in entries:
            parts += _frame([msgspec.Raw(entry)], time_s)
        data = b"".join(parts if entries else [*parts, *_frame([], time.time())])
        try:
            with path.open("ab") as file:
                file.write(data)
        except OSError:
            with suppress(OSError):
                os.truncate(path, self._size)
            raise
        self._size += len(data)
        self._names.update(each.number for each in lacking)
        self._unsynced.add(path)

    def sync(self) -> None:
        """Flushes all that was appended to the disk."""
        for path in self._unsynced.copy():
            self._unsynced.discard(path)
            try:
                sync_path(path)
            except FileNotFoundError:
                continue
            except OSError:
                self._unsynced.add(path)
                self._closed.add(path)  # it may have a hole now, where reading would stop
                raise

    def revise(self, is_due: Callable[[float], bool], change: Callable[[Entry], Entry]) -> None:
        """Changes the entries of such times. Each file is replaced whole."""
        for draft in (self._data_dir / _FOLDER).glob(f"*{DRAFT_SUFFIX}"):
            draft.unlink()
        textless = _opening_without_text()
        for path in files_in(self._data_dir):
            with suppress(FileNotFoundError), path.open("rb") as file:
                if file.read(len(textless)) == textless or not any(_revised(file, is_due, change)):
                    continue
                with self._appending:
                    self._closed.add(path)
                data, copied = memoryview(path.read_bytes()), 0
                with replacing(path) as new:
                    for start, stop, frame in _revised(file, is_due, change):
                        new.writelines([data[copied:start], *frame])
                        copied = stop
                    new.write(data[copied:])

    def _current(self) -> Path:
        """A new file, if the last is full or closed, or someone has moved or changed it."""
        file_bytes = self._max_bytes // _FILES
        with suppress(FileNotFoundError):
            is_sound = self._path not in self._closed
            if self._path and is_sound and self._path.stat().st_size == self._size < file_bytes:
                return self._path
        make_folder(folder := self._data_dir / _FOLDER, 0o700)
        earlier, total_bytes = files_in(self._data_dir), file_bytes
        for path in reversed(earlier):
            total_bytes += max(path.stat().st_size, _BLOCK_BYTES)
            if total_bytes > self._max_bytes:
                path.unlink()
        last = max((int(path.stem) for path in (*earlier[-1:], self._path) if path), default=0)
        path = folder / f"{last + 1:08d}{_SUFFIX}"
        path.touch(0o600)
        self._path, self._size, self._names = path, 0, set()
        self._unsynced.add(folder)
        return path


def _frame(entries: Sequence[object], latest_s: float) -> tuple[bytes, bytes]:
    payload = _encode(entries)
    return _HEADER.pack(len(payload), zlib.crc32(payload), latest_s), payload


def _opening_without_text() -> bytes:
    return b"".join([_TITLE, _FORMAT, *_frame([], -math.inf)])


def _revised(
    file: IO[bytes], is_due: Callable[[float], bool], change: Callable[[Entry], Entry]
) -> Iterator[tuple[int, int, tuple[bytes, bytes]]]:
    """Where each frame that changes starts and stops, and what takes its place."""
    for start, latest_s, entries in _frames(file, is_due, lambda _: None):
        if (changed := [*map(change, entries)]) != entries:
            yield start, file.tell(), _frame(changed, latest_s)


def entries_in(path: Path, since_s: float, torn: Callable[[int], None]) -> Iterator[Entry]:
    """Skips frames that are all older. `torn` gets the offset of each frame that can't be read."""
    with path.open("rb") as file:
        for _, _, entries in _frames(file, lambda latest_s: not latest_s < since_s, torn):
            yield from entries


def _frames(
    file: IO[bytes], is_wanted: Callable[[float], bool], torn: Callable[[int], None]
) -> Iterator[tuple[int, float, list[Entry]]]:
    """The offset, time and entries of each whose time is wanted."""
    file.seek(0)
    size, line = os.fstat(file.fileno()).st_size, file.readline(len(_TITLE) + 8)
    if line.startswith(_TITLE) and line.endswith(b"\n") and line != _TITLE + _FORMAT:
        raise ConcordanceError(f"{file.name} is in the format of a later release")
    if size <= len(_TITLE + _FORMAT):  # a node ran, and could write nothing
        torn(0)
    file.seek(len(_TITLE + _FORMAT))
    while (offset := file.tell()) < size:
        header = file.read(_HEADER.size).ljust(_HEADER.size, b"\0")
        length, checksum, latest_s = _HEADER.unpack(header)
        if not 0 < length <= size - file.tell():
            torn(offset)
            return
        if not is_wanted(latest_s):
            file.seek(length, os.SEEK_CUR)
        elif zlib.crc32(payload := file.read(length)) == checksum:
            yield offset, latest_s, _decode(payload)
        else:
            torn(offset)
