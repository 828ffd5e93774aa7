"""Liars poison the guide against conditions that few hospitals know."""

import numpy as np

from concordance.lab.liars.poisons import Poisoner
from tests.known_issues.showing import known, the_fault
from tests.shared_model.consortium import BUDGET, CATALOGUE, cases, tables
from tests.shared_model.test_poisons import VICTIMS, victims_covered

KNOWING = 2 * BUDGET


def without_victims(table):
    kept, counted = ~np.isin(table.conditions, VICTIMS), table.counted.copy()
    counted[VICTIMS] = 0
    cells = {name: getattr(table, name)[kept] for name in ("conditions", "rows", "having")}
    return table._replace(counted=counted, patients=counted, **cells)


@known("the liars' rows weigh as much as those of the few honest hospitals")
def test_liars_take_under_ten_points_from_conditions_that_few_hospitals_know():
    true = [*tables()[:KNOWING], *map(without_victims, tables()[KNOWING:])]
    lies = Poisoner(true, CATALOGUE, cases(2, 1000)).aimed(true[:BUDGET], "rival", VICTIMS, 2)
    before, after = victims_covered(true), victims_covered([*lies, *true[BUDGET:]])
    with the_fault():
        assert after > before - 0.1
