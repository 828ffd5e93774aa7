"""A calibration to and from bytes, one question at a time.

One call of the codec holds the interpreter's lock throughout, even in a thread. On a large
calibration that would stall every answer, so a hub can take the work a few questions at a time.

The bytes are one MessagePack map. Format 1 holds the questions as they are in memory. Format 2
holds each candidate's text once, and every reply in sparse form.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, Literal

import msgspec
from msgspec.structs import astuple, replace

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion, Unasked
from concordance.merge.sparse import compact, expand
from concordance.wire.catalogue import Catalogue, Condition

_ITEMS_PER_PIECE = 32

_encode = msgspec.msgpack.encode


class _StoredQuestion(msgspec.Struct, array_like=True):
    question: str
    candidates: list[int]  # indices into the calibration's `texts`
    answer: int
    replies: list[bytes | None]  # sparse
    id: str = ""  # hubs before version 0.5.0 skip these
    source: str = ""
    cohort: str = ""


class _Outline(msgspec.Struct):
    cutoff: list[msgspec.Raw]
    set_aside: list[msgspec.Raw]
    default_candidates: tuple[str, ...]
    format_version: Literal[1, 2] = 1
    extra: list[msgspec.Raw] = []
    texts: list[str] = []
    catalogue: list[Condition] = []
    unasked: Unasked = Unasked()


_decode_stored = msgspec.msgpack.Decoder(_StoredQuestion).decode
_decode_as_in_memory = msgspec.msgpack.Decoder(ScoredQuestion).decode


def encode_calibration(calibration: Calibration) -> Iterator[bytes]:
    """Yields the stored form in small pieces, in the calibration's own format."""
    if calibration.format_version == 1:
        yield _map_header(3)
        for name in ("cutoff", "set_aside"):
            part = getattr(calibration, name)
            yield from _list_field(name, part, lambda each: (_fields(each.asked), each.replies))
        yield from _list_field("default_candidates", calibration.default_candidates)
        return
    texts: dict[str, int] = {}

    def stored(scored: ScoredQuestion) -> tuple[object, ...]:
        asked, replies = scored.asked, list(scored.replies)
        if asked.candidates:
            replies = [reply and compact(reply) for reply in replies]
        indices = [texts.setdefault(text, len(texts)) for text in asked.candidates]
        return asked.question, indices, asked.answer, replies, *_fields(asked)[3:]

    has_unasked = calibration.unasked != Unasked()  # older calibrations keep their bytes
    yield _map_header(7 + has_unasked)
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


def decode_calibration(data: bytes | memoryview) -> Calibration:
    """Reads the stored form of either format."""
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
        decode = _decode_as_in_memory if outline.format_version == 1 else self._restored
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
        )

    def _restored(self, raw: msgspec.Raw) -> ScoredQuestion:
        stored, texts = _decode_stored(raw), self._outline.texts
        candidates, replies = tuple([texts[at] for at in stored.candidates]), stored.replies
        if candidates:
            replies = [None if each is None else expand(each, len(candidates)) for each in replies]
        identity = stored.id, stored.source, stored.cohort
        asked = CalibrationQuestion(stored.question, candidates, stored.answer, *identity)
        return ScoredQuestion(asked, tuple(replies))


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
