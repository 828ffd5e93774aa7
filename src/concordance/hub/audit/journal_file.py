"""The files that hold each summary from before its answer leaves until the store has it.

A file is `FORMAT`, frames as in frames.py, and then zeros. The zeros are written ahead, so that
most syncs need no commit of the file system's own. It holds other hubs' summaries like its own.

A file's name begins with the replicas' date, which a hub with a slow clock can't know as it starts.
"""

import logging
import os
import secrets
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
_ZEROS = bytes(256 << 10)


class JournalFile:
    """One file, which is made by its first `append`."""

    def __init__(self, folder: Path, day: int) -> None:
        self.day = day
        self.path = folder / f"{day}-{secrets.token_hex(8)}.pending"
        self._length = 0  # of what is synced, so that the next write covers a failed one
        self._size = 0  # with the zeros
        self._catalogue = b""

    def append(self, pending: list[Pending], check_room: Callable[[int], None]) -> None:
        """Returns once they would outlive a power cut, or raises OSError."""
        data = (b"" if self._length else FORMAT) + frames_of(pending, self._catalogue)
        length, size = self._length + len(data), self._size
        if length > size:
            data, size = data + _ZEROS, length + len(_ZEROS)
            check_room(len(data))
        self._size = 0  # until the sync has succeeded
        descriptor = os.open(self.path, os.O_WRONLY | (0 if self._length else os.O_CREAT), 0o600)
        try:
            done = 0
            while done < len(data):
                done += os.pwrite(descriptor, data[done:], self._length + done)
            os.fdatasync(descriptor)
        finally:
            os.close(descriptor)
        if not self._length:
            sync_path(self.path.parent)
        self._length, self._size, self._catalogue = length, size, pending[-1][0]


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
    for catalogue, same in groupby(sorted(_read(path), key=itemgetter(0)), itemgetter(0)):
        packer, picked = Packer(), lacking([each for _, each in same])
        for day, some in groupby(picked, lambda each: each.time_ms // 1000 // DAY_S):
            yield from packer.pack(max(day, earliest), catalogue, some)


def _read(path: Path) -> Iterator[Pending]:
    try:
        if (data := path.read_bytes()).startswith(FORMAT):
            yield from pending_in(data[len(FORMAT) :], b"")
    except FileNotFoundError:  # the store has taken its summaries
        pass
    except ValueError:
        log.warning("%s ends in a torn or damaged write", path)
