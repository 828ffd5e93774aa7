"""Turns a scorer's weights into support, and checks support that a node sent.

A node has one unit of support to spend on a question, however many candidates there are. This
module imports no NumPy, since every node loads it.
"""

import math
import struct
from array import array
from collections.abc import Sequence

from concordance.merge._scaling import UNIT, fits, shares
from concordance.merge.errors import RuleError

__all__ = ["UNIT", "fits", "pack", "scale"]


def scale(weights: Sequence[float]) -> list[int]:
    """Returns floor(1024 * weight / total) for each weight, or zeros if the total is zero."""
    reply = pack(weights)
    return list(struct.unpack(f"<{len(reply) // 2}H", reply))


def pack(weights: Sequence[float], step: int = 1) -> bytes:
    """Scales weights, rounds each down, and encodes them as a reply.

    Support under 32 is exact, since a cap lies there. Steps are 2 from 32, 4 from 64 and so on,
    but never more than `step`.
    """
    reply = shares(*with_total(weights), step)
    if reply is None:
        raise RuleError("each weight must be finite and not negative")
    return reply


def with_total(weights: Sequence[float]) -> tuple["array[float]", float]:
    """Weights in the same proportions, and their total. That is not finite if any of them isn't."""
    values = array("d", weights)
    try:
        return values, math.fsum(values)  # rounded once, so the candidates' order can't change it
    except OverflowError:
        # Dividing by a power of two changes no share. A negative weight must not round to zero.
        return with_total([value / 2**64 if value > 0 else max(value, -1) for value in values])
    except ValueError:
        return values, math.nan  # infinities of both signs
