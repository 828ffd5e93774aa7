"""How far a dropped candidate fell short, against brute force."""

from itertools import combinations

import numpy as np
import pytest

from concordance.merge.rule import Rule
from tests.merge.cases import KINDS
from tests.merge.test_silence import BUDGET, NODES, RANK, case, silence


def gaps(calibration, support):
    for size in range(NODES - BUDGET, NODES + 1):
        for group in map(list, combinations(range(NODES), size)):
            yield np.sort(calibration[group].sum(axis=0))[RANK - 1] - support[group].sum(axis=0)


@pytest.mark.parametrize("table", [True, False])
@pytest.mark.parametrize("kind", KINDS)
def test_a_shortfall_is_the_nearest_groups_and_is_zero_only_for_the_set(kind, table):
    dice, calibration, support = case(kind)
    rule = Rule(calibration, budget=BUDGET, rank=RANK, table=table)
    for _ in range(4):
        missing = silence(dice)
        totals, shortfalls = np.array(rule.margins(support, missing)).T
        assert np.array_equal(shortfalls == 0, rule.judge(support, missing)[0])
        counted = support.astype(int)
        counted[missing] = 1024
        assert totals.tolist() == counted.sum(axis=0).tolist()
        every = gaps(calibration.astype(int), counted)
        least = np.maximum(np.min(list(every), axis=0), 0)
        assert (shortfalls == least if table else shortfalls <= least).all()
