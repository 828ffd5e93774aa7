"""Turns a scorer's weights into support, and checks support that a node sent.

A node has one unit of support to spend on a question, however many candidates there are. This
module imports no NumPy, since every node loads it.
"""

import math
import struct
from array import array
from collections.abc import Sequence

UNIT = 1024


def scale(weights: Sequence[float]) -> list[int]:
    """Returns floor(1024 * weight / total) for each weight, or zeros if the total is zero."""
    values = array("d", weights)
    if not all(map(math.isfinite, values)) or min(values, default=0) < 0:
        raise ValueError("each weight must be finite and not negative")
    if max(values, default=0) > 2.0**900:
        # The total could overflow. Dividing by a power of two changes no share.
        values = array("d", [value / 2.0**100 for value in values])
    total = math.fsum(values)  # rounded once, so the candidates' order can't change it
    if total == 0:
        return [0] * len(values)
    return [int(value / total * UNIT) for value in values]


def pack(weights: Sequence[float], step: int = 1) -> bytes:
    """Scales weights, rounds each down to a multiple of `step`, and encodes them as a reply."""
    support = scale(weights)
    if step > 1:
        support = [value - value % step for value in support]
    return struct.pack(f"<{len(support)}H", *support)


def fits(reply: bytes, candidates: int) -> bool:
    """Whether a reply has one value for each candidate, and spends at most one unit."""
    return len(reply) == 2 * candidates and sum(struct.unpack(f"<{candidates}H", reply)) <= UNIT
