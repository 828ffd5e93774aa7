"""Replies that name a few of many candidates. A candidate that is not named has no support.

A sparse reply is pairs of little-endian uint16: a candidate's place and its support. Places rise,
and no support is zero. This module imports no NumPy, since every node loads it.
"""

import struct
from collections.abc import Sequence

from concordance.merge._sparse import at_places, compact, expand, fits_sparse, gather
from concordance.merge.errors import RuleError
from concordance.merge.scaling import pack

__all__ = [
    "MOST_NAMED",
    "PAIR_BYTES",
    "compact",
    "expand",
    "fits_sparse",
    "gather",
    "pack_sparse",
    "pairs",
]

MOST_NAMED = 50  # in one reply of an open epoch
PAIR_BYTES = 4


def pack_sparse(places: Sequence[int], weights: Sequence[float], step: int = 1) -> bytes:
    """Scales the weights of the candidates at `places`, as `pack` does, into a sparse reply."""
    if not len(weights) == len(places) == len(set(places)) <= MOST_NAMED:
        raise RuleError(f"a reply names at most {MOST_NAMED} candidates, each once with a weight")
    return at_places(pack(weights, step), tuple(places))


def pairs(reply: bytes) -> list[tuple[int, int]]:
    """Each place that a sparse reply names, with its support."""
    return list(struct.iter_unpack("<HH", reply))
