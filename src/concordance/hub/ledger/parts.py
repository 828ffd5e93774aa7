"""Checksums of the parts of a map, by which two hubs find the few entries in which they differ."""

import zlib
from collections import defaultdict
from collections.abc import Mapping

_PARTS = 4096
_LOW_BITS = (1 << 64) - 1


class Parts:
    """Every hub puts a key in the same part."""

    def __init__(self) -> None:
        self.checksums: dict[int, int] = defaultdict(int)
        self._keys: dict[int, list[str]] = defaultdict(list)

    def change(self, key: str, difference: int, *, is_new: bool) -> None:
        """`difference` is the exclusive or of the entry's checksums, before and after."""
        part = _part_of(key)
        self.checksums[part] ^= difference & _LOW_BITS
        if is_new:
            self._keys[part].append(key)

    def remove(self, key: str, checksum: int) -> None:
        """As if the entry had never come."""
        self.change(key, checksum, is_new=False)
        self._keys[_part_of(key)].remove(key)

    def keys_unlike(self, theirs: Mapping[int, int]) -> list[str]:
        """The keys of the parts that differ. Sent in this order, a broken transfer can resume."""
        unlike = (part for part, ours in self.checksums.items() if theirs.get(part) != ours)
        return [key for part in unlike for key in self._keys[part]]


def _part_of(key: str) -> int:
    return zlib.crc32(key.encode()) % _PARTS
