"""The record as people read it: a line for each question or event, in the order of writing."""

import math
import struct
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from itertools import chain
from pathlib import Path
from typing import Literal, NamedTuple

from msgspec import Struct

from concordance.merge.levels import ENTRY_BYTES, entries
from concordance.merge.scaling import UNIT
from concordance.node.record.entries import (
    Asked,
    Entry,
    Event,
    EventKind,
    Gave,
    Named,
    Names,
    Refilled,
)
from concordance.node.record.files import entries_in, files_in
from concordance.wire.frames import Violation
from concordance.wire.messages import SentLine
from concordance.wire.numbering import unpack
from concordance.wire.sealed_names import Keyring

_CALLER_WAIT_S = 300.0  # a hub names a caller within 90 s, or else only a key does


class Line(Struct, omit_defaults=True):
    """docs/hospital.md describes the fields."""

    time: datetime
    kind: Literal["question", "calibration", "replay", "counts", "killed"] | EventKind
    hub: str | None = None
    caller: str | None = None
    epoch: int | None = None
    characters: int | None = None
    text: str | None = None
    candidates: list[str] | None = None
    outcome: str | None = None
    support: dict[str, float] | None = None
    lost: int = 0
    refilled: bool = False
    snapshot: str | None = None
    sha256: str | None = None
    bytes: int | None = None


class _Held(NamedTuple):
    time_s: float
    line: Line
    key: tuple[str, int] = "", 0  # a question's hub and id
    sealed: bytes = b""


class _Seals:
    """Opens sealed names. It reads ahead for their keys, which may have come at any later time."""

    def __init__(self, ahead: Iterator[tuple[Entry, list[str]]]) -> None:
        self.keys = Keyring()
        self._ahead = (each.keys for each, _ in ahead if isinstance(each, Named) and each.keys)

    def open(self, id: int, sealed: bytes) -> str | None:
        while (name := self.keys.unseal(id, sealed)) is None:
            if not (more := next(self._ahead, None)):
                return None
            self.keys.add(more)
        return name or None


def lines_of(data_dir: Path, since_s: float, warn: Callable[[str], None]) -> Iterator[Line]:
    """Each line waits here until a later entry has named its caller, or could no longer.

    A slow reply is written after its caller's name, so names wait for their lines too.
    """
    early: OrderedDict[tuple[str, int], tuple[float, str]] = OrderedDict()
    held: deque[_Held] = deque()
    unnamed: dict[tuple[str, int], _Held] = {}
    is_running, paths = False, files_in(data_dir)
    seals = _Seals(chain(*(_entries(path, since_s, lambda _: None) for path in paths)))

    def release(now_s: float) -> Iterator[Line]:
        while held:
            time_s, line, key, sealed = first = held[0]
            if unnamed.get(key) is first:
                if abs(now_s - time_s) < _CALLER_WAIT_S:
                    return
                del unnamed[key]
            held.popleft()
            if time_s >= since_s:
                if sealed and not line.caller:
                    line.caller = seals.open(key[1], sealed)
                yield line

    for entry, names in chain(*(_entries(path, since_s, warn) for path in paths)):
        when = datetime.fromtimestamp(round(entry.time_s, 3), UTC)
        if isinstance(entry, Refilled):  # whose time says nothing of how far the record has come
            held.append(_Held(entry.time_s, _refilled(when, entry.line)))
            continue
        if isinstance(entry, Named):
            while early and abs(entry.time_s - next(iter(early.values()))[0]) > _CALLER_WAIT_S:
                early.popitem(last=False)
            seals.keys.add(entry.keys)
            for caller, ids in entry.ids.items():
                for key in ((entry.hub, id) for id in ids):
                    if waiting := unnamed.pop(key, None):
                        # If its key has come first, a restarted hub may have used the id again.
                        waiting.line.caller = seals.keys.unseal(key[1], waiting.sealed) or caller
                    else:
                        early[key] = entry.time_s, caller
        elif isinstance(entry, Asked):
            is_running = True
            for at, id in enumerate(entry.ids):
                key, line = (entry.hub, id), _line(when, entry, at, names)
                sealed = entry.callers[at] if entry.callers else b""
                held.append(_Held(entry.time_s, line, key, sealed))
                if line.kind != "question":
                    continue
                named_s, caller = early.pop(key, (-math.inf, ""))
                if named_s >= entry.time_s:  # or else a restarted hub has used the id again
                    line.caller = caller
                else:
                    unnamed[key] = held[-1]
        elif isinstance(entry, Gave):
            line = Line(when, "counts", entry.hub, snapshot=entry.snapshot)
            line.sha256, line.bytes = entry.digest.hex(), entry.size_bytes
            held.append(_Held(entry.time_s, line))
        else:
            if entry.kind == "started" and is_running:
                held.append(_Held(entry.time_s, Line(when, "killed")))
            is_running = entry.kind == "started" or (is_running and entry.kind != "stopped")
            held.append(_Held(entry.time_s, Line(when, entry.kind, lost=entry.count)))
        yield from release(entry.time_s)
    yield from release(math.inf)


