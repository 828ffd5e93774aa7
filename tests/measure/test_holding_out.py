"""Who is held out of a calibration."""

import random

from msgspec.structs import replace

from concordance.measure.holding_out import divide
from concordance.wire.api import LabelledQuestion

CASES = [
    LabelledQuestion(f"a cough and a fever for {days} days", f"illness {days % 7}")
    for days in range(3000)
]


def held(cases):
    return {each.question for each in divide(cases)[1]}


def test_each_case_is_on_one_side_and_a_third_are_held_out():
    kept, out = divide(CASES)
    assert sorted(kept + out, key=CASES.index) == CASES
    assert 900 < len(out) < 1100


def test_neither_order_nor_more_files_nor_corrected_answers_move_anyone():
    assert held(random.Random(0).sample(CASES, len(CASES))) == held(CASES)
    assert held(CASES[:1000]) == held(CASES) & {each.question for each in CASES[:1000]}
    assert held([replace(each, answer="gout") for each in CASES]) == held(CASES)


def test_patients_with_a_common_complaint_are_on_both_sides():
    for complaint in ("chest pain", "the patient feels unwell and wants to be seen"):
        _, out = divide(CASES + [LabelledQuestion(complaint, "angina")] * 300)
        assert 70 < sum(each.question == complaint for each in out) < 130


def test_a_copy_goes_with_its_original():
    copies = [replace(each, question=each.question.upper()) for each in CASES[:200]]
    kept, out = divide(CASES + copies)
    assert not {each.question.lower() for each in kept} & {each.question.lower() for each in out}
