"""The rank of the calibration score that becomes a group's cutoff.

The textbook rank, floor(alpha * (n + 1)), covers 1 - alpha only on average over calibrations.
Liars can push coverage down to exactly the honest group's, so this rank is lower: all but one
calibration in a thousand cover at least 1 - alpha.
"""

import decimal
from decimal import Decimal

from concordance.merge.errors import RuleError

RISK = Decimal("0.001")
# Floats underflow past 14,000 questions, and exact fractions take seconds at 100,000.
_ARITHMETIC = decimal.Context(prec=80, Emin=decimal.MIN_EMIN, Emax=decimal.MAX_EMAX)


def rank(questions: int, alpha: float = 0.05) -> int:
    """Returns the largest r with P(Binomial(questions, alpha) < r) <= 0.001."""
    fewest = fewest_questions(alpha)
    if questions < fewest:
        raise RuleError(
            f"a miss rate of {alpha} needs at least {fewest} calibration questions, not {questions}"
        )
    with decimal.localcontext(_ARITHMETIC):
        miss = Decimal(str(alpha))
        exactly = at_most = (1 - miss) ** int(questions)
        misses = 0
        while at_most <= RISK:
            exactly = exactly * (int(questions) - misses) * miss / ((misses + 1) * (1 - miss))
            at_most += exactly
            misses += 1
        return misses


def fewest_questions(alpha: float = 0.05) -> int:
    """Returns the fewest calibration questions for which the rank is at least 1."""
    check_alpha(alpha)
    with decimal.localcontext(_ARITHMETIC):
        hit = 1 - Decimal(str(alpha))
        below = int(RISK.ln() / hit.ln())
        return below if hit**below <= RISK else below + 1


def check_alpha(alpha: float) -> None:
    if not 1e-9 <= alpha < 1:
        raise RuleError(f"the miss rate alpha must be at least 1e-9 and under 1, not {alpha}")