def _entries(
    path: Path, since_s: float, warn: Callable[[str], None]
) -> Iterator[tuple[Asked | Named | Event | Refilled | Gave, list[str]]]:
    """One file's, each with the names that it uses."""
    names: dict[int, list[str]] = {}
    torn: list[int] = []
    with suppress(FileNotFoundError):  # the node has just deleted its oldest file
        for entry in entries_in(path, since_s, torn.append):
            if isinstance(entry, Names):
                names[entry.number] = entry.texts
            else:
                yield entry, names.get(entry.names, []) if isinstance(entry, Asked) else []
    if torn:
        warn(f"{path} is damaged or unfinished at byte {torn[0]:,}, so some lines may be left out")


def _line(when: datetime, asked: Asked, at: int, names: list[str]) -> Line:
    text, listed, sent = asked.texts[at], asked.candidates[at], asked.sent[at]
    is_live = asked.epoch > 0 or bool(asked.callers and asked.callers[at])  # or for an earlier rule
    line = Line(when, "question" if is_live else "replay" if asked.epoch else "calibration")
    line.hub, line.epoch = asked.hub, abs(asked.epoch) or None
    line.characters, line.text = (text, None) if isinstance(text, int) else (len(text), text)
    with suppress(Violation):
        line.candidates = (unpack(listed, names) if isinstance(listed, bytes) else listed) or None
    if isinstance(sent, bytes):
        names = line.candidates or [] if listed else names
        given = sorted(_support(sent, asked.reach, bool(listed)), key=lambda each: -each[1])
        line.outcome = "sent"
        line.support = {
            names[place] if place < len(names) else f"#{place}": round(support, 8)
            for place, support in given
        }
    else:
        line.outcome = "late" if sent is None else "declined"
    return line


def _refilled(when: datetime, given: SentLine) -> Line:
    line = Line(when, "question", given.hub, given.caller, given.epoch, refilled=True)
    levels = sorted(
        zip(given.names, _support(given.reply, 1, False), strict=True), key=lambda e: -e[1][1]
    )
    line.candidates, line.outcome = given.candidates or None, "sent"
    line.support = {name: round(support, 8) for name, (_, support) in levels}
    return line


def _support(reply: bytes, reach: int, is_list: bool) -> list[tuple[int, float]]:
    """The places that it names. With no reach, it is in the form of version 0.4.0."""
    if reach:
        whole = reply[: len(reply) - len(reply) % ENTRY_BYTES]
        return [(place, 2 ** (-level / 8)) for place, level in entries(whole)]
    numbers = struct.unpack_from(f"<{len(reply) // 2}H", reply)
    pairs = enumerate(numbers) if is_list else zip(numbers[::2], numbers[1::2], strict=False)
    return [(place, support / UNIT) for place, support in pairs if support]
