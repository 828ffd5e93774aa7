"""A calibration to and from bytes, one question at a time.

One call of the codec holds the interpreter's lock throughout, even in a thread. On a large
calibration that would stall every answer, so a hub can take the work a few questions at a time.

The bytes are one MessagePack map. Format 3 holds each candidate's text once, and for each case
either its answer's levels or its whole replies. Formats 1 and 2 hold every reply, as support. It is
read as levels, and kept beside them so that the same bytes can be written again.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, Literal

import msgspec
from msgspec.structs import astuple, replace

from concordance.epoch.guide import Guide
from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion, Unasked
from concordance.merge.levels import from_support
from concordance.wire.catalogue import Catalogue, Condition

_ITEMS_PER_PIECE = 32

_encode = msgspec.msgpack.encode


class _StoredQuestion(msgspec.Struct, array_like=True):
    question: str
    candidates: list[int]  # indices into the calibration's `texts`
    answer: int
    replies: tuple[bytes | None, ...]
    id: str = ""
    source: str = ""
    cohort: str = ""
    levels: bytes = b""


class _Outline(msgspec.Struct):
    cutoff: list[msgspec.Raw]
    set_aside: list[msgspec.Raw]
    default_candidates: tuple[str, ...]
    format_version: Literal[1, 2, 3] = 1
    extra: list[msgspec.Raw] = []
    texts: list[str] = []
    catalogue: list[Condition] = []
    unasked: Unasked = Unasked()
    guide: Guide | None = None
    noises: tuple[tuple[str, int], ...] = ()


_decode_stored = msgspec.msgpack.Decoder(_StoredQuestion).decode
_decode_first = msgspec.msgpack.Decoder(tuple[CalibrationQuestion, tuple[bytes | None, ...]]).decode


def encode_calibration(calibration: Calibration) -> Iterator[bytes]:
    """Yields the stored form in small pieces, in the calibration's own format."""
    if calibration.format_version == 1:
        yield _map_header(3)
        for name in ("cutoff", "set_aside"):
            part = getattr(calibration, name)
            yield from _list_field(name, part, lambda each: (_fields(each.asked), each.support))
        yield from _list_field("default_candidates", calibration.default_candidates)
        return
    texts: dict[str, int] = {}

    def stored(scored: ScoredQuestion) -> tuple[object, ...]:
        asked = scored.asked
        indices = [texts.setdefault(text, len(texts)) for text in asked.candidates]
        case = asked.question, indices, asked.answer
        if calibration.format_version == 2:
            return *case, scored.support, *_fields(asked)[3:]
        return *case, scored.replies, asked.id, asked.source, asked.cohort, scored.levels

    has_unasked = calibration.unasked != Unasked()  # older calibrations keep their bytes
    yield _map_header(7 + has_unasked + (calibration.guide is not None) + bool(calibration.noises))
    yield _encode("format_version") + _encode(calibration.format_version)
    for name in ("cutoff", "set_aside", "extra"):
        yield from _list_field(name, getattr(calibration, name), stored)
    yield from _list_field("texts", list(texts))
    yield from _list_field("default_candidates", calibration.default_candidates)
    catalogue = calibration.catalogue
    yield from _list_field("catalogue", catalogue.conditions if catalogue else ())
    if has_unasked:
        lacking = tuple(map(_fields, calibration.unasked.lacking))
        yield _encode("unasked") + _encode(replace(calibration.unasked, lacking=lacking))
    if calibration.guide is not None:
        yield _encode("guide") + _encode(calibration.guide)
    if calibration.noises:
        yield _encode("noises") + _encode(calibration.noises)


def decode_calibration(data: bytes | memoryview) -> Calibration:
    """Reads the stored form of any format."""
    decoding = Decoding(data)
    return decoding.calibration(list(decoding.questions()))


class Decoding:
    """`decode_calibration` in steps."""

    def __init__(self, data: bytes | memoryview) -> None:
        self._outline = outline = msgspec.msgpack.decode(data, type=_Outline)
        self._catalogue = Catalogue(outline.catalogue) if outline.catalogue else None

    def questions(self) -> Iterator[ScoredQuestion]:
        """Decodes each question when it is asked for."""
        outline = self._outline
        decode = _of_first_format if outline.format_version == 1 else self._restored
        return map(decode, outline.cutoff + outline.set_aside + outline.extra)

    def calibration(self, questions: Sequence[ScoredQuestion]) -> Calibration:
        """From all of `questions()`."""
        outline = self._outline
        aside_from, extra_from = len(outline.cutoff), len(questions) - len(outline.extra)
        return Calibration(
            tuple(questions[:aside_from]),
            tuple(questions[aside_from:extra_from]),
            outline.default_candidates,
            self._catalogue,
            tuple(questions[extra_from:]),
            outline.format_version,
            outline.unasked,
            outline.guide,
            outline.noises,
        )

    def _restored(self, raw: msgspec.Raw) -> ScoredQuestion:
        stored, texts = _decode_stored(raw), self._outline.texts
        candidates = tuple([texts[at] for at in stored.candidates])
        identity = stored.id, stored.source, stored.cohort
        asked = CalibrationQuestion(stored.question, candidates, stored.answer, *identity)
        if self._outline.format_version == 2:
            return _of_support(asked, stored.replies, has_places=True)
        return ScoredQuestion(asked, stored.replies, stored.levels)


def _of_first_format(raw: msgspec.Raw) -> ScoredQuestion:
    return _of_support(*_decode_first(raw), has_places=False)


def _of_support(
    asked: CalibrationQuestion, support: tuple[bytes | None, ...], *, has_places: bool
) -> ScoredQuestion:
    replies = tuple([each and from_support(each, has_places) for each in support])
    return ScoredQuestion(asked, replies, support=support)


def _fields(asked: CalibrationQuestion) -> Any:
    """With no identity if it has none, so that older calibrations keep their bytes."""
    return astuple(asked) if asked.id else astuple(asked)[:3]


def _list_field(
    name: str, items: Sequence[Any], convert: Callable[[Any], object] = lambda item: item
) -> Iterator[bytes]:
    nils = _encode([None] * len(items))  # the list's header, and then a byte for each item
    yield _encode(name) + nils[: len(nils) - len(items)]
    for start in range(0, len(items), _ITEMS_PER_PIECE):
        yield b"".join(_encode(convert(item)) for item in items[start : start + _ITEMS_PER_PIECE])


def _map_header(fields: int) -> bytes:
    return bytes([0x80 + fields])
