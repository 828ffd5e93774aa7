"""Gathers what the record is to hold, and has a thread write it once a second.

No reply waits for the disk. While that is full or hung, entries wait in memory, and past a limit
they are only counted. The record then states the gap.
"""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path

from concordance.node.config import RecordConfig
from concordance.node.record.entries import Batch, Event, EventKind, Named
from concordance.node.record.files import Noted, RecordFiles
from concordance.node.threads import in_thread

log = logging.getLogger(__name__)

_WRITE_EVERY_S = 1.0
_HUNG_S = 5.0
_MOST_HELD_BYTES = 64 << 20
_BESIDE_A_QUESTION_BYTES = 1_024  # its reply, and Python's objects
_ID_BYTES = 64


class Recorder:
    """Only the event loop calls it."""

    def __init__(self, data_dir: Path, config: RecordConfig) -> None:
        self._files = RecordFiles(data_dir, config)
        self._is_required = config.required
        self._noted: list[Noted] = []
        self._held_bytes = 0  # of those, and of any that are being written
        self._unstated = 0  # questions that were dropped, and that no gap counts yet
        self._is_stopping = asyncio.Event()
        self.is_failing = False
        self.unrecorded = 0  # questions

    @property
    def forbids_replies(self) -> bool:
        """Whether the hospital requires the record, and it can't be kept."""
        return self._is_required and (self.is_failing or self._held_bytes > _MOST_HELD_BYTES // 2)

    def note_batch(self, batch: Batch) -> bool:
        """Whether the node may reply to it. It is written once it has all replies, or is late."""
        if self._held_bytes > _MOST_HELD_BYTES:
            self._unstated += len(batch.sent)
            self.unrecorded += len(batch.sent)
            return not self._is_required
        batch.size_bytes += _BESIDE_A_QUESTION_BYTES * len(batch.sent)
        self._held_bytes += batch.size_bytes
        self._noted.append(batch)
        return True

    def note_callers(self, hub: str, ids: dict[str, list[int]]) -> None:
        """Keeps a hub's word on who asked these."""
        if self._held_bytes <= _MOST_HELD_BYTES:
            self._held_bytes += _ID_BYTES * sum(map(len, ids.values()), 1 + len(ids))
            self._noted.append(Named(time.time(), hub, ids))

    def note_event(self, kind: EventKind, count: int = 0) -> None:
        """These are few, and never dropped."""
        self._noted.append(Event(time.time(), kind, count))

    @asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        """Writes until the block ends, and then the rest, unless the disk hangs."""
        self.note_event("started")
        writing = asyncio.create_task(self._keep_writing())
        try:
            yield
        finally:
            self._is_stopping.set()
            with suppress(TimeoutError):
                await asyncio.wait_for(writing, _HUNG_S)

    async def _keep_writing(self) -> None:
        while not self._is_stopping.is_set():
            await self._write(time.monotonic())
            with suppress(TimeoutError):
                await asyncio.wait_for(self._is_stopping.wait(), _WRITE_EVERY_S)
        await self._write(math.inf)

    async def _write(self, now_s: float) -> None:
        due: list[Noted] = []
        waiting: list[Batch] = []
        for each in self._noted:
            if type(each) is Batch and each.expires_s > now_s and None in each.sent:
                waiting.append(each)
            else:
                due.append(each)
        gap, is_last = self._unstated, now_s == math.inf
        ending = [Event(time.time(), "gap", gap)] if gap else []
        ending += [Event(time.time(), "stopped")] if is_last else []
        if not (due or ending):
            return
        self._noted = [*waiting]
        due_bytes = self._held_bytes - sum(each.size_bytes for each in waiting)
        hung = asyncio.get_running_loop().call_later(_HUNG_S, self._fail, "its disk hangs")
        try:
            await in_thread(partial(self._files.append, [*due, *ending], is_last=is_last))
        except (OSError, RuntimeError) as error:  # the second, if there is no thread to be had
            self._noted[:0] = due
            self._fail(str(error))
        else:
            self._held_bytes -= due_bytes
            self._unstated -= gap
            if self.is_failing:
                log.warning("the node's record is written again, and lacks %d questions", gap)
            self.is_failing = False
        finally:
            hung.cancel()

    def _fail(self, cause: str) -> None:
        if not self.is_failing:
            log.error("the node's record can't be written: %s", cause)
        self.is_failing = True
