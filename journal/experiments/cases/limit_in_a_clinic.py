"""The limit by scores in the tests' clinic, where length matters far more than in `synth`.

    PYTHONPATH=. python journal/experiments/cases/limit_in_a_clinic.py

Each turn calibrates on 2,000 new patients whom the last limit let by, as with confirmed cases.
A cell has the limit, the share of patients that it refuses, and the coverage at the limit.
"""

import numpy as np
from limit_by_scores import by_scores

from concordance.epoch.labelled_sample import levels_for_answers
from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.merge.votes import votes
from tests.hub.clinic import Clinic, replies_to

POPULATIONS = {
    "5% of 6 words, the rest of 24": [6] + [24] * 19,
    "20 to 39 words": range(20, 40),
    "8 to 27 words": range(8, 28),
}


def patients(clinic, lengths):
    found = []
    for clinic.words in lengths:
        found += clinic.patients(1)
    return found


def missed(clinic, rule, cases):
    record, stored = clinic.epochs[-1]
    texts = tuple(stored.catalogue.texts)
    asked = [CalibrationQuestion(e.question, (), texts.index(e.answer)) for e in cases]
    scored = [ScoredQuestion(each, replies_to(each.question, texts)) for each in asked]
    return ~rule.table.keeps(votes(levels_for_answers(scored), record.ramp))


for name, population in POPULATIONS.items():
    for most_missed in 0.05, 0.1, 0.2:
        limit, cells = min(population), []
        for turn in range(5):
            clinic, let_by = Clinic(turn), [each for each in population if each >= limit]
            cases = patients(clinic, lengths := clinic.dice.choices(let_by, k=2_000))
            clinic.calibrate(questions=cases, catalogue=clinic.catalogue())
            rule = EpochRule(*clinic.epochs[-1], 1)
            found = by_scores(np.array(lengths), missed(clinic, rule, cases), most_missed)
            limit = max(limit, found)
            edge = patients(clinic, [min(e for e in population if e >= limit)] * 1_000)
            refused = np.mean([each < limit for each in population])
            cells.append(f"{limit}, {refused:.0%}, {1 - missed(clinic, rule, edge).mean():.0%}")
        print(name, f"under {1 - most_missed:.0%}", *cells, sep=" | ")
