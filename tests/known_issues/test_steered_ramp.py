"""On lists of 50, where each hospital overlooks about a fifth of the candidates."""

import numpy as np

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.lab.liars.band import Band
from concordance.measure.support_table import SupportTable
from tests.hub.muting.test_ramps import LIARS, NODES, epoch
from tests.known_issues.showing import known, the_fault
from tests.replies import giving, pack

LISTED = tuple(map(str, range(50)))


def scored(count, seed):
    dice, shape = np.random.default_rng(seed), (NODES, 50)
    for number in range(count):
        logs = dice.normal(0, 7, 50)
        answer = int(np.argmax(logs + dice.gumbel(size=50)))
        weights = np.exp(logs + dice.normal(0, 1, shape))
        weights *= dice.random(shape) > 0.4 * dice.random(50)
        asked = CalibrationQuestion(str(number), LISTED, answer)
        yield ScoredQuestion(asked, tuple(map(pack, weights)))


def attacked(questions):
    (_, rule), everything = epoch(questions), giving([1024] * 50)
    later = (each.replies for each in scored(400, 1))
    sent = ([everything if n in LIARS else e for n, e in enumerate(each)] for each in later)
    return np.mean([len(rule.decide([None, *each[1:]], 50)) for each in sent])


@known("once some band could fill the sets under every ramp, hubs choose by the calm sets")
def test_lies_at_calibration_at_most_double_what_an_attack_gets():
    honest = tuple(scored(1_000, 0))
    table = SupportTable.from_records(honest, NODES)
    steered = attacked(Band("flood:brink", LIARS, table).calibrate(table).as_records())
    assert (usual := attacked(honest)) < 10
    with the_fault():
        assert steered < 2 * usual
