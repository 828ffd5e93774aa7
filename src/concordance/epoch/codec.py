"""Records and calibrations from their stored bytes, and a calibration to them.

A digest names bytes, so whatever is read keeps the bytes that it came from. Old formats are read
one way into today's model, and their fields need no place in it.

One call of the codec holds the interpreter's lock throughout, even in a thread. On a large
calibration that would stall every answer, so a hub can take the work a few questions at a time.

A calibration is one MessagePack map of its fields. It holds each candidate's text once, and for
each case either its answer's levels or its whole replies.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, Literal

import msgspec
from msgspec.structs import asdict, replace

from concordance.epoch.older_history import with_older_history
from concordance.epoch.record import (
    FORMAT_VERSION,
    OF_0_7_0,
    Calibration,
    CalibrationQuestion,
    EpochRecord,
    ScoredQuestion,
)
from concordance.epoch.store import DiskError
from concordance.merge.levels import from_support
from concordance.wire.catalogue import Catalogue, Condition

CALIBRATION_FORMAT_VERSION = 4

_ITEMS_PER_PIECE = 32
_CASES = "cutoff", "extra"

_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.decode


class _Version(msgspec.Struct):
    format_version: int
    number: int


class _Others(msgspec.Struct):
    others: tuple[EpochRecord, ...] = ()


def decode_records(data: bytes) -> dict[str, EpochRecord]:
    """An epoch's, by service, from any format. Raises `DiskError` for that of a later release."""
    heading = _decode(data, type=_Version)
    if not 1 <= (version := heading.format_version) <= FORMAT_VERSION:
        raise DiskError(f"epoch {heading.number} has the unknown format {version}")
    first = _decode(data, type=EpochRecord)
    if version < 5:
        first = replace(first, format_version=5, rule="spare-places", cases_are_checked=version > 2)
    records = first, *_decode(data, type=_Others).others
    for each in records:
        vars(each)["stored"] = data
    return {each.service: each for each in records}


def decode_record(data: bytes) -> EpochRecord:
    """That of the epoch's first service."""
    return next(iter(decode_records(data).values()))


def as_read(record: EpochRecord) -> EpochRecord:
    """As any other process would have it. Equal records can encode differently, as 0 and 0.0 do."""
    return _decode(_encode(record), type=EpochRecord)


def stored_together(records: Sequence[EpochRecord]) -> dict[str, EpochRecord]:
    """The records of one epoch, each with the bytes of all. The others are a field of the first."""
    records = [*map(as_read, records)]
    version = max(OF_0_7_0, *(each.format_needed for each in records))
    first, *others = (replace(each, format_version=version) for each in records)
    if not others:
        return {first.service: records[0]}
    return decode_records(_encode(asdict(first) | {"others": others}))


def encode_calibration(calibration: Calibration) -> Iterator[bytes]:
    """Yields its bytes in small pieces: those that it was read from, or else the newest format."""
    if (data := vars(calibration).get("stored")) is not None:
        yield data
        return
    texts: dict[str, int] = {}

    def stored(scored: ScoredQuestion) -> tuple[object, ...]:
        indices = [texts.setdefault(text, len(texts)) for text in scored.asked.candidates]
        return replace(scored.asked, candidates=()), indices, scored.replies, scored.levels

    fields: dict[str, Any] = asdict(calibration) | {"format_version": CALIBRATION_FORMAT_VERSION}
    yield _header(dict.fromkeys([*fields, "texts"]))
    for name in _CASES:
        yield from _list_field(name, fields.pop(name), stored)
    yield from _list_field("texts", list(texts))
    catalogue = fields.pop("catalogue")
    yield from _list_field("catalogue", catalogue.as_given if catalogue else ())
    for name, value in fields.items():
        yield _encode(name) + _encode(value)


def format_of(calibration: Calibration) -> int:
    """That of the bytes that `encode_calibration` gives."""
    return int(vars(calibration).get("format_version", CALIBRATION_FORMAT_VERSION))


def decode_calibration(data: bytes | memoryview) -> Calibration:
    """Reads the stored form of any format."""
    decoding = Decoding(data)
    return decoding.calibration(list(decoding.questions()))


_Replies = tuple[bytes | None, ...]


