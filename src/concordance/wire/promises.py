"""How a promised coverage is written for a person. The page's results.js agrees."""

import math


def as_promised(coverage: float) -> str:
    """In percent, and never rounded up. The first rounding only undoes a float's error."""
    return f"{math.floor(round(coverage * 1e6, 6)) / 1e4:g}%"
