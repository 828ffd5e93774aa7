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
from concordance.hub.audit.frames import Pending, frames_of, pending_in
from concordance.wire.messages import AuditBlock

log = logging.getLogger(__name__)

FORMAT = b"concordance pending summaries 1\n"
_ZEROS = bytes(128 << 10)  # an answer waits for them, and a megabyte would take it 3 ms
_LARGE_BYTES = 32 << 10  # a write of this size would gain less from zeros than they cost


class JournalFile:
    """One file, which is made by its first `append`."""

    def __init__(self, folder: Path, day: int) -> None:
        self.day = day
        self.path = folder / f"{day}-{secrets.token_hex(8)}.pending"
        self.length = 0  # of what is synced, so that the next write covers a failed one
        self._size = 0  # with the zeros
        self._catalogue = b""
        self._descriptor: int | None = None

    def append(self, pending: list[Pending], check_room: Callable[[int], None]) -> None:
        """Returns once they would outlive a power cut, or raises OSError."""
        data = (b"" if self.length else FORMAT) + frames_of(pending, self._catalogue)
        length, size = self.length + len(data), self._size
        if length > size:
            if len(data) < _LARGE_BYTES:
                data += _ZEROS
            size = self.length + len(data)
            check_room(len(data))
        self._size = 0  # until the sync has succeeded
        if self._descriptor is None:
            self._descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600)
            weakref.finalize(self, os.close, self._descriptor)
        done = 0
        while done < len(data):
            done += os.pwrite(self._descriptor, data[done:], self.length + done)
        os.fdatasync(self._descriptor)
        if not self.length:
            sync_path(self.path.parent)
        self.length, self._size, self._catalogue = length, size, pending[-1][0]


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
    try:
        if (data := path.read_bytes()).startswith(FORMAT):
            yield from pending_in(memoryview(data)[len(FORMAT) :], b"")
    except FileNotFoundError:  # all that it held is stored
        pass
    except ValueError:
        log.info("%s ends in a write that is unfinished or damaged", path)
