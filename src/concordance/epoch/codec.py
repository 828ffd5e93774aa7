"""A calibration to and from bytes, one question at a time.

One call of the codec holds the interpreter's lock throughout, even in a thread. On a large
calibration that would stall every answer, so the work is cut into calls of a few microseconds.
The bytes are exactly those of `msgspec.msgpack.encode(calibration)`.
"""

import hashlib
from collections.abc import Iterator

import msgspec

from concordance.epoch.record import Calibration, ScoredQuestion

_QUESTIONS_PER_PIECE = 64


class _Outline(msgspec.Struct):
    cutoff: list[msgspec.Raw]
    set_aside: list[msgspec.Raw]
    default_candidates: tuple[str, ...]


def encode_calibration(calibration: Calibration) -> Iterator[bytes]:
    encode = msgspec.msgpack.encode
    fields = msgspec.structs.asdict(calibration)
    yield _header(encode(dict.fromkeys(range(len(fields)))), 2 * len(fields))
    for name, values in fields.items():
        yield encode(name) + _header(encode([None] * len(values)), len(values))
        for start in range(0, len(values), _QUESTIONS_PER_PIECE):
            yield b"".join(map(encode, values[start : start + _QUESTIONS_PER_PIECE]))


def calibration_digest(calibration: Calibration) -> bytes:
    checksum = hashlib.sha256()
    for piece in encode_calibration(calibration):
        checksum.update(piece)
    return checksum.digest()


def decode_calibration(data: bytes) -> Calibration:
    outline = msgspec.msgpack.decode(data, type=_Outline)
    decoder = msgspec.msgpack.Decoder(ScoredQuestion)
    return Calibration(
        tuple(decoder.decode(raw) for raw in outline.cutoff),
        tuple(decoder.decode(raw) for raw in outline.set_aside),
        outline.default_candidates,
    )


def _header(container: bytes, one_byte_items: int) -> bytes:
    return container[: len(container) - one_byte_items]
