"""The audit record: enough about each answer to compute it again, but never the question.

An answer never waits for the disk. Its entry waits in memory and is written with the next block.
While the disk takes nothing, entries go on waiting, up to a limit. Every entry that is lost, past
that limit or at a stop, is counted in the log.
"""

import asyncio
import hmac
import logging
from functools import partial
from pathlib import Path

import msgspec

from concordance.hub.answering.audit_files import AuditWriter, find_entry
from concordance.hub.config import AuditConfig
from concordance.wire.api import AuditEntry

log = logging.getLogger(__name__)

_FLUSH_S = 0.1
_RETRY_S = 1.0
_LOG_LOSSES_EVERY_S = 10.0
_ENTRIES_PER_BLOCK = 1_000
_MAX_UNWRITTEN = 20_000

_encode = msgspec.msgpack.Encoder().encode


class _Waiting(msgspec.Struct, gc=False):
    """An entry is encoded at once, while its hundred parts are in the processor's cache."""

    answer_id: str
    time_ms: int
    encoded: msgspec.Raw


class Audit:
    """The entries that are not yet on disk, and the count of those that never will be."""

    def __init__(self, config: AuditConfig, secret: bytes, data_dir: Path) -> None:
        """`data_dir` holds the epochs, for which the record leaves room."""
        self._folder = config.folder
        self._writer = AuditWriter(config, data_dir)
        # A keyed hash, which lets the holder of the secret recognise a question.
        self.hash_question = partial(_keyed_hash, hmac.digest(secret, b"audit", "sha256"))
        self._unwritten: list[_Waiting] = []
        self._added = asyncio.Event()
        self._writing = asyncio.Lock()
        self._problem: str | None = None
        self.lost = 0  # answers that will never be on record
        self._lost_in_log = 0
        self._first_lost = self._last_lost = ""  # of the answers that the log has yet to count

    @property
    def alert(self) -> str | None:
        """Why the record is behind, for as long as it is. `lost` goes on counting afterwards."""
        is_full = len(self._unwritten) >= _MAX_UNWRITTEN
        if (problem := self._problem or ("the disk is too slow" if is_full else None)) is None:
            return None
        lost = f"{self.lost:,} answers went unrecorded"
        waiting = f"{len(self._unwritten):,} answers wait in memory, of at most {_MAX_UNWRITTEN:,}"
        return f"{problem}; {waiting}" + (f"; {lost}" if self.lost else "")

    def add(self, entry: AuditEntry) -> None:
        """Queues an entry without waiting. If the queue is full, it is counted as lost."""
        if len(self._unwritten) >= _MAX_UNWRITTEN:
            self._lose(entry.answer_id)
        else:
            encoded = msgspec.Raw(_encode(entry))
            self._unwritten.append(_Waiting(entry.answer_id, entry.time_ms, encoded))
            self._added.set()

    async def run(self) -> None:
        """Writes the waiting entries in blocks, and retries after a failure, until cancelled."""
        clock, logged_s = asyncio.get_running_loop().time, 0.0
        while True:
            await self._added.wait()
            await asyncio.sleep(_FLUSH_S if self._problem is None else _RETRY_S)
            await asyncio.shield(self.flush())
            if self._problem is None or clock() > logged_s + _LOG_LOSSES_EVERY_S:
                logged_s = clock()
                self._log_losses()
            if not self._unwritten:
                self._added.clear()

    async def flush(self, stopping: bool = False) -> None:
        """Writes the entries that wait now, unless the disk refuses them."""
        async with self._writing:
            while entries := self._unwritten[:_ENTRIES_PER_BLOCK]:
                times_ms = [entry.time_ms for entry in entries]
                block = _encode([each.encoded for each in entries]), min(times_ms), max(times_ms)
                try:
                    await asyncio.to_thread(self._writer.append, *block, stopping)
                except OSError as error:
                    self._note_problem(error.strerror or str(error))
                    return
                self._note_problem(None)
                del self._unwritten[: len(entries)]
                if len(entries) < _ENTRIES_PER_BLOCK and not stopping:
                    return

    async def close(self) -> None:
        """Call once no more answers are given."""
        await self.flush(stopping=True)
        self._log_losses()
        for entry in self._unwritten:
            self._lose(entry.answer_id)
        self._unwritten.clear()
        self._log_losses()

    async def find(self, answer_id: str) -> AuditEntry | None:
        """The answer's entry, from memory or from disk, or None."""
        for entry in self._unwritten:
            if entry.answer_id == answer_id:
                return msgspec.msgpack.decode(entry.encoded, type=AuditEntry)
        return await asyncio.to_thread(find_entry, self._folder, answer_id)

    def _note_problem(self, problem: str | None) -> None:
        if problem and not self._problem:
            log.error("cannot write the audit record in %s: %s", self._folder, problem)
        elif self._problem and not problem:
            log.info("the audit record is being written again")
        self._problem = problem

    def _lose(self, answer_id: str) -> None:
        if self.lost == self._lost_in_log:
            self._first_lost = answer_id
        self._last_lost = answer_id
        self.lost += 1

    def _log_losses(self) -> None:
        if count := self.lost - self._lost_in_log:
            span = f"from {self._first_lost} to {self._last_lost}"
            log.error("%d answers went unrecorded, %s; %d in all", count, span, self.lost)
            self._lost_in_log = self.lost


def _keyed_hash(key: bytes, question: str) -> str:
    return hmac.digest(key, question.encode(), "sha256").hex()
