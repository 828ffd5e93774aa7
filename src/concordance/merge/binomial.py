"""The binomial distribution in floats, for tests of coverage. The rank needs more digits."""

import math
from collections.abc import Iterator
from itertools import accumulate, islice


def running_chances(trials: int, chance: float) -> Iterator[float]:
    """P(Binomial(trials, chance) <= k) for k from 0, for a chance strictly between 0 and 1."""

    def exactly(hits: int) -> float:
        ways = math.lgamma(trials + 1) - math.lgamma(hits + 1) - math.lgamma(trials - hits + 1)
        return math.exp(ways + hits * math.log(chance) + (trials - hits) * math.log1p(-chance))

    return accumulate(map(exactly, range(trials + 1)))


def binomial_at_most(hits: int, trials: int, chance: float) -> float:
    """The probability of `hits` or fewer in `trials`, each with this chance."""
    return next(islice(running_chances(trials, chance), hits, None))
