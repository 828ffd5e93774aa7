"""The few statistics that reports on a running cluster share."""

import math
from collections.abc import Sequence
from statistics import NormalDist


def percentile(ordered: Sequence[float], share: float) -> float:
    """The nearest rank, with no interpolation, so that an infinite wait stays infinite."""
    return ordered[max(math.ceil(round(share * len(ordered), 6)), 1) - 1] if ordered else math.nan


def mean(values: Sequence[float]) -> float:
    """The mean, or NaN if there are no values."""
    return sum(values) / len(values) if values else math.nan


def wilson_interval(hits: int, trials: int) -> tuple[float, float]:
    """At 95% confidence."""
    if not trials:
        return 0.0, 1.0
    z = NormalDist().inv_cdf(0.975)
    centre, total = hits + z * z / 2, trials + z * z
    spread = z * math.sqrt(hits * (trials - hits) / trials + z * z / 4)
    return max(0, (centre - spread) / total), min(1, (centre + spread) / total)