class _Outline(msgspec.Struct):
    cutoff: list[msgspec.Raw]
    set_aside: list[msgspec.Raw] = []  # only in format 1
    extra: list[msgspec.Raw] = []
    format_version: Literal[1, 2, 3, 4] = 1
    texts: list[str] = []
    catalogue: list[Condition] = []


class _FlatCase(msgspec.Struct, array_like=True):
    """As formats 2 and 3 have it."""

    question: str
    candidates: list[int]
    answer: int
    replies: _Replies
    id: str = ""
    source: str = ""
    intake: str = ""
    levels: bytes = b""


# The fields that are small enough to read at once, and are stored just as the model has them.
_Rest = msgspec.defstruct(
    "_Rest",
    [
        (each.name, each.type, each.default)
        for each in msgspec.structs.fields(Calibration)
        if each.name not in (*_CASES, "catalogue")
    ],
)
_decode_case = msgspec.msgpack.Decoder(
    tuple[CalibrationQuestion, list[int], _Replies, bytes]
).decode
_decode_flat = msgspec.msgpack.Decoder(_FlatCase).decode
_decode_first = msgspec.msgpack.Decoder(tuple[CalibrationQuestion, _Replies]).decode


class Decoding:
    """`decode_calibration` in steps."""

    def __init__(self, data: bytes | memoryview) -> None:
        self._data = data
        self._outline = outline = _decode(data, type=_Outline)
        self._rest = asdict(_decode(data, type=_Rest))
        self._catalogue = Catalogue(outline.catalogue) if outline.catalogue else None

    def questions(self) -> Iterator[ScoredQuestion]:
        """Decodes each question when it is asked for."""
        outline = self._outline
        readers = {1: _of_format_1, 2: self._of_format_2, 3: self._of_format_3, 4: self._case}
        return map(
            readers[outline.format_version], outline.cutoff + outline.set_aside + outline.extra
        )

    def calibration(self, questions: Sequence[ScoredQuestion]) -> Calibration:
        """From all of `questions()`."""
        outline = self._outline
        extra_from = len(questions) - len(outline.extra)
        calibration = Calibration(
            cutoff=tuple(questions[:extra_from]),
            extra=tuple(questions[extra_from:]),
            catalogue=self._catalogue,
            **self._rest,
        )
        if outline.format_version < 4:
            calibration = with_older_history(calibration, self._data)
        vars(calibration).update(stored=self._data, format_version=outline.format_version)
        return calibration

    def _case(self, raw: msgspec.Raw) -> ScoredQuestion:
        asked, indices, replies, levels = _decode_case(raw)
        return ScoredQuestion(replace(asked, candidates=self._texts(indices)), replies, levels)

    def _of_format_3(self, raw: msgspec.Raw) -> ScoredQuestion:
        flat = _decode_flat(raw)
        case = flat.question, self._texts(flat.candidates), flat.answer
        asked = CalibrationQuestion(*case, flat.id, flat.source, flat.intake)
        return ScoredQuestion(asked, flat.replies, flat.levels)

    def _of_format_2(self, raw: msgspec.Raw) -> ScoredQuestion:
        scored = self._of_format_3(raw)
        return _of_support(scored.asked, scored.replies, has_places=True)

    def _texts(self, indices: list[int]) -> tuple[str, ...]:
        texts = self._outline.texts
        return tuple([texts[at] for at in indices])


def _of_format_1(raw: msgspec.Raw) -> ScoredQuestion:
    return _of_support(*_decode_first(raw), has_places=False)


def _of_support(
    asked: CalibrationQuestion, support: _Replies, *, has_places: bool
) -> ScoredQuestion:
    return ScoredQuestion(
        asked, tuple([each and from_support(each, has_places) for each in support])
    )


def _list_field(
    name: str, items: Sequence[Any], convert: Callable[[Any], object] = lambda item: item
) -> Iterator[bytes]:
    nils = _encode([None] * len(items))  # the list's header, and then a byte for each item
    yield _encode(name) + nils[: len(nils) - len(items)]
    for start in range(0, len(items), _ITEMS_PER_PIECE):
        yield b"".join(_encode(convert(item)) for item in items[start : start + _ITEMS_PER_PIECE])


def _header(nils: dict[str, None]) -> bytes:
    """That of a map with these keys."""
    return _encode(nils)[: -sum(len(_encode(name)) + 1 for name in nils)]
