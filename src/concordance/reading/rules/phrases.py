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


def steps_of(spelled: bytes) -> Iterator[list[Step]]:
    """The phrases that `Reader.spell` packed."""
    while spelled:
        end = 4 + 8 * struct.unpack_from("=I", spelled)[0]
        yield list(map(Step._make, struct.iter_unpack("=IHH", spelled[4:end])))
        spelled = spelled[end:]
