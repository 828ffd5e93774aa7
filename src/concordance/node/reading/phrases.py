"""Packs a phrase for the trie of `phrases.h`."""

import struct
from collections.abc import Sequence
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
