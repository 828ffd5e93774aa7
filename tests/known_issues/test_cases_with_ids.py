"""A case that has an id is still taken for another patient of its wording."""

import pytest

from tests.hub.test_calibration_questions import patients
from tests.hub.test_stored_cases import after, cases_in

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="wordings decide")


def ids_in(stored):
    return {each.id for each in cases_in(stored)}


def test_a_removed_case_that_is_added_again_displaces_nobody():
    stored = after(None, questions=patients("man"))
    gone = next(each for each in cases_in(stored) if each.case.question == "Chest pain")
    again = after(after(stored, remove=[gone.id]), questions=[gone.case], add=True)
    assert ids_in(again) == ids_in(stored)
