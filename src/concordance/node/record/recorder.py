"""Encodes what the record is to hold, and has a thread write it once a second.

No reply waits for the disk. While that is full or hung, entries wait in memory, and past a limit
they are only counted. The record then states the gap.

The event loop only appends to the list of entries, the thread only deletes from its start, and each
number has one writer. So they share no lock.
"""

import itertools
import logging
import math
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from concordance.node.config import RecordConfig
from concordance.node.record.entries import Asked, Event, EventKind, Named, Names
from concordance.node.record.files import RecordFiles

log = logging.getLogger(__name__)

_WRITE_EVERY_S = 1.0
_HUNG_S = 5.0
_MOST_HELD_BYTES = 32 << 20
_MOST_NAMES = 64

_encode = msgspec.msgpack.Encoder().encode


class Recorder:
    """Only the event loop calls it."""

    def __init__(self, data_dir: Path, config: RecordConfig) -> None:
        self._entries: list[tuple[bytes, Names | None]] = []
        self._noted_bytes, self._limit_bytes = 0, _MOST_HELD_BYTES  # writing raises the limit
        self.config = config
        self._files = RecordFiles(data_dir, config.max_bytes)
        self._unfinished: list[tuple[Asked, Names, float]] = []
        self._names: dict[int, Names] = {}  # by the `id` of their list
        self._numbers = itertools.count()
        self._stated = self.unrecorded = 0  # questions that were dropped
        self._writing_since_s = math.inf
        self._error = ""
        self.is_failing = False  # as of the last `look`

    def names(self, texts: list[str]) -> Names:
        """The texts, with the number that entries are to give them."""
        if id(texts) not in self._names:
            if len(self._names) >= _MOST_NAMES:
                self._names.clear()
            self._names[id(texts)] = Names(next(self._numbers), texts)
        return self._names[id(texts)]

    def note(self, entry: Asked | Named | Event, names: Names | None = None) -> None:
        """Keeps a finished entry, if there is room."""
        if self._noted_bytes < self._limit_bytes or self._is_needed(entry):
            encoded = _encode(entry)
            self._noted_bytes += len(encoded)
            self._entries.append((encoded, names))
        elif type(entry) is Asked:
            self.unrecorded += len(entry.sent)

    def note_unfinished(self, entry: Asked, names: Names, expires_s: float) -> None:
        """Keeps a batch once the node has filled in all that it sent, or the time has run out."""
        self._unfinished.append((entry, names, expires_s))

    def note_event(self, kind: EventKind) -> None:
        """Keeps what has just happened."""
        self.note(Event(time.time(), kind))

    def look(self, now_s: float) -> None:
        """Call it at least once a second."""
        unfinished, self._unfinished = self._unfinished, []
        for entry, names, expires_s in unfinished:
            if now_s < expires_s and None in entry.sent:
                self.note_unfinished(entry, names, expires_s)
            else:
                self.note(entry, names)
        is_behind = self._noted_bytes >= self._limit_bytes
        is_behind |= time.monotonic() - self._writing_since_s > _HUNG_S
        cause = self._error or ("its disk hangs, or is too slow" if is_behind else "")
        if cause and not self.is_failing:
            log.error("the node's record can't be written: %s", cause)
        elif self.is_failing and not cause:
            log.warning("the node's record is written again")
        self.is_failing = bool(cause)

    @contextmanager
    def running(self) -> Iterator[None]:
        """Writes until the block ends, and then the rest, unless the disk hangs."""
        self.note_event("started")
        stopping = threading.Event()
        writer = threading.Thread(target=self._keep_writing, args=[stopping], daemon=True)
        writer.start()
        try:
            yield
        finally:
            self.look(math.inf)
            self.note_event("stopped")
            stopping.set()
            writer.join(_HUNG_S)

    def _is_needed(self, entry: Asked | Named | Event) -> bool:
        """Events are few, and a node whose record is required is about to send no more scores."""
        if isinstance(entry, Asked):
            return self.config.required and bytes in map(type, entry.sent)
        return isinstance(entry, Event)

    def _keep_writing(self, stopping: threading.Event) -> None:
        self._write(is_last=False)
        while not stopping.wait(_WRITE_EVERY_S):
            self._write(is_last=False)
        self._write(is_last=True)

    def _write(self, *, is_last: bool) -> None:
        gap, due = self.unrecorded - self._stated, self._entries.copy()
        if not (due or gap):
            return
        entries, names = zip(*due, strict=True) if due else ((), ())
        ending = [_encode(Event(time.time(), "gap", gap))] if gap else []
        self._writing_since_s = time.monotonic()
        try:
            self._files.append([*entries, *ending], filter(None, set(names)), is_last=is_last)
        except OSError as error:
            self._error = str(error)
        else:
            del self._entries[: len(due)]
            self._limit_bytes += sum(map(len, entries))
            self._stated, self._error = self._stated + gap, ""
        self._writing_since_s = math.inf
