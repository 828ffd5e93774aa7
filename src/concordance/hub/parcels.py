"""A pickle whose arrays lie beside it, so that moving a table never copies it under the GIL.

A parcel is a count, that many sizes, and then the pickle and each array, all aligned.
"""

import pickle
import struct
from typing import Any

import numpy as np

_ALIGNMENT = 64


def packed(value: object) -> list[bytes | memoryview]:
    """The parcel's pieces, in order. They share their memory with the value's arrays."""
    arrays: list[pickle.PickleBuffer] = []
    pickled = pickle.dumps(value, 5, buffer_callback=arrays.append)
    parts: list[bytes | memoryview] = [pickled, *(each.raw() for each in arrays)]
    sizes = struct.pack(f"<{len(parts) + 1}Q", len(parts), *map(len, parts))
    return [piece for part in (sizes, *parts) for piece in (part, bytes(-len(part) % _ALIGNMENT))]


def unpacked(parcel: memoryview) -> Any:
    """The value, whose arrays share the parcel's memory. It runs code, so trust the source."""
    (count,) = struct.unpack_from("<Q", parcel)
    parts, start = [], 0
    for size in (8 * (count + 1), *struct.unpack_from(f"<{count}Q", parcel, 8)):
        parts.append(parcel[start : start + size])
        start += size + -size % _ALIGNMENT
    return pickle.loads(parts[1], buffers=parts[2:])


def room_for(size_bytes: int) -> memoryview:
    """Memory to read a parcel into. A `bytearray` would first be zeroed, under the GIL."""
    return np.empty(size_bytes, np.uint8).data
