"""A caller's name, sent with its question in a form that a node can't yet read.

A hub names callers only afterwards, and may die first. So each of its processes has a key, which
the next one gives away. All names are sealed to one length, and no id comes twice under a key.
"""

from hashlib import shake_256

_NAME_BYTES, _CHECK_BYTES = 64, 8
SEAL_BYTES = _NAME_BYTES + _CHECK_BYTES


def seal(key: bytes, id: int, name: str) -> bytes:
    """For the question with this id."""
    return _masked(key, id, name.encode()[:_NAME_BYTES].ljust(SEAL_BYTES, b"\0"))


def unseal(key: bytes, id: int, sealed: bytes) -> str | None:
    """None if another key sealed it."""
    plain = _masked(key, id, sealed[:SEAL_BYTES])
    return None if any(plain[_NAME_BYTES:]) else plain.rstrip(b"\0").decode(errors="replace")


def _masked(key: bytes, id: int, data: bytes) -> bytes:
    mask = shake_256(b"%b%d" % (key, id)).digest(SEAL_BYTES)
    return (int.from_bytes(mask) ^ int.from_bytes(data)).to_bytes(SEAL_BYTES)
