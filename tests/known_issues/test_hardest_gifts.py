"""Liars who gave the hardest cases teach the guide their answers, and so raise its bar."""

import pytest

from concordance.epoch.guided_rule import GuidedRule
from concordance.lab.first_epoch import first_epoch
from tests.hub.guide.rare import BUDGET, cases, unscored
from tests.hub.guide.test_guided_rule import coverage, floored, taught_the_hardest
from tests.hub.guide.test_word_guide import OTHERS, TEACHERS
from tests.known_issues.showing import known, the_fault


@known("nothing lowers the bar for the tables that the hardest answers lean on")
@pytest.mark.parametrize("is_shared_out", [False, True])
def test_teaching_the_hardest_cases_gains_liars_little(is_shared_out):
    """Their own patients count here too, so only the floor's 80% is promised."""
    guide = taught_the_hardest(every := TEACHERS + OTHERS, is_shared_out)
    rule = GuidedRule(first_epoch(floored(guide)[1], BUDGET, cap=1 / 8), unscored(every), guide)
    assert rule.secret == 1_200
    with the_fault():
        assert coverage(rule, cases(2_000, "held out")) > 0.94
