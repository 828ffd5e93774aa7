"""Tests that something happens too often, which stay valid however often they are looked at.

A test bets on a rate above its null, starting a new bet at every question, as trouble may begin at
any time. Under the null each bet is a supermartingale. So by Ville's inequality, bets whose stakes
add up to 1 ever reach 1 / `RISK` with a chance of at most `RISK`.
"""

from concordance.merge.binomial import running_chances

RISK = 0.005
_RISES = (0.05, 0.2, 0.5)  # the bets: how far the rate has gone from the null towards 1
_CEILING = 1e3 / RISK  # so that an alert ends soon after its cause does


class RateAlarm:
    """Holds the evidence that a rate is above `null`, as the wealth won by bets."""

    def __init__(self, null: float) -> None:
        self._null = null
        self._wealth = dict.fromkeys(_RISES, 0.0)

    @property
    def rejected(self) -> bool:
        """Whether it has happened too often to be chance."""
        return sum(self._wealth.values()) >= 1 / RISK

    def bet(self, happened: bool, stake: float) -> None:
        """Adds one outcome to the evidence, for a risk of `stake` times `RISK`."""
        for rise, wealth in self._wealth.items():
            gain = 1 + rise * (1 - self._null) / self._null if happened else 1 - rise
            self._wealth[rise] = min((wealth + stake / len(_RISES)) * gain, _CEILING)


class CoverageAlarm(RateAlarm):
    """For spot checks, which draw again and again from one pool, and so measure its own miss rate.

    By chance that can be above alpha. The null is therefore the highest miss rate that a sound
    epoch gives a pool of this size, but for a chance of `RISK`.
    """

    def __init__(self, alpha: float, pool_size: int) -> None:
        super().__init__(_highest_sound_miss_rate(alpha, pool_size))
        self._seen = 0

    def observe(self, covered: bool) -> None:
        """Adds one spot check's outcome to the evidence."""
        self._seen += 1
        self.bet(not covered, 1 / (self._seen * (self._seen + 1)))


def _highest_sound_miss_rate(alpha: float, size: int) -> float:
    """The upper `RISK` quantile of Binomial(size, alpha), as a share, and at least alpha."""
    chances = enumerate(running_chances(size, alpha))
    misses = next((count for count, at_most in chances if at_most >= 1 - RISK), size)
    return max(alpha, misses / size)
