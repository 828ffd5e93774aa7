"""The rank of the calibration score that becomes a group's cutoff.

The textbook rank, floor(alpha * (n + 1)), covers 1 - alpha only on average over calibrations.
Liars can push coverage down to exactly the honest group's, so this rank is lower: all but one
calibration in a thousand cover at least 1 - alpha.

That is a claim about one group of honest nodes and one cap. Whoever mutes nodes or chooses the
cap picks among many, and liars can steer the pick. `paid_rank` makes the claim hold for all of
them at once, so the pick may depend on anything.
"""

import decimal
import math
from decimal import Decimal
from functools import lru_cache
from typing import SupportsFloat

from concordance.merge.errors import RuleError

RISK = Decimal("0.001")
_LEAST_LEFT = Decimal("0.00004")
_RANK_THAT_CAN_SPARE_ONE = 10
# Floats underflow past 14,000 questions, and exact fractions take seconds at 100,000.
_ARITHMETIC = decimal.Context(prec=80, Emin=decimal.MIN_EMIN, Emax=decimal.MAX_EMAX)


def rank(questions: int, alpha: float = 0.05) -> int:
    """Returns the largest r with P(Binomial(questions, alpha) < r) <= 0.001."""
    fewest = fewest_questions(alpha)
    if questions < fewest:
        raise RuleError(
            f"a miss rate of {alpha} needs at least {fewest} calibration questions, not {questions}"
        )
    return _rank_at(RISK, questions, alpha)[0]


@lru_cache(maxsize=256)
def paid_rank(
    questions: int,
    alpha: float,
    *,
    nodes: int,
    budget: int,
    muted: int,
    discounted: int = 0,
    parts: int = 1,
) -> int:
    """The rank with so many nodes left out. It is 0 if the questions are too few.

    The risk is divided into `parts`, of which this cap has one. What follows divides that one.

    Fix any `nodes - budget` honest nodes. If k of them are left out, coverage rests on the others,
    which are one of C(nodes - budget, k) groups. With none left out, the rank is `rank`'s. That
    uses a little less than the risk of 0.001, since ranks are whole numbers. What it leaves is
    divided among the values of k, and then among the groups. So the chances that any of them covers
    too little add up to 0.001 at most.

    For some numbers of questions next to nothing would be left, and muting would cost much more
    than with one question fewer. The first rank is then one lower.
    """
    if muted > budget:
        raise RuleError(f"at most {budget} nodes may be muted, not {muted}")
    kept_back = _LEAST_LEFT if rank(questions, alpha) >= _RANK_THAT_CAN_SPARE_ONE else 0
    with decimal.localcontext(_ARITHMETIC):
        free, used = _rank_at((RISK - kept_back) / parts, questions, alpha)
        honest, fifth = nodes - budget, (RISK / parts - used) / 5

        def of_one_group(count: int) -> Decimal:
            """Attacks end with a budget left out, so that case gets as much as all below it."""
            if count > budget:
                return fifth / (honest - budget) / math.comb(honest, count)
            return 2 * fifth / (1 if count == budget else budget) / math.comb(honest, count)

        risks = list(map(of_one_group, range(1, min(muted + discounted, honest) + 1)))
        return min(free, _rank_at(min(risks), questions, alpha)[0]) if risks else free


def parts_after(rescored: int) -> int:
    """An epoch has one of so many parts of the risk, once so many changes have been tried.

    All that hubs calibrate by themselves, from one operator's calibration to the next, shares one
    risk of 0.001. The nth change has under 1 / (2.64 n^1.5) of it, and those add up to less than 1.
    A liar's changes only raise n, so no timing of them gives the honest rows a larger share.
    """
    return math.isqrt(7 * rescored**3) + 1


def _rank_at(risk: Decimal, questions: int, alpha: float) -> tuple[int, Decimal]:
    """The largest r with P(Binomial(questions, alpha) < r) <= risk, and that chance."""
    with decimal.localcontext(_ARITHMETIC):
        miss = Decimal(str(alpha))
        exactly, fewer, misses = (1 - miss) ** int(questions), Decimal(0), 0
        while fewer + exactly <= risk:
            fewer += exactly
            exactly = exactly * (int(questions) - misses) * miss / ((misses + 1) * (1 - miss))
            misses += 1
        return misses, fewer


def fewest_questions(alpha: float = 0.05, parts: int = 1) -> int:
    """Returns the fewest calibration questions for a rank of 1, with one part of the risk."""
    check_alpha(alpha)
    with decimal.localcontext(_ARITHMETIC):
        hit, risk = 1 - Decimal(str(alpha)), RISK / parts
        below = int(risk.ln() / hit.ln())
        return below if hit**below <= risk else below + 1


def check_alpha(alpha: float) -> None:
    """Refuses a miss rate under 1e-9, or of 1 or more."""
    if not (isinstance(alpha, SupportsFloat) and 1e-9 <= alpha < 1):
        raise RuleError(f"the miss rate alpha must be at least 1e-9 and under 1, not {alpha!r}")
