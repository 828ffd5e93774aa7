"""Finds the answers of some time in a file of the journal, which is read whole only once."""

import os
import threading
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from concordance.hub.audit.frames import Glimpse, Lot, frames_in
from concordance.hub.audit.journal_file import FORMAT, READABLE

_FILES_REMEMBERED = 256
_HEAD_BYTES = 8  # of a frame: its length and its checksum


class _Frame(NamedTuple):
    start: int
    stop: int
    earliest_ms: int
    latest_ms: int
    head: bytes


_lock = threading.Lock()
_known = lru_cache(_FILES_REMEMBERED)(lambda path: list[_Frame]())


def glimpses_between(path: Path, times_ms: range) -> list[Glimpse]:
    """It may raise OSError. Any thread may call it."""
    with suppress(FileNotFoundError), _lock, path.open("rb", 0) as file:  # or all is stored by now
        if file.read(len(FORMAT)) in READABLE:
            _follow(descriptor := file.fileno(), frames := _known(path))
            return [
                each
                for start, stop, earliest_ms, latest_ms, _ in frames
                if earliest_ms < times_ms.stop and times_ms.start <= latest_ms
                for _, glimpses in _glimpses_in(os.pread(descriptor, stop - start, start))
                for each in glimpses
                if each.time_ms in times_ms
            ]
    return []


def _follow(descriptor: int, frames: list[_Frame]) -> None:
    """Adds those that have been written since. After a failed write, others replace the last."""
    if frames and os.pread(descriptor, _HEAD_BYTES, frames[-1].start) != frames[-1].head:
        frames.clear()
    first, start = frames[-1].stop if frames else len(FORMAT), 0
    data = os.pread(descriptor, max(os.fstat(descriptor).st_size - first, 0), first)
    for stop, glimpses in _glimpses_in(data):
        times_ms = [each.time_ms for each in glimpses] or [0]
        head = data[start : start + _HEAD_BYTES]
        frames.append(_Frame(first + start, first + stop, min(times_ms), max(times_ms), head))
        start = stop


def _glimpses_in(data: bytes) -> Iterator[tuple[int, list[Glimpse]]]:
    with suppress(ValueError):  # a write is under way
        for stop, _, summaries in frames_in(data):
            yield stop, Lot(b"", summaries).glimpses()
