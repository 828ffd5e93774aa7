"""The few statistics that reports on a running cluster share."""

import math
from collections.abc import Sequence


def percentile(ordered: Sequence[float], share: float) -> float:
    """The nearest rank, with no interpolation, so that an infinite wait stays infinite."""
    return ordered[max(math.ceil(round(share * len(ordered), 6)), 1) - 1] if ordered else math.nan


def mean(values: Sequence[float]) -> float:
    """The mean, or NaN if there are no values."""
    return sum(values) / len(values) if values else math.nan
