"""A node's reply: the candidates that it names, each with a *level*.

A level is minus the logarithm of a chance, in eighths of a bit. So level 0 is certainty, and level
80 is one chance in 1,024. Chances are rounded down. A reply has three bytes for each name: its
place in the list or the catalogue as a little-endian uint16, and its level. Places rise.

A hub asks for the levels under some *reach*. This module imports no NumPy.
"""

import math
import struct
from array import array
from collections.abc import Iterable, Sequence

from concordance.merge import _levels
from concordance.merge._levels import (
    ENTRY_BYTES,
    FULL_REACH,
    SILENT,
    UNNAMED,
    checked_levels,
    fits,
    from_support,
    levels_at,
)
from concordance.merge.errors import RuleError
from concordance.merge.scaling import UNIT, with_total

__all__ = [
    "ENTRY_BYTES",
    "FULL_REACH",
    "MOST_NAMED",
    "SILENT",
    "SUPPORT",
    "UNNAMED",
    "chance_of",
    "checked_levels",
    "entries",
    "fits",
    "from_support",
    "levels_at",
    "reply_of",
    "reply_to",
]

MOST_NAMED = 256  # in one reply of an open epoch
_ENTRY = struct.Struct("<HB")


def chance_of(level: int, whole: int) -> int:
    """A level's chance, in so many parts and rounded down. It is the same on every machine."""
    return math.isqrt(math.isqrt(math.isqrt(whole**8 >> level))) if level < FULL_REACH else 0


SUPPORT = tuple(chance_of(level, UNIT) for level in range(UNNAMED + 1))  # as traces show a level


def reply_to(
    places: Iterable[int],
    weights: Sequence[float],
    reach: int = FULL_REACH,
    candidates: int = 1 << 16,
) -> bytes:
    """The reply in which each of these, of so many candidates, has its share of the weights."""
    try:
        return _levels.pack(array("H", places), *with_total(weights), reach, candidates)
    except (ValueError, OverflowError) as error:
        raise RuleError(str(error)) from None


def reply_of(named: Iterable[tuple[int, int]]) -> bytes:
    """The reply with these places and levels, less any that are `UNNAMED`."""
    return b"".join([_ENTRY.pack(*each) for each in named if each[1] != UNNAMED])


def entries(reply: bytes) -> list[tuple[int, int]]:
    """Each place that a reply names, with its level."""
    return list(_ENTRY.iter_unpack(reply))
