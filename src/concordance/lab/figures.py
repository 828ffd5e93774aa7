"""The few statistics that reports on a running cluster share."""

import math
from collections.abc import Sequence
from statistics import NormalDist


def percentile(ordered: Sequence[float], share: float) -> float:
    """The nearest rank, with no interpolation, so that an infinite wait stays infinite."""
    return ordered[max(math.ceil(round(share * len(ordered), 6)), 1) - 1] if ordered else math.nan


def mean(values: Sequence[float]) -> float:
    return sum(values) / len(values) if values else math.nan


def wilson_interval(hits: int, trials: int, confidence: float = 0.95) -> tuple[float, float]:
    if not trials:
        return 0.0, 1.0
    z = NormalDist().inv_cdf((1 + confidence) / 2)
    centre = hits + z * z / 2
    spread = z * math.sqrt(hits * (trials - hits) / trials + z * z / 4)
    return max(0, (centre - spread) / (trials + z * z)), min(
        1, (centre + spread) / (trials + z * z)
    )


def binomial_at_most(hits: int, trials: int, chance: float) -> float:
    """P(Binomial(trials, chance) <= hits), for a chance strictly between 0 and 1."""
    return sum(
        math.exp(
            math.lgamma(trials + 1)
            - math.lgamma(count + 1)
            - math.lgamma(trials - count + 1)
            + count * math.log(chance)
            + (trials - count) * math.log1p(-chance)
        )
        for count in range(hits + 1)
    )
