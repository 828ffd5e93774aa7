"""Liars poison the guide against chosen conditions, where sets are too large to leave room."""

import numpy as np

from concordance.lab.liars.poisons import Poisoner
from concordance.shared_model.model import Model
from tests.known_issues.showing import known, the_fault
from tests.shared_model.consortium import BUDGET, CATALOGUE, built, cases, tables
from tests.shared_model.test_chosen_victims import KNOWING, without_victims
from tests.shared_model.test_poisons import VICTIMS

TEACHING, LATER = (cases(seed, count, told=0.3) for seed, count in ((0, 400), (1, 4000)))


def victims_covered(given):
    made = built(given, [each for each in TEACHING if each[1] not in VICTIMS])
    model, answers = Model(made.encoded), np.array([answer for _, answer in LATER])
    logs = np.array([model.log_chances(each)[answer] for each, answer in LATER])
    hits = logs >= np.minimum(np.quantile(logs, 0.05), made.ceilings[answers])
    return hits[np.isin(answers, VICTIMS)].mean()


@known("ceilings are lowered only while the mean set has at most five conditions")
def test_liars_take_under_ten_points_from_chosen_conditions_when_questions_are_vague():
    true = [*tables()[:KNOWING], *map(without_victims, tables()[KNOWING:])]
    lies = Poisoner(true, CATALOGUE, cases(2, 1000)).aimed(true[:BUDGET], "rival", VICTIMS, 2)
    before, after = victims_covered(true), victims_covered([*lies, *true[BUDGET:]])
    with the_fault():
        assert after > before - 0.1
