"""Cases of which a hub can read nothing, as in a language that only a plug-in knows."""

import pytest

from concordance.epoch.cohorts import cohorts_for
from concordance.epoch.record import CalibrationQuestion
from tests.hub.test_cohorts import FEWEST, typed
from tests.known_issues.showing import known, the_fault


@known("they have no scored words, and the lowest rung of lengths is one")
@pytest.mark.parametrize("readable", [0, 300])
def test_many_unread_cases_do_not_break_a_calibration(readable):
    texts = [typed(20)] * readable + [f"{typed(18)}, sin rash"] * 250
    with the_fault(IndexError):
        cohorts_for([CalibrationQuestion(each, (), 0) for each in texts], FEWEST)
