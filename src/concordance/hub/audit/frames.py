"""The journal's format, which is the same in its files and on the links that carry its copies.

A frame is a header (length and CRC-32) and a MessagePack pair: a catalogue and some summaries, each
with its entry. The catalogue is encoded, and empty for none. It is nil if it is the last frame's,
and a number, from its hash, if it is that of an earlier frame.

Summaries are encoded once, by the hub that answers. Every journal writes those same bytes.
"""

import hashlib
import struct
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import groupby
from operator import itemgetter
from typing import NamedTuple

import msgspec
from isal.isal_zlib import crc32
from msgspec import Raw

from concordance.hub.audit.blocks import StoredSummary

_HEADER = struct.Struct("<II")
_MOST_RECALLED = 16  # catalogues

Pending = tuple[bytes, StoredSummary]  # a summary that is in no block yet, after its catalogue


class Glimpse(msgspec.Struct, array_like=True, gc=False):
    """A `StoredSummary` whose conditions stay encoded, since those are most of the work."""

    answer_id: str
    time_ms: int
    caller: Raw
    epoch: Raw
    question_hash: Raw
    answers: Raw
    not_excluded: Raw
    draw: str | None = None
    is_withdrawal: bool = False
    unproven: bool = False
    entry: bytes = b""


_encode = msgspec.msgpack.Encoder().encode
_decode_frame = msgspec.msgpack.Decoder(tuple[bytes | int | None, Raw]).decode
_decode_summaries = msgspec.msgpack.Decoder(list[StoredSummary]).decode
_decode_glimpses = msgspec.msgpack.Decoder(list[Glimpse]).decode


class Lot(NamedTuple):
    """What one frame holds."""

    catalogue: bytes
    summaries: Raw

    def glimpses(self) -> list[Glimpse]:
        """One for each summary."""
        return _decode_glimpses(self.summaries)


def lots_of(pending: Iterable[Pending]) -> list[Lot]:
    """In the same order."""
    grouped = groupby(pending, itemgetter(0))
    return [Lot(listed, Raw(_encode([each for _, each in same]))) for listed, same in grouped]


def pending_of(lots: Iterable[Lot]) -> Iterator[Pending]:
    """The inverse of `lots_of`."""
    return ((lot.catalogue, each) for lot in lots for each in _decode_summaries(lot.summaries))


def frames_in(data: bytes | memoryview) -> Iterator[tuple[int, bytes | int | None, Raw]]:
    """Each frame's end and its pair, up to any zeros. It raises ValueError at one that is torn."""
    offset, data = 0, memoryview(data)
    while offset + _HEADER.size <= len(data):
        length, checksum = _HEADER.unpack_from(data, offset)
        if not length:
            return
        offset += _HEADER.size + length
        if crc32(frame := data[offset - length : offset]) != checksum:
            raise ValueError("a frame is torn or damaged")
        yield offset, *_decode_frame(frame)


class Frames:
    """Writes or reads one file, or one direction of a link, from its start.

    Release 0.6 knows no catalogue by its number, so a link to that `recalls` none.
    """

    def __init__(self, *, recalls: bool = True) -> None:
        self._last: bytes | None = None
        self._recalls = recalls
        self._known: dict[int, bytes] = {}

    def of(self, lots: Iterable[Lot]) -> bytes:
        """The next frames."""
        frames: list[bytes] = []
        for catalogue, summaries in lots:
            frame = _encode((None if catalogue == self._last else self._name(catalogue), summaries))
            frames += _HEADER.pack(len(frame), crc32(frame)), frame
        return b"".join(frames)

    def lots_in(self, data: bytes | memoryview) -> Iterator[Lot]:
        """Reads up to the end, or to zeros. It raises ValueError at a frame that is torn."""
        for _, named, summaries in frames_in(data):
            if isinstance(named, bytes):
                self._note(named)
            elif named is not None:
                if named not in self._known:
                    raise ValueError("a frame follows one that is lost")
                self._last = self._known[named]
            yield Lot(self._last or b"", summaries)

    def _name(self, catalogue: bytes) -> bytes | int:
        if self._recalls and (number := _number_of(catalogue)) in self._known:
            self._last = catalogue
            return number
        self._note(catalogue)
        return catalogue

    def _note(self, catalogue: bytes) -> None:
        """A reader notes all that the writer does, in the same order, so it forgets no sooner."""
        self._known.pop(number := _number_of(catalogue), None)
        self._last = self._known[number] = catalogue
        if len(self._known) > _MOST_RECALLED:
            del self._known[next(iter(self._known))]


@lru_cache(_MOST_RECALLED)
def _number_of(catalogue: bytes) -> int:
    return int.from_bytes(hashlib.sha256(catalogue).digest()[:8], "little")
