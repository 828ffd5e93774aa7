"""Length-prefixed frames, free of I/O."""

from collections.abc import Iterable, Iterator, Sequence

import msgspec

_HEADER_BYTES = 4
_encode = msgspec.msgpack.Encoder().encode


class Violation(Exception):
    """The peer broke the protocol. It loses its link, and nobody else is affected."""


def frame(payload: bytes) -> bytes:
    """The payload with its length in front."""
    return len(payload).to_bytes(_HEADER_BYTES) + payload


def frames_of(messages: Sequence[object], limit_bytes: int) -> bytes:
    """Encode messages as one frame, or as several if one would pass the peer's limit."""
    payload = _encode(messages)
    if len(payload) <= limit_bytes or len(messages) == 1:
        return len(payload).to_bytes(_HEADER_BYTES) + payload
    half = len(messages) // 2
    return frames_of(messages[:half], limit_bytes) + frames_of(messages[half:], limit_bytes)


class FrameReader:
    """Cuts a byte stream into payloads. It refuses a long frame on its header, before its body."""

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self.buffer = bytearray()  # the start of a frame

    def feed(self, data: bytes) -> Iterable[bytes | bytearray]:
        """The payloads that these bytes complete. A bad length raises `Violation`.

        The frames before a bad one are yielded first, however the stream was split.
        """
        length = len(data) - _HEADER_BYTES
        is_one = not self.buffer and 0 < length == int.from_bytes(data[:_HEADER_BYTES])
        return (
            (data[_HEADER_BYTES:],) if is_one and length <= self._limit_bytes else self._cut(data)
        )

    def _cut(self, data: bytes) -> Iterator[bytearray]:
        buffer = self.buffer
        buffer += data
        while len(buffer) >= _HEADER_BYTES:
            length = int.from_bytes(buffer[:_HEADER_BYTES])
            if not 0 < length <= self._limit_bytes:
                raise Violation(f"sent a frame of {length} bytes; the limit is {self._limit_bytes}")
            end = _HEADER_BYTES + length
            if len(buffer) < end:
                break
            payload = buffer[_HEADER_BYTES:end]
            del buffer[:end]
            yield payload
