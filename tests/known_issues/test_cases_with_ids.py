"""A case that has an id is still taken for another patient of its wording."""

import msgspec
import pytest

from concordance.files.questions import read_questions
from concordance.wire.api import LabelledQuestion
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


def test_an_export_with_a_new_patient_loses_none_of_its_own(tmp_path):
    wording = "an old man with a cough and a fever"
    two = [LabelledQuestion(wording, answer, [*"abc"]) for answer in "ab"]
    stored = after(None, questions=patients("man") + two)
    rows = [each.case for each in cases_in(stored)]
    next(each for each in rows if each.question == wording and each.answer == "b").answer = "a"
    rows += [*rows[:150], LabelledQuestion("a new patient", "a", [*"abc"])]
    (path := tmp_path / "cases.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(rows))
    for given in rows, read_questions(path, None).questions:
        now = ids_in(after(stored, questions=given))
        assert now > ids_in(stored) and len(now) == 163
