"""The journal's format, which is the same in its files and on the links that carry its copies.

A frame is a header (length and CRC-32) and a MessagePack pair: the encoded catalogue if it differs
from the last frame's, which is empty for none, and some summaries, each with its entry.
"""

import struct
from collections.abc import Iterable, Iterator
from itertools import groupby
from operator import itemgetter

import msgspec
from isal.isal_zlib import crc32

from concordance.hub.audit.blocks import StoredSummary

_HEADER = struct.Struct("<II")
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(tuple[bytes | None, list[StoredSummary]]).decode

Pending = tuple[bytes, StoredSummary]  # a summary that is in no block yet, after its catalogue


def frames_of(pending: Iterable[Pending], last: bytes) -> bytes:
    """`last` is the catalogue of the frame before these, or empty at the start."""
    frames: list[bytes] = []
    for catalogue, same in groupby(pending, itemgetter(0)):
        frame = _encode((None if catalogue == last else catalogue, [each for _, each in same]))
        frames += _HEADER.pack(len(frame), crc32(frame)), frame
        last = catalogue
    return b"".join(frames)


def pending_in(data: bytes | memoryview, last: bytes) -> Iterator[Pending]:
    """Reads up to the end, or to zeros. It raises ValueError at a frame that is torn."""
    offset, data = 0, memoryview(data)
    while offset + _HEADER.size <= len(data):
        length, checksum = _HEADER.unpack_from(data, offset)
        if not length:
            return
        offset += _HEADER.size + length
        if crc32(frame := data[offset - length : offset]) != checksum:
            raise ValueError("a frame is torn or damaged")
        catalogue, summaries = _decode(frame)
        last = last if catalogue is None else catalogue
        yield from ((last, summary) for summary in summaries)
