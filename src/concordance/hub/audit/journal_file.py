"""The files that hold each answer's record from before it leaves until it is stored for good.

A file is `FORMAT`, frames as in frames.py, and then zeros. The zeros are written ahead, so that
most syncs need no commit of the file system's own. It holds other hubs' summaries like its own.

A file's name begins with the replicas' date, which a hub with a slow clock can't know as it starts.
"""

import logging
import os
import secrets
import weakref
from collections.abc import Callable, Iterator
from itertools import groupby
from operator import itemgetter
from pathlib import Path

from concordance.durable import sync_path
from concordance.hub.audit.blocks import DAY_S, Packer, StoredSummary
from concordance.hub.audit.frames import Frames, Lot, Pending, pending_of
from concordance.wire.messages import AuditBlock

log = logging.getLogger(__name__)

FORMAT = b"concordance pending summaries 2\n"
READABLE = FORMAT, b"concordance pending summaries 1\n"  # which knows no catalogue by its number
_LEAST_STEP_BYTES, _MOST_STEP_BYTES = 128 << 10, 512 << 10  # a sync meanwhile waits for the zeros
_LARGE_BYTES = 32 << 10  # a write of this size would gain less from zeros than they cost
_LARGE_WRITES_AHEAD = 8


class JournalFile:
    """One file, which its first `make_room` creates. Only that blocks."""

    def __init__(self, folder: Path, day: int) -> None:
        self.day = day
        self.path = folder / f"{day}-{secrets.token_hex(8)}.pending"
        # Linux reports a lost write once to each opening, so no other may sync on the appender's.
        self.descriptor = self._for_zeros = -1
        self.synced = self.size = 0  # the second is where its room ends
        self._length = self._last_bytes = 0  # of all that has a place, and of the last of that
        self._frames = Frames()

    @property
    def is_short_of_room(self) -> bool:
        """Whether to make more now, so that no write need wait for it."""
        return self.size - self._length < self._step_bytes() // 2

    def place(self, lots: list[Lot]) -> tuple[int, bytes]:
        """The next write's offset and bytes."""
        offset = self._length
        data = self._frames.of(lots) if offset else FORMAT + self._frames.of(lots)
        self._length, self._last_bytes = offset + len(data), len(data)
        return offset, data

    def go_back(self) -> None:
        """Gives up all that is not synced. New zeros will cover it."""
        self._length = self.size = self.synced
        self._frames = Frames()

    def next_room(self) -> tuple[int, int, bool]:
        """Its start and its stop, and whether zeros are worth their cost."""
        stop = max(self.size, self._length) + self._step_bytes()
        return self.size, stop, self._last_bytes < _LARGE_BYTES

    def make_room(
        self, start: int, stop: int, with_zeros: bool, check_room: Callable[[int], None]
    ) -> None:
        """It may raise OSError."""
        check_room(stop - start)
        if self.descriptor < 0:
            self._for_zeros, self.descriptor = self._open(), self._open()
        if with_zeros:
            zeros, done = memoryview(bytes(stop - start)), 0
            while done < len(zeros):
                done += os.pwrite(self._for_zeros, zeros[done:], start + done)
            os.fdatasync(self._for_zeros)
        if not start:
            sync_path(self.path.parent)

    def _open(self) -> int:
        descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600)
        weakref.finalize(self, os.close, descriptor).atexit = False
        return descriptor

    def _step_bytes(self) -> int:
        usual = min(max(self._length, _LEAST_STEP_BYTES), _MOST_STEP_BYTES)
        return max(usual, _LARGE_WRITES_AHEAD * min(self._last_bytes, _MOST_STEP_BYTES))


def journal_files(folder: Path) -> list[Path]:
    """Those of every run of the hub."""
    return sorted(folder.glob("*.pending"))


def blocks_from(
    path: Path, lacking: Callable[[list[StoredSummary]], list[StoredSummary]], today: int = 0
) -> Iterator[AuditBlock]:
    """New volumes, of the file's summaries that `lacking` picks. It may raise OSError.

    Each is kept from the latest of its own date, the file's and `today`.
    """
    prefix = path.name.partition("-")[0]
    earliest = max(int(prefix) if prefix.isdecimal() else 0, today)
    for catalogue, same in groupby(sorted(read(path), key=itemgetter(0)), itemgetter(0)):
        packer, picked = Packer(), lacking([each for _, each in same])
        for day, some in groupby(picked, lambda each: each.time_ms // 1000 // DAY_S):
            yield from packer.pack(max(day, earliest), catalogue, some)


def read(path: Path) -> Iterator[Pending]:
    """A file's summaries, in the order of writing. It may raise OSError."""
    return pending_of(lots_in(path))


def lots_in(path: Path) -> Iterator[Lot]:
    """The same, still encoded."""
    try:
        if (data := path.read_bytes()).startswith(READABLE):
            yield from Frames().lots_in(memoryview(data)[len(FORMAT) :])
    except FileNotFoundError:  # all that it held is stored
        pass
    except ValueError:
        log.info("%s ends in a write that is unfinished or damaged", path)
