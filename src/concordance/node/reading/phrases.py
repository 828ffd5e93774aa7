"""Packs phrases for the trie of `phrases.h`."""

import struct
from collections.abc import Iterator, Sequence
from itertools import chain
from typing import NamedTuple


class Step(NamedTuple):
    """One word of a phrase, with the marks that it must have and those that it must not."""

    key: int
    required: int = 0
    forbidden: int = 0


def packed(steps: Sequence[Step]) -> bytes:
    """Several phrases may be joined, and then any of them matches."""
    return struct.pack("=I" + "IHH" * len(steps), len(steps), *chain(*steps)) if steps else b""


def terms_of(spelled: bytes) -> Iterator[list[int]]:
    """The terms of each of the phrases that `Reader.spell` packed."""
    numbers = memoryview(spelled).cast("I")
    while numbers:
        end = 1 + 2 * numbers[0]
        yield numbers[1:end:2].tolist()
        numbers = numbers[end:]
