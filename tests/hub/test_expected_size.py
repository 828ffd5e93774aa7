"""A report's expected size is for the same cases as its bound, and so can't be over it."""

import asyncio

from concordance.epoch.record import Calibration, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.hub.calibration.report import mean_size
from concordance.lab.first_epoch import first_epoch
from tests.hub.test_noise import ASKED
from tests.replies import pack


def test_a_few_full_sets_do_not_take_the_expected_size_past_the_bound():
    full, single = (pack([1] * 50),) * 7, (pack([1] + [0] * 49),) * 7
    cases = (ScoredQuestion(e, single if at % 30 else full) for at, e in enumerate(ASKED * 4))
    stored = Calibration(tuple(cases))
    rule = EpochRule(first_epoch(stored, 1, 1 / 64), stored)
    assert 2 < asyncio.run(mean_size(stored, rule)) <= rule.size_bound
