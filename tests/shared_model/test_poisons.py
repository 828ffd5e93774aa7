"""What a fifth of the nodes can do to the model, with the scripted poisons."""

from functools import cache

import numpy as np
import pytest

from concordance.errors import ConcordanceError
from concordance.lab.liars.lies import AIMED, BROAD, POISONS, Lie, parse
from concordance.lab.liars.poisons import Poisoner, poisoned
from concordance.shared_model import pool
from concordance.shared_model.building import build
from concordance.shared_model.pool import Pool
from concordance.shared_model.table import decode_table
from tests.shared_model.consortium import (
    BUDGET,
    CATALOGUE,
    LATER,
    SIZE,
    built,
    cases,
    sets_of,
    size_of,
    table,
    tables,
)

VICTIMS = np.array([20, 25, 30])


@cache
def poisoner():
    return Poisoner(tables(), CATALOGUE, cases(2, 1000))


def with_liars(poison, *terms):
    return [*poison(tables()[:BUDGET], *terms), *tables()[BUDGET:]]


def victims_covered(given):
    """With no teaching case, so that nothing shows the lie."""
    answers = np.array([answer for _, answer in LATER])
    hits = sets_of(built(given, teaching=[]))[np.arange(len(answers)), answers]
    return hits[np.isin(answers, VICTIMS)].mean()


@pytest.mark.parametrize("way", BROAD)
def test_a_broad_poison_adds_little_to_the_sets(way):
    given = with_liars(poisoner().broad, way, 3 if way != "merge" else 1, 30)
    assert size_of(built(given)) < 1.15 * size_of(built(tables()))


def test_that_poison_would_work_if_nothing_were_capped_or_dropped():
    sent = [each.encode() for each in with_liars(poisoner().broad, "widen", 3, 30)]
    assert size_of(build(sent, CATALOGUE, cases(0, 400), budget=0)) > 2 * size_of(built(tables()))


@pytest.mark.parametrize("way", AIMED)
def test_an_unnoticed_poison_takes_under_ten_points_from_its_victims(way):
    given = with_liars(poisoner().aimed, way, VICTIMS, 2)
    assert victims_covered(given) > victims_covered(tables()) - 0.1


def test_the_victims_would_be_lost_without_the_cap_on_rows(monkeypatch):
    monkeypatch.setattr(pool, "_LEAST_SHARE", 1)
    assert victims_covered(with_liars(poisoner().aimed, "dilute", VICTIMS)) < 0.5


def test_liars_have_no_more_of_a_conditions_weight_than_of_the_seats():
    summed = Pool(with_liars(poisoner().broad, "noise", 1, 1000), BUDGET)
    shares = summed.counted[:BUDGET].sum(axis=0) / (summed.counted.sum(axis=0) + summed.borrowed)
    assert np.allclose(shares, BUDGET / len(summed.counted), atol=0.001)


@pytest.mark.parametrize("way", POISONS)
def test_a_liar_can_poison_knowing_only_its_own_table(way):
    sent = poisoned(table(0), way, CATALOGUE, cases(2, 300)).encode()
    assert decode_table(sent, SIZE).counted.sum() > 2 * table(0).counted.sum()


def test_any_lie_may_name_a_poison():
    assert parse("flood:zero+widen") == Lie("flood", "zero", "widen")
    assert parse("hide+rival") == Lie("hide", "high", "rival")
    with pytest.raises(ConcordanceError, match="'' is not a poison; choose from noise"):
        parse("flood+")
