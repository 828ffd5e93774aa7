"""The files that hold each summary from before its answer leaves until the store has it.

A write is not synced, so it outlives the process and costs an answer no wait for the device. The
store syncs the same summaries a moment later.

A file is `FORMAT` and then frames. A frame is a header (length and CRC-32) and a MessagePack pair:
the encoded catalogue if it has changed, which is empty for none, and some summaries.
"""

import asyncio
import logging
import os
import secrets
import struct
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import groupby
from operator import itemgetter
from pathlib import Path

import msgspec

from concordance.epoch.store import DiskError, leave_room_for_epochs
from concordance.hub.answering.audit_files import MAX_WAITING
from concordance.hub.consensus.summary_blocks import DAY_S, Packer, StoredSummary
from concordance.hub.consensus.summary_store import SHARE_OF_ROOM, SummaryStore
from concordance.wire.catalogue import Catalogue

log = logging.getLogger(__name__)

FORMAT = b"concordance pending summaries 1\n"
PATIENCE_S = 0.25  # for one write, after which answers go on without it
_ALERT_S = 2.0  # after a write has failed
_HEADER = struct.Struct("<II")

Pending = tuple[Catalogue | None, StoredSummary]


class Journal:
    """Writes the summaries that have gathered, one batch at a time, on a thread of its own."""

    def __init__(self, folder: Path, data_dir: Path) -> None:
        self._folder, self._data_dir = folder, data_dir
        self._left = sorted(folder.glob("*.pending"))  # by earlier runs
        self._ended: list[Path] = []
        self._file = _File(folder)
        self._waiting: list[Pending] = []
        self._batch = asyncio.Event()  # set once those that wait may leave
        self._writing: asyncio.Event | None = None
        self._writer: asyncio.Task[None] | None = None
        self._thread = ThreadPoolExecutor(1, "audit-journal")  # which no sync or search holds up
        self._is_stuck = False
        self._failure = "", 0.0  # and until when it is reported

    @property
    def problem(self) -> str | None:
        """Why answers leave before their summaries are written, for as long as they do."""
        if self._is_stuck:
            return "the disk is too slow"
        cause, until_s = self._failure
        return cause if time.monotonic() < until_s else None

    def add(self, pending: Pending) -> None:
        """Queues a summary for the next `write`."""
        if len(self._waiting) < MAX_WAITING:
            self._waiting.append(pending)

    async def write(self) -> None:
        """Returns once all that was added is written, or the disk has failed or is stuck."""
        if self._waiting and (self._writer is None or self._writer.done()):
            self._writer = asyncio.create_task(self._write_batches())
        if not self._is_stuck and (batch := self._batch if self._waiting else self._writing):
            await batch.wait()

    def end_file(self) -> None:
        """Later batches go to a new file."""
        if self._file.is_used:
            self._ended.append(self._file.path)
            self._file = _File(self._folder)

    async def delete_ended(self) -> None:
        """Call once everything that was added before `end_file` is safe elsewhere."""
        ended, self._ended = self._ended, []
        for path in ended:
            with suppress(OSError):  # the next start finds it
                await asyncio.get_running_loop().run_in_executor(self._thread, path.unlink)

    def recover(self, store: SummaryStore, today: int) -> None:
        """Gives the store what it lacks of earlier runs' files. It blocks, and may be repeated.

        None is filed before `today`, since the clock that dated it may have been slow.
        """
        for path in list(self._left):
            try:
                for catalogue, same in groupby(_read(path), itemgetter(0)):
                    packer, lacking = Packer(), store.lacking([each for _, each in same])
                    for day, some in groupby(lacking, lambda each: each.time_ms // 1000 // DAY_S):
                        store.add(packer.pack(max(day, today), catalogue, some))
                path.unlink()
            except FileNotFoundError:
                pass
            except (OSError, DiskError) as error:
                log.error("cannot yet put the summaries of %s on record: %s", path, error)
                continue
            self._left.remove(path)

    async def _write_batches(self) -> None:
        loop = asyncio.get_running_loop()
        while self._waiting:
            pending, self._waiting = self._waiting, []
            self._writing, self._batch = self._batch, asyncio.Event()
            self._file.is_used, timer = True, loop.call_later(PATIENCE_S, self._stop_waiting)
            try:
                await loop.run_in_executor(self._thread, self._file.append, pending, self._data_dir)
            except OSError as error:
                cause = f"cannot write to {self._folder}: {error.strerror or error}"
                self._failure = cause, time.monotonic() + _ALERT_S
            finally:
                timer.cancel()
                self._writing.set()
                self._writing, self._is_stuck = None, False

    def _stop_waiting(self) -> None:
        self._is_stuck = True
        for batch in filter(None, (self._writing, self._batch)):
            batch.set()
        self._batch = asyncio.Event()


class _File:
    def __init__(self, folder: Path) -> None:
        self.path = folder / f"{secrets.token_hex(8)}.pending"
        self.is_used = False
        self._length = 0  # of what is whole, so that the next write covers a failed one
        self._catalogue: Catalogue | None = None

    def append(self, pending: list[Pending], data_dir: Path) -> None:
        data, last = bytearray(b"" if self._length else FORMAT), self._catalogue
        for catalogue, same in groupby(pending, itemgetter(0)):
            names = None if catalogue is last else catalogue.encoded if catalogue else b""
            frame = msgspec.msgpack.encode((names, [summary for _, summary in same]))
            data += _HEADER.pack(len(frame), zlib.crc32(frame)) + frame
            last = catalogue
        leave_room_for_epochs(self.path.parent, data_dir, SHARE_OF_ROOM, len(data))
        descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            done = 0
            while done < len(data):
                done += os.pwrite(descriptor, data[done:], self._length + done)
        finally:
            os.close(descriptor)
        self._length, self._catalogue = self._length + len(data), last


def _read(path: Path) -> Iterator[Pending]:
    """Up to the first frame that is torn."""
    data, offset, catalogue = path.read_bytes(), len(FORMAT), None
    while data.startswith(FORMAT) and offset + _HEADER.size <= len(data):
        length, checksum = _HEADER.unpack_from(data, offset)
        offset += _HEADER.size + length
        if not length or zlib.crc32(frame := data[offset - length : offset]) != checksum:
            log.warning("%s ends in a torn or damaged write", path)
            return
        names, some = msgspec.msgpack.decode(frame, type=tuple[bytes | None, list[StoredSummary]])
        if names is not None:
            catalogue = Catalogue.decode(names) if names else None
        yield from ((catalogue, summary) for summary in some)
