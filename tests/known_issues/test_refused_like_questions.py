"""A question that is drawn as the cases were should get a set."""

import random

from concordance.epoch.cohorts import cohorts_for
from concordance.epoch.record import CalibrationQuestion
from concordance.epoch.shapes import shape_of_case
from concordance.reading.questions import READER
from concordance.wire.cohorts import place_of
from tests.known_issues.showing import known, the_fault


@known("a cohort begins at three quarters of the length that 99% of its cases reach")
def test_the_rare_patient_with_two_findings_is_in_a_cohort():
    dice, signs = random.Random(0), [f"sign{n}" for n in range(60)]
    counts = [2] * 3 + [dice.randint(6, 12) for _ in range(997)]
    cases = [CalibrationQuestion(", ".join(dice.sample(signs, n)), (), 0) for n in counts]
    cohorts = cohorts_for(cases, 199)
    assert place_of(shape_of_case(cases[-1], READER), cohorts) == 0
    with the_fault():
        assert place_of(shape_of_case(cases[0], READER), cohorts) == 0
