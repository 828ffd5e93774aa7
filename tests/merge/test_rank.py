from fractions import Fraction
from functools import partial
from itertools import combinations
from math import comb

import pytest

from concordance import ConcordanceError
from concordance.merge.rank import fewest_questions, paid_rank, rank


def chance_of_fewer(misses, questions, alpha):
    """P(Binomial(questions, alpha) < misses), with no rounding."""
    miss, whole = Fraction(alpha).as_integer_ratio()
    hit = whole - miss
    ways = sum(comb(questions, k) * miss**k * hit ** (misses - k) for k in range(misses))
    return Fraction(ways * hit ** (questions - misses), whole**questions)


def is_the_largest_safe_rank(found, questions, alpha):
    safe, unsafe = (chance_of_fewer(each, questions, alpha) for each in (found, found + 1))
    return safe <= Fraction(1, 1000) < unsafe


def test_p1_rank_equals_exact_fractions_from_135_to_3000():
    assert [n for n in range(135, 3001) if not is_the_largest_safe_rank(rank(n), n, "0.05")] == []


@pytest.mark.parametrize(
    ("questions", "alpha"),
    [(20_000, "0.05"), (700, "0.01"), (66, "0.1"), (500, "0.5"), (3, "0.9"), (900, "0.123456789")],
)
def test_rank_is_exact_for_other_sizes_and_miss_rates(questions, alpha):
    assert is_the_largest_safe_rank(rank(questions, float(alpha)), questions, alpha)


@pytest.mark.long
def test_rank_is_exact_at_100000():
    assert is_the_largest_safe_rank(rank(100_000), 100_000, "0.05")


def test_known_ranks():
    assert (fewest_questions(), rank(135), rank(2000)) == (135, 1, 71)


@pytest.mark.parametrize("questions", [134, 0, -1])
def test_p1_too_few_questions_are_refused(questions):
    with pytest.raises(ConcordanceError, match="at least 135"):
        rank(questions)


@pytest.mark.parametrize("alpha", [0, 1, -0.1, 5, float("nan")])
def test_a_miss_rate_out_of_range_is_refused(alpha):
    with pytest.raises(ValueError, match="alpha"):
        rank(2000, alpha)


@pytest.mark.parametrize("questions", [135, 300, 1000, 2500])
@pytest.mark.parametrize(("nodes", "budget"), [(4, 0), (7, 2), (40, 8)])
def test_p1_the_risks_of_all_groups_add_up_to_a_thousandth(questions, nodes, budget):
    paid = partial(paid_rank, questions, 0.05, nodes=nodes, budget=budget)
    ranks = [paid(muted=0, discounted=count) for count in range(nodes + 1)]
    assert ranks == sorted(ranks, reverse=True)  # so leaving liars out too only lowers a cutoff
    assert ranks == [
        paid(muted=min(n, budget), discounted=max(n - budget, 0)) for n in range(nodes + 1)
    ]
    risks = (chance_of_fewer(each, questions, Fraction(1, 20)) for each in ranks)
    assert sum(comb(nodes - budget, out) * e for out, e in enumerate(risks)) <= Fraction(1, 1000)
    assert ranks[0] == rank(questions)


def test_more_questions_never_make_muting_much_dearer():
    ranks = [paid_rank(n, 0.05, nodes=40, budget=8, muted=8) for n in range(2400, 2460)]
    assert all(later >= earlier - 3 for earlier, later in combinations(ranks, 2))
