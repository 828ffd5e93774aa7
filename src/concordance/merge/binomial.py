"""The binomial distribution in floats, for tests of coverage. The rank needs more digits."""

import math
from collections.abc import Iterator
from itertools import accumulate, islice
from statistics import NormalDist


def running_chances(trials: int, chance: float) -> Iterator[float]:
    """P(Binomial(trials, chance) <= k) for k from 0, for a chance strictly between 0 and 1."""

    def exactly(hits: int) -> float:
        ways = math.lgamma(trials + 1) - math.lgamma(hits + 1) - math.lgamma(trials - hits + 1)
        return math.exp(ways + hits * math.log(chance) + (trials - hits) * math.log1p(-chance))

    return accumulate(map(exactly, range(trials + 1)))


def binomial_at_most(hits: int, trials: int, chance: float) -> float:
    """The probability of `hits` or fewer in `trials`, each with this chance."""
    return next(islice(running_chances(trials, chance), hits, None))


def wilson_interval(hits: int, trials: int) -> tuple[float, float]:
    """At 95% confidence."""
    if not trials:
        return 0.0, 1.0
    z = NormalDist().inv_cdf(0.975)
    centre, total = hits + z * z / 2, trials + z * z
    spread = z * math.sqrt(hits * (trials - hits) / trials + z * z / 4)
    return max(0, (centre - spread) / total), min(1, (centre + spread) / total)
