"""A caller's name, sent with its question in a form that a node can't yet read.

A hub names callers only afterwards, and that word is lost if the link or either end fails first. So
the node records each name sealed, under the key of its period. Every new link brings it the keys of
all the periods that have closed, and it asks for those of the hub's earlier processes.

So that those are few, the keys of one hub's process form a binary tree, with the periods as leaves.
A key gives all that are under it, and no other. It starts with its *address*: the tree's name, and
its place there. The root's place is 1, and the children of place n are 2n and 2n + 1.

A seal is its key's address and the masked name. All have one length, and no id comes twice in a
tree.
"""

import struct
from collections.abc import Collection, Iterable, Iterator
from functools import lru_cache
from hashlib import sha256, shake_256

TREE_BYTES = 8
_ADDRESS = struct.Struct(f">{TREE_BYTES}sQ")
_DEPTH = 32  # a period lasts a second or more
_NAME_BYTES = 64
SEAL_BYTES = _ADDRESS.size + _NAME_BYTES


def root_key(seed: bytes, tree: bytes = b"") -> bytes:
    """The key of a whole tree. Release 0.6.0 named one after its seed."""
    return _ADDRESS.pack(tree or sha256(seed).digest(), 1) + seed


def tree_of(key: bytes) -> bytes:
    """The name of a key's tree."""
    return key[:TREE_BYTES]


@lru_cache(64)
def key_of_period(key: bytes, period: int) -> bytes:
    """The period must be under this key."""
    for bit in reversed(range(_height(key))):
        key = _child(key, period >> bit & 1)
    return key


def keys_before(key: bytes, stop: int, without: Collection[int]) -> Iterator[bytes]:
    """The fewest under this one that give just the periods before `stop`, but for those."""
    first = (_ADDRESS.unpack_from(key)[1] << _height(key)) - (1 << _DEPTH)
    periods = range(first, first + (1 << _height(key)))
    if periods.stop <= stop and not any(each in periods for each in without):
        yield key
    elif first < stop and _height(key):
        for side in 0, 1:
            yield from keys_before(_child(key, side), stop, without)


def seal(key: bytes, id: int, name: str) -> bytes:
    """For the question with this id, under its period's key."""
    padded = name.encode()[:_NAME_BYTES].ljust(_NAME_BYTES, b"\0")
    return key[: _ADDRESS.size] + _masked(key, id, padded)


class Keyring:
    """The keys that hubs have given away."""

    def __init__(self) -> None:
        self._by_address: dict[bytes, bytes] = {}

    def add(self, keys: Iterable[bytes]) -> None:
        """They may be of any trees."""
        self._by_address |= {key[: _ADDRESS.size]: key for key in keys}

    def unseal(self, id: int, sealed: bytes) -> str | None:
        """None if no key here opens it."""
        if len(sealed) != SEAL_BYTES:
            return None
        tree, leaf = _ADDRESS.unpack_from(sealed)
        for height in range(_DEPTH + 1):
            if above := self._by_address.get(_ADDRESS.pack(tree, leaf >> height)):
                key = key_of_period(above, leaf - (1 << _DEPTH))
                padded = _masked(key, id, sealed[_ADDRESS.size :])
                return padded.rstrip(b"\0").decode(errors="replace")
        return None


def _height(key: bytes) -> int:
    place: int = _ADDRESS.unpack_from(key)[1]
    return _DEPTH + 1 - place.bit_length()


def _child(key: bytes, side: int) -> bytes:
    tree, place = _ADDRESS.unpack_from(key)
    return _ADDRESS.pack(tree, 2 * place + side) + sha256(b"%b%d" % (key, side)).digest()


def _masked(key: bytes, id: int, data: bytes) -> bytes:
    mask = shake_256(b"%b%d" % (key, id)).digest(_NAME_BYTES)
    return (int.from_bytes(mask) ^ int.from_bytes(data)).to_bytes(_NAME_BYTES)
