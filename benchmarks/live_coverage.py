"""The delay and the false alarms of `coverage_low` and `questions_unusual`, by simulation.

    python benchmarks/live_coverage.py [RUNS]

It drives the hub's own alarms and interval on made-up outcomes, and looks after every answer.
"""

import random
import sys
from statistics import median, quantiles

from concordance.hub.answering.live_watch import (
    NEWEST_SAMPLED,
    UnusualShare,
    coverage_of,
    misses_too_often,
)
from concordance.hub.ledger.confirmations import Confirmation
from concordance.merge.binomial import wilson_interval
from concordance.wire.api import Candidate

ALPHA = 0.05
HIT, MISS = (Confirmation("", Candidate("x"), covered, "", False) for covered in (True, False))
# The chances that a hit is confirmed, and that a miss is.
CONFIRMING = {
    "all": (1, 1),
    "30% at random": (0.3, 0.3),
    "misses, and 10% of hits": (0.1, 1),
    "hits, and 10% of misses": (1, 0.1),
}


def outcomes(dice, count, coverage, chances):
    hits = (dice.random() < coverage for _ in range(count))
    return [(MISS, HIT)[hit] if dice.random() < chances[not hit] else None for hit in hits]


def first_alarm(sampled, start=0):
    """How many answers after `start` it takes. Only a confirmed miss can raise the alarm."""
    for end in range(start + 1, len(sampled) + 1):
        window = sampled[max(end - NEWEST_SAMPLED, 0) : end]
        if sampled[end - 1] is MISS and misses_too_often(window, ALPHA):
            return end - start
    return None


def plain_test_alarms(sampled):
    """The rival: an interval from the confirmed answers alone, looked at after each."""
    covered = confirmed = 0
    for each in filter(None, sampled):
        covered, confirmed = covered + each.covered, confirmed + 1
        if wilson_interval(covered, confirmed)[1] < 1 - ALPHA:
            return True
    return False


def delays(found):
    if 10 * found.count(None) > len(found):
        return f"missed in {found.count(None) / len(found):.0%}"
    found = [each or sys.maxsize for each in found]
    return f"{median(found):.0f} ({quantiles(found, n=10, method='inclusive')[-1]:.0f})"


def first_unusual(dice, before, share, most):
    watch = UnusualShare()
    for number in range(-before, most):
        watch.observe(str(number), dice.random() < (0.01 if number < 0 else share))
        if watch.alarm.rejected:
            return number + 1
    return None


def main(runs):
    dice = random.Random(0)
    print(f"Coverage of exactly 95%: {5 * runs} runs of {NEWEST_SAMPLED} sampled answers")
    for name, chances in CONFIRMING.items():
        made = [outcomes(dice, NEWEST_SAMPLED, 1 - ALPHA, chances) for _ in range(5 * runs)]
        figures = list(map(coverage_of, made))
        print(
            f"  {name}: {sum(first_alarm(each) is not None for each in made)} false alarms,",
            f"against {sum(map(plain_test_alarms, made))} for the plain test; median share",
            f"{median(each.share for each in figures):.1%}, from",
            f"{median(each.low for each in figures):.1%} to",
            f"{median(each.high for each in figures):.1%}; the interval held in",
            f"{sum(each.low <= 1 - ALPHA <= each.high for each in figures) / len(made):.1%}",
        )
    print(f"Sampled answers until coverage_low, after 500 at 97%: median (90th centile) of {runs}")
    for name, chances in CONFIRMING.items():
        cells = []
        for coverage in 0.9, 0.8, 0.5, 0.01:
            made = (
                outcomes(dice, 500, 0.97, chances) + outcomes(dice, 2_000, coverage, chances)
                for _ in range(runs)
            )
            cells.append(f"{coverage:.0%}: {delays([first_alarm(each, 500) for each in made])}")
        print(f"  {name}: {', '.join(cells)}")
    print(f"Questions until questions_unusual, after 500 at 1%: {runs} runs of up to 20,000")
    for share in 0.01, 0.05, 0.1, 0.2, 0.5, 1:
        found = [first_unusual(dice, 500, share, 20_000) for _ in range(runs)]
        print(f"  {share:.0%} unusual: {runs - found.count(None)} alarms, {delays(found)}")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 200)
