"""A list that is kept on disk, for the parts of an export that must wait for its end."""

from array import array
from collections.abc import Iterator
from itertools import pairwise
from typing import IO, Generic, TypeVar

import msgspec

Item = TypeVar("Item")


class Spool(Generic[Item]):
    """Append every item before reading any, and read in one way at a time."""

    def __init__(self, file: IO[bytes], kind: type[Item]) -> None:
        self._file = file
        self._ends = array("q", [0])
        self._encode = msgspec.msgpack.Encoder().encode
        self._decode = msgspec.msgpack.Decoder(kind).decode

    def append(self, item: Item) -> None:
        """Writes the item after the others."""
        self._ends.append(self._ends[-1] + self._file.write(self._encode(item)))

    def __getitem__(self, place: int) -> Item:
        self._file.seek(self._ends[place])
        return self._decode(self._file.read(self._ends[place + 1] - self._ends[place]))

    def __iter__(self) -> Iterator[Item]:
        self._file.seek(0)
        return (self._decode(self._file.read(end - start)) for start, end in pairwise(self._ends))
