"""A refused calibration says what lacks support, and which remedy fits."""

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration
from concordance.epoch.rule import EpochRule
from concordance.hub.calibration.zero_cutoff import explain_zero_cutoff
from tests.hub.made_up_epochs import CATALOGUE, open_question, record_for


def explanation(count, knowers, *, late=False, also_known=0):
    """Of 1,000 questions, `count` have the answer 7, which only `knowers` nodes support.

    In `also_known` more, every node supports it.
    """
    dice = np.random.default_rng(0)
    hard = [open_question(dice, 7, knowers) for _ in range(count)]
    if late:
        hard = [replace(each, replies=(*each.replies[:3], *[None] * 4)) for each in hard]
    easy = [open_question(dice, 7 if at < also_known else 8) for at in range(1000 - count)]
    calibration = Calibration((*hard, *easy), catalogue=CATALOGUE)
    record = record_for(calibration)
    assert EpochRule(record, calibration).smallest_cutoff == 0
    return explain_zero_cutoff(record, calibration)


def test_it_counts_the_questions_and_names_their_answers_and_who_knows_those():
    text = explanation(100, 2)
    assert "In 100 of 1,000 questions, at most 2 hospitals support" in text
    assert "'condition 07' (100 of them; 2 hospitals know it)" in text


@pytest.mark.parametrize(
    ("case", "remedy"),
    [
        ({"count": 100, "knowers": 2, "late": True}, "--deadline-ms"),
        ({"count": 100, "knowers": 0}, "No hospital knows"),
        ({"count": 34, "knowers": 1}, "times as many questions"),
        ({"count": 100, "knowers": 2}, "--budget 1"),
        ({"count": 100, "knowers": 1}, "index more documents"),
        ({"count": 100, "knowers": 1, "also_known": 5}, "privacy floor: index more documents"),
        ({"count": 100, "knowers": 1, "also_known": 900}, "use a scorer"),
    ],
)
def test_the_remedy_fits_the_cause(case, remedy):
    assert remedy in explanation(**case)
