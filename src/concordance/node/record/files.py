"""The record on disk: numbered files, of which the oldest are deleted to keep within a bound.

A file is a line that names the format, and then frames. A frame has its length, its CRC-32 and the
entry's time, so that a reader can skip it. That is infinite for names, and for an entry with two
times. Each file holds all the names that it uses. One that will hold no question's text
begins with an empty frame, whose time is minus infinity, so that an erasure need not read on.

Format 1 has no refilled lines, and its texts may be *undated*: see erasing.py.
"""

import math
import os
import struct
import threading
import time
import weakref
import zlib
from array import array
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import IO, NamedTuple

import msgspec

from concordance.durable import DRAFT_SUFFIX, make_folder, replacing, sync_path
from concordance.errors import ConcordanceError
from concordance.node.record.entries import Entry, Names

FOLDER, _SUFFIX = "record", ".record"
_TITLE, _FORMAT = b"concordance node record ", b"2\n"
_FORMAT_1 = _TITLE + b"1\n"
_HEADER = struct.Struct("<IId")
_LIST_OF_ONE = b"\x91"  # in MessagePack
_FILES = 16  # that fill the bound
_BLOCK_BYTES = 4_096  # the least that a file takes

Dated = tuple[float, bytes]  # an entry's own time, and its encoding
Change = Callable[[Entry], Entry]

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[Entry]).decode


def files_in(data_dir: Path) -> list[Path]:
    """Oldest first."""
    return sorted((data_dir / FOLDER).glob("[0-9]" * 8 + _SUFFIX))


class _OpenFile:
    """The file that takes new frames. A node writes with cold caches, so that calls no `Path`."""

    def __init__(self, path: Path) -> None:
        self.name = str(path)
        self.descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        weakref.finalize(self, os.close, self.descriptor)
        self.size = memoryview(array("q", [0]))  # of its whole frames, where native code can add
        self.names: set[int] = set()  # that it holds


class Appending(NamedTuple):
    """Lets native code add frames to the newest file, while that is as `append` would want it."""

    owner: object  # of the descriptor
    descriptor: int
    path: bytes
    name: str  # for `unsynced`
    size: memoryview
    full_size: int
    acquire: Callable[[bool], bool]
    release: Callable[[], None]
    unsynced: set[str]
    checksum: Callable[[bytes], int]


