"""Turns a scorer's weights into support: whole shares of one unit. It imports no NumPy."""

import math
from array import array
from collections.abc import Sequence

from concordance.merge.errors import RuleError

UNIT = 1024  # as in unit.h. It is also a whole vote.


def scale(weights: Sequence[float]) -> list[int]:
    """Returns floor(1024 * weight / total) for each weight, or zeros if the total is zero."""
    try:
        values, total = with_total(weights)
    except (TypeError, OverflowError):
        raise RuleError("each weight must be a number that a float can hold") from None
    if not (math.isfinite(total) and min(values, default=0) >= 0):
        raise RuleError("each weight must be finite and not negative")
    return [int(value / total * UNIT) if value else 0 for value in values]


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
