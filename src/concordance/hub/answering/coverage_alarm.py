"""A test that coverage has fallen, which stays valid however often it is looked at.

Questions are drawn again and again from one pool, so what they measure is the pool's own miss
rate. By chance that can be above alpha. The null is therefore the highest miss rate that a sound
epoch gives a pool of this size, but for a chance of `RISK`.

Against that null, the test bets on a higher miss rate, starting a new bet at every question, as
liars may begin at any time. The stakes add up to 1, so the total is a supermartingale under the
null, and by Ville's inequality it ever reaches 1 / `RISK` with a chance of at most `RISK`.
"""

from concordance.merge.binomial import running_chances

RISK = 0.005
_RISES = (0.05, 0.2, 0.5)  # the bets: how far the miss rate has gone from the null towards 1
_CEILING = 1e3 / RISK  # so that an alert ends soon after the misses do


class CoverageAlarm:
    """Holds the evidence against one epoch's coverage, as the wealth won by bets on misses."""

    def __init__(self, alpha: float, pool_size: int) -> None:
        self._null = _highest_sound_miss_rate(alpha, pool_size)
        self._wealth = dict.fromkeys(_RISES, 0.0)
        self._seen = 0

    @property
    def rejected(self) -> bool:
        """Whether the misses so far are too many to be chance."""
        return sum(self._wealth.values()) >= 1 / RISK

    def observe(self, covered: bool) -> None:
        """Adds one spot check's outcome to the evidence."""
        self._seen += 1
        stake = 1 / (self._seen * (self._seen + 1) * len(_RISES))
        for rise, wealth in self._wealth.items():
            gain = 1 - rise if covered else 1 + rise * (1 - self._null) / self._null
            self._wealth[rise] = min((wealth + stake) * gain, _CEILING)


def _highest_sound_miss_rate(alpha: float, size: int) -> float:
    """The upper `RISK` quantile of Binomial(size, alpha), as a share, and at least alpha."""
    chances = enumerate(running_chances(size, alpha))
    misses = next((count for count, at_most in chances if at_most >= 1 - RISK), size)
    return max(alpha, misses / size)
