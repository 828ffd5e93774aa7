"""Attacks on the discount: the attacked size without it and with it. Estimates stand in for tables.

python -m journal.experiments.discount.attacks LEVELS [random|strongest] [SMALL_HOSPITALS]
"""

import sys
from types import SimpleNamespace
from unittest import mock

import numpy as np

from concordance.epoch.record import EpochRecord, Member
from concordance.epoch.rule import rank_in
from concordance.hub.muting import ramps
from concordance.hub.muting.forecast import Forecast, Part
from concordance.merge.ramps import sloped
from concordance.merge.votes import votes
from journal.experiments.discount.harness import DRAWS, Scores

OUTLINE = EpochRecord(
    number=0,
    parent=0,
    budget=8,
    alpha=0.05,
    rank=0,
    deadline_ms=1,
    members=tuple(Member(str(node), "") for node in range(40)),
    muted=(),
    calibration_digest=b"",
)


class Estimated(Forecast):
    def __init__(self, answers, columns):
        self._names, self.questions = list(map(str, range(40))), answers.shape[1]
        self.candidates, self.table, self.floors = columns, Part(answers, scores.weights), []

    def rule(self, draft, rank, out, threads):
        keeps = self.estimate(draft, rank, out)
        return SimpleNamespace(keeps=keeps, rule=SimpleNamespace(votes_that_fill=40))


def attacked(answers, columns, **patches):
    forecast = Estimated(answers, columns)
    patches |= {"Forecast": lambda *_: forecast, "questions_for_table": lambda *_: len(answers.T)}
    with mock.patch.multiple(ramps, **patches):
        record = ramps.with_chosen_ramp(OUTLINE, None)
    rows = [node for node in range(40) if str(node) not in record.discounted]
    cast = (votes(each[rows], record.ramp) for each in (answers, columns))
    size = scores.size(*cast, rank_in(record, len(answers.T)), np.flatnonzero(np.isin(rows, liars)))
    return f"{size:.1f} (reach {len(record.ramp)}, {40 - len(rows)} out)"


def lies():
    """Each has a name, and the liars' levels for the answers and for the candidates."""
    own, usual = scores.answers[liars], scores.columns[liars]
    turn = np.random.default_rng(1).random(own.shape).argsort(axis=0)
    for count in (0, 3, 4, 8):
        yield f"{count} give zeros", np.where(np.arange(8)[:, None] < count, 255, own), usual
    for count in (4, 5, 6):
        yield f"{count} in turn", np.where(turn < count, 255, own), usual
        yield "  and name nothing else", np.where(turn < count, 255, own), 255
    cast = votes(scores.answers, sloped(76, 8))
    weakest = [node for node in np.argsort(cast.mean(axis=1)) if node not in liars]
    for count in (8, 16, 24, 28):
        totals = cast[weakest[:count]].sum(axis=0, dtype=int)
        gap = np.sort(totals)[440] - totals
        hides = (gap >= 0) & (turn >= (count > 8) * gap // 1024)
        yield f"where {count} fall short", np.where(hides, 255, 0), usual
        yield "  and name nothing else", np.where(hides, 255, 0), 255


scores = Scores(sys.argv[1])
liars = scores.strongest[:8] if "strongest" in sys.argv else DRAWS[1]
small = [node for node in scores.strongest[::-1] if node not in liars]
dice = np.random.default_rng(5)
for node in small[: int(sys.argv[3]) if sys.argv[3:] else 0]:
    lost = dice.random(scores.conditions) > scores.cases / (scores.cases + 15)
    scores.answers[node, lost[scores.known.answers]] = 255
    scores.columns[node, lost[scores.places]] = 255
for name, *sent in lies():
    answers, columns = scores.answers.copy(), scores.columns.copy()
    answers[liars], columns[liars] = sent
    before = attacked(answers, columns, with_discount=lambda _, chosen, *rest: chosen)
    print(f"{name:26}{before:28}{attacked(answers, columns)}", flush=True)
