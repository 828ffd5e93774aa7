"""Liars poison the guide against conditions that few hospitals know."""

import numpy as np
import pytest

from concordance.lab.liars.lies import AIMED
from concordance.lab.liars.poisons import Poisoner
from concordance.shared_model.model import Model
from tests.shared_model.consortium import (
    ANSWERS,
    BUDGET,
    CATALOGUE,
    LATER,
    TEACHING,
    built,
    cases,
    sets_of,
    tables,
)
from tests.shared_model.test_poisons import VICTIMS

KNOWING = 2 * BUDGET


def without_victims(table):
    kept, counted = ~np.isin(table.conditions, VICTIMS), table.counted.copy()
    counted[VICTIMS] = 0
    cells = {name: getattr(table, name)[kept] for name in ("conditions", "rows", "having")}
    return table._replace(counted=counted, patients=counted, **cells)


def victims_covered(given):
    """Without the ceiling, and with it. No victim teaches, so that nothing shows the lie."""
    made = built(given, [each for each in TEACHING if each[1] not in VICTIMS])
    model, theirs = Model(made.encoded), np.flatnonzero(np.isin(ANSWERS, VICTIMS))
    hits = sets_of(made)[theirs, ANSWERS[theirs]]
    logs = np.array([model.log_chances(LATER[each][0])[ANSWERS[each]] for each in theirs])
    return np.array([hits.mean(), (hits | (logs >= made.ceilings[ANSWERS[theirs]])).mean()])


@pytest.mark.parametrize("way", AIMED)
def test_liars_take_under_ten_points_from_conditions_that_few_hospitals_know(way):
    true = [*tables()[:KNOWING], *map(without_victims, tables()[KNOWING:])]
    lies = Poisoner(true, CATALOGUE, cases(2, 1000)).aimed(true[:BUDGET], way, VICTIMS, 2)
    before, after = victims_covered(true), victims_covered([*lies, *true[BUDGET:]])
    assert after[1] > before[1] - 0.1
    assert after[0] < before[0] - 0.1  # so the poison would work
