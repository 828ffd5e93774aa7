"""Writes each line of the record before its scores leave, so that a killed node loses none.

A write only reaches the system's cache, and a thread flushes that. refilling.py mends what a power
cut takes meanwhile. If even such a write hangs, so
does the node, which is then missing. While writes fail, entries wait in memory, and past a limit
they are only counted. The record then states the gap.

If the record is not required, no reply waits for the disk: every entry is held, and a thread writes
them once a second. The event loop only appends to their list, the thread only deletes from its
start, and each number has one writer. So they share no lock.
"""

import itertools
import logging
import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from concordance.node.config import RecordConfig
from concordance.node.record.entries import (
    DECLINED,
    Asked,
    Event,
    EventKind,
    Gave,
    Named,
    Names,
    Sent,
)
from concordance.node.record.erasing import Eraser
from concordance.node.record.files import Appending, Dated, RecordFiles
from concordance.node.record.refilling import MARK_EVERY_S, Refilling

log = logging.getLogger(__name__)

_SYNC_EVERY_S = 0.2
_WRITE_EVERY_S = 1.0  # if the record is not required
_LAST_TURN_S = 5.0  # that a node waits for a thread as it stops
_HUNG_WRITE_S = 5.0
_HUNG_S = 60.0  # of a sync
_MOST_HELD_BYTES = 32 << 20
_MOST_NAMES = 64

_encode = msgspec.msgpack.Encoder().encode


class Recorder:
    """Only the event loop calls it."""

    def __init__(self, data_dir: Path, config: RecordConfig) -> None:
        self._held: list[tuple[Dated, Names | None]] = []
        self._held_bytes, self._limit_bytes = 0, _MOST_HELD_BYTES  # writing raises the limit
        self.config = config
        self._files = RecordFiles(data_dir, config.max_bytes, keeps_text=config.keep_text)
        self.eraser, self.refilling = Eraser(self._files), Refilling(data_dir, self._files)
        self._mark_s = time.monotonic() + MARK_EVERY_S
        self._unfinished: list[tuple[Asked, Names, float]] = []
        self._names: dict[int, Names] = {}  # by the `id` of their list
        self._numbers = itertools.count()
        self._stated = self.unrecorded = 0  # questions that were dropped
        self._writing_since_s = self._syncing_since_s = math.inf
        self._error = self._sync_error = ""
        self.is_failing = False  # as of the last `look`

    def names(self, texts: list[str]) -> Names:
        """The texts, with the number that entries are to give them."""
        if id(texts) not in self._names:
            if len(self._names) >= _MOST_NAMES:
                self._names.clear()
            self._names[id(texts)] = Names(next(self._numbers), texts)
        return self._names[id(texts)]

    def note(self, entry: Asked | Named | Event | Gave, names: Names | None = None) -> bool:
        """Records a finished entry. If it returns False, the entry's scores must not be sent."""
        is_required, encoded = self.config.required, _encode(entry)
        leaves = type(entry) is Gave or (type(entry) is Asked and bytes in map(type, entry.sent))
        must_write = is_required and leaves
        dated = math.inf if type(entry) is Asked and entry.hub_s else entry.time_s, encoded
        if must_write and self.is_failing:
            return False
        if is_required and not self._error and self._write([dated], [names] if names else ()):
            return True
        if must_write:
            return False
        if self._held_bytes < self._limit_bytes or type(entry) in (Event, Gave):
            self._held_bytes += len(encoded)
            self._held.append((dated, names))
        elif type(entry) is Asked:
            self.unrecorded += len(entry.sent)
        return True

    def appending(self, names: Names) -> Appending | None:
        """For native code, if `note` would now write an entry with these names at once."""
        is_direct = self.config.required and not (self._error or self.is_failing)
        return self._files.appending(names) if is_direct else None

    def note_one(self, batch: Asked, names: Names, at: int, sent: Sent) -> bool:
        """Like `note`, for one question of an unfinished batch. None gets a second line."""
        if batch.sent[at] is not None:
            return False
        if is_noted := self.note(replace(batch.only([at]), sent=[sent]), names):
            batch.sent[at] = sent
        return is_noted

    def note_unfinished(self, entry: Asked, names: Names, expires_s: float) -> None:
        """Records as late those of its questions that `note_one` has not had by then."""
        self._unfinished.append((entry, names, expires_s))

    def note_event(self, kind: EventKind) -> None:
        """Keeps what has just happened."""
        self.note(Event(time.time(), kind))

    def look(self, now_s: float) -> None:
        """Call it at least once a second."""
        unfinished, self._unfinished = self._unfinished, []
        for entry, names, expires_s in unfinished:
            if None not in entry.sent:
                continue
            if now_s < expires_s:
                self.note_unfinished(entry, names, expires_s)
            else:
                self.note(entry.only([at for at, e in enumerate(entry.sent) if e is None]), names)
                entry.sent[:] = [DECLINED] * len(entry.sent)  # for `note_one`: each has its line
        if self._error and self.config.required:
            self._write_held()
        is_hung = time.monotonic() - self._syncing_since_s > _HUNG_S
        is_hung |= time.monotonic() - self._writing_since_s > _HUNG_WRITE_S
        is_hung |= self._held_bytes >= self._limit_bytes
        cause = self._error or self._sync_error or ("its disk hangs" if is_hung else "")
        if cause and not self.is_failing:
            log.error("the node's record can't be written: %s", cause)
        elif self.is_failing and not cause:
            log.warning("the node's record is written again")
        self.is_failing = bool(cause)

    @contextmanager
    def running(self) -> Iterator[None]:
        """Notes the start and the stop, and has the record flushed, unless the disk hangs."""
        self.note_event("started")
        with ExitStack() as threads:
            threads.enter_context(_repeating(self._sync, _SYNC_EVERY_S))
            if not self.config.required:
                threads.enter_context(_repeating(self._write_held, _WRITE_EVERY_S))
            try:
                yield
            finally:
                self.look(math.inf)
                self.note_event("stopped")

    def _sync(self) -> None:
        self._syncing_since_s = now_s = time.monotonic()
        if now_s >= self._mark_s:
            self._mark_s = now_s + MARK_EVERY_S
            with suppress(OSError):  # the next line finds that out
                self._files.append([], ())
        try:
            self._files.sync()
            self._sync_error = ""
        except OSError as error:
            self._sync_error = str(error)
        self._syncing_since_s = math.inf

    def _write_held(self) -> None:
        gap, due = self.unrecorded - self._stated, self._held.copy()
        if not (due or gap or self._error):
            return
        event = Event(time.time(), "gap", gap)
        ending = [(event.time_s, _encode(event))] if gap else []
        self._writing_since_s = time.monotonic()
        if self._write([dated for dated, _ in due] + ending, {names for _, names in due if names}):
            del self._held[: len(due)]
            self._limit_bytes += sum(len(entry) for (_, entry), _ in due)
            self._stated, self._error = self._stated + gap, ""
        self._writing_since_s = math.inf

    def _write(self, entries: list[Dated], names: Iterable[Names]) -> bool:
        try:
            self._files.append(entries, names)
        except OSError as error:
            self._error = str(error)
            return False
        return True


@contextmanager
def _repeating(step: Callable[[], None], every_s: float) -> Iterator[None]:
    """A thread takes the step at once, at intervals, and once more when the block ends."""
    stopping = threading.Event()

    def repeat() -> None:
        step()
        while not stopping.wait(every_s):
            step()
        step()

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join(_LAST_TURN_S)
