"""The rank of a guide's bar, against a search of every group of givers."""

from itertools import combinations

import numpy as np
import pytest

from concordance.merge import gifts
from concordance.merge.gifts import rank_among
from concordance.merge.rank import fewest_questions, rank


def rank_for(cases, alpha=0.2):
    return rank(cases, alpha) if cases >= fewest_questions(alpha) else 0


def by_search(givers, nameless, budget):
    """The place among all the cases at which some group's absence first sets the bar."""
    names, places = sorted(set(givers) - {""}), []
    for liars in (e for count in range(budget + 1) for e in combinations(names, count)):
        left = [at for at, each in enumerate(givers) if each not in liars]
        own = rank_for(nameless + sum(givers[at] != "" for at in left))
        places.append(left[own - 1] + 1 if own else 0)
    return min(places)


@pytest.mark.parametrize("is_exact", [True, False])
def test_the_rank_is_the_least_that_any_group_of_liars_would_leave(monkeypatch, is_exact):
    monkeypatch.setattr(gifts, "_RANKS_TRIED", 10_000 if is_exact else 3)
    dice, found = np.random.default_rng(0), set()
    for _ in range(150):
        names = ["", *"abcdef"][: dice.integers(1, 8)]
        drawn = dice.choice(len(names), dice.integers(400), p=dice.dirichlet(np.ones(len(names))))
        ease = dice.normal(0, dice.choice([0, 2]), len(names))[drawn] + dice.normal(size=len(drawn))
        givers = [names[each] for each in drawn[ease.argsort()]]
        terms = givers, givers.count("") * 4 // 5, int(dice.integers(4))
        got, wanted = rank_among(*terms, rank_for), by_search(*terms)
        assert got == wanted if is_exact else got <= wanted
        found.add(got)
    assert len(found) > 30


def test_givers_whose_patients_are_alike_cost_less_than_leaving_out_the_largest():
    dice, shares = np.random.default_rng(0), np.geomspace(1, 10, 40)
    givers = [f"{each}" for each in dice.choice(40, 9_000, p=shares / shares.sum())]
    largest = np.sort(np.unique(givers, return_counts=True)[1])[-8:].sum()
    assert rank_among(givers, 0, 8, rank) > 1.3 * rank(9_000 - largest)