class RecordFiles:
    """Appends to the newest file. Any thread may call it."""

    def __init__(self, data_dir: Path, max_bytes: int, *, keeps_text: bool = True) -> None:
        self._opening = _TITLE + _FORMAT + (b"" if keeps_text else _without_text())
        self._data_dir, self._max_bytes = data_dir, max_bytes
        self._file: _OpenFile | None = None
        self._number = 0  # of the last that was opened
        self._unsynced: set[str] = set()
        self._appending = threading.Lock()
        # An earlier run's, which may hold texts. This run's may be in use, and delete themselves.
        self._drafts = list((data_dir / FOLDER).glob(f"*{DRAFT_SUFFIX}"))

    def append(self, entries: Sequence[Dated], names: Iterable[Names]) -> None:
        """Writes all these entries, and the names that they use, or raises `OSError`."""
        with self._appending:
            file = self._current()
            data, lacking = bytearray(b"" if file.size[0] else self._opening), set()
            for each in names:
                if each.number not in file.names:
                    lacking.add(each.number)
                    data += _frame(_encode([each]), math.inf)
            for time_s, entry in entries:
                data += _frame(_LIST_OF_ONE + entry, time_s)
            if not entries:
                data += _frame(_encode([]), time.time())
            try:
                done = os.write(file.descriptor, data)
                while done < len(data):
                    done += os.write(file.descriptor, data[done:])
            except OSError:
                with suppress(OSError):
                    os.ftruncate(file.descriptor, file.size[0])
                raise
            file.size[0] += done
            file.names |= lacking
            self._unsynced.add(file.name)

    def appending(self, names: Names) -> Appending | None:
        """For entries that use these names, if the newest file has them."""
        if (file := self._file) is None or names.number not in file.names:
            return None
        own = file, file.descriptor, os.fsencode(file.name), file.name, file.size
        lock = self._appending.acquire, self._appending.release
        return Appending(*own, self._max_bytes // _FILES, *lock, self._unsynced, zlib.crc32)

    def sync(self) -> None:
        """Flushes all that was appended to the disk."""
        for name in sorted(self._unsynced.copy()):
            self._unsynced.discard(name)
            try:
                sync_path(Path(name))
            except FileNotFoundError:
                continue
            except OSError:
                self._unsynced.add(name)
                self._close(name)  # it may have a hole now, where reading would stop
                raise

    def revise(self, is_due: Callable[[float], bool], change: Change, upgrade: Change) -> None:
        """Changes the entries of such times. Each file is replaced whole.

        In a file of format 1, every entry gets the `upgrade` first, and the file is then of 2.
        """
        for draft in self._drafts:
            draft.unlink(missing_ok=True)
        for path in files_in(self._data_dir):
            with suppress(FileNotFoundError), path.open("rb") as file:
                title = file.read(len(_FORMAT_1))
                if file.read(len(_without_text())) == _without_text():
                    continue
                if title == _FORMAT_1:
                    self._replace(
                        path, _revised(file, lambda _: True, lambda e: change(upgrade(e)))
                    )
                elif any(_revised(file, is_due, change)):
                    self._replace(path, _revised(file, is_due, change))

    def _replace(self, path: Path, frames: Iterable[tuple[int, int, bytes]]) -> None:
        self._close(str(path))
        data, copied = memoryview(path.read_bytes()), len(_TITLE + _FORMAT)
        with replacing(path) as new:
            new.write(_TITLE + _FORMAT)
            for start, stop, frame in frames:
                new.writelines([data[copied:start], frame])
                copied = stop
            new.write(data[copied:])

    def _close(self, name: str) -> None:
        with self._appending:
            if self._file and self._file.name == name:
                self._file.size[0], self._file = -1, None  # which also ends any `Appending`

    def _current(self) -> _OpenFile:
        """A new file, if the last is full or closed, or someone has moved or changed it."""
        file, file_bytes = self._file, self._max_bytes // _FILES
        try:
            if file and os.stat(file.name).st_size == file.size[0] < file_bytes:  # noqa: PTH116
                return file
        except FileNotFoundError:
            pass
        make_folder(folder := self._data_dir / FOLDER, 0o700)
        earlier, total_bytes = files_in(self._data_dir), file_bytes
        for path in reversed(earlier):
            total_bytes += max(path.stat().st_size, _BLOCK_BYTES)
            if total_bytes > self._max_bytes:
                path.unlink()
        number = max([self._number, *(int(path.stem) for path in earlier[-1:])]) + 1
        self._file, self._number = _OpenFile(folder / f"{number:08d}{_SUFFIX}"), number
        self._unsynced.add(str(folder))
        return self._file


def _frame(payload: bytes, latest_s: float) -> bytes:
    return _HEADER.pack(len(payload), zlib.crc32(payload), latest_s) + payload


def _without_text() -> bytes:
    return _frame(_encode([]), -math.inf)


def _revised(
    file: IO[bytes], is_due: Callable[[float], bool], change: Change
) -> Iterator[tuple[int, int, bytes]]:
    """Where each frame that changes starts and stops, and what takes its place."""
    for start, latest_s, entries in _frames(file, is_due, lambda _: None):
        if (changed := [*map(change, entries)]) != entries:
            yield start, file.tell(), _frame(_encode(changed), latest_s)


def entries_in(
    path: Path, since_s: float, torn: Callable[[int], None], until_s: float = math.inf
) -> Iterator[Entry]:
    """Skips frames of other times. `torn` gets the offset of each frame that can't be read."""
    with path.open("rb") as file:
        frames = _frames(file, lambda at_s: not (at_s < since_s or until_s < at_s < math.inf), torn)
        for _, _, entries in frames:
            yield from entries


def last_time_s(path: Path) -> float | None:
    """That of the last frame that has one."""
    times_s = deque[float](maxlen=1)

    def note(at_s: float) -> bool:
        times_s.extend([at_s] if math.isfinite(at_s) else [])
        return False

    with path.open("rb") as file:
        any(_frames(file, note, lambda _: None))
    return times_s[0] if times_s else None


def _frames(
    file: IO[bytes], is_wanted: Callable[[float], bool], torn: Callable[[int], None]
) -> Iterator[tuple[int, float, list[Entry]]]:
    """The offset, time and entries of each whose time is wanted."""
    file.seek(0)
    size, line = os.fstat(file.fileno()).st_size, file.readline(len(_TITLE) + 8)
    is_known = line in (_FORMAT_1, _TITLE + _FORMAT)
    if line.startswith(_TITLE) and line.endswith(b"\n") and not is_known:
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
