"""Each case is a patient, and a copy is not."""

from collections import Counter
from random import Random

import pytest

from concordance.files.copies import also_in, originals

STOCK_PHRASE = "Feels generally unwell and would like to be seen today"


def clinic(seed, count=1000, terse_share=0.15):
    dice = Random(seed)

    def case():
        answer = dice.choices("abcdefgh", [32, 16, 8, 4, 2, 1, 1, 1])[0]
        if dice.random() < terse_share:
            return dice.choice(["chest pain", "fever", "胸痛", STOCK_PHRASE]), answer
        return f"has had a cough for {dice.random()} days", answer

    return [case() for _ in range(count)]


def counted(cases):
    return [cases[at] for at in dict.fromkeys(originals(cases))]


@pytest.mark.parametrize(
    "cases",
    [
        clinic(0),
        clinic(0, terse_share=1),
        sorted(clinic(0)),
        clinic(0) + [("sore throat", "a")] * 90 + [("cut finger", "b")] * 2,
        clinic(0, terse_share=0) + [(STOCK_PHRASE, "a")] * 150,
        [(f"case {number}", "a") for number in range(40)],
    ],
    ids=["mixed", "all terse", "sorted", "one answer", "stock phrase", "short"],
)
@pytest.mark.parametrize("copies", [1, 2, 7])
def test_every_patient_counts_once_however_often_the_file_was_copied(cases, copies):
    pasted = cases + [(f" {text.upper()}", answer) for text, answer in cases] * (copies - 1)
    assert counted(pasted) == cases
    Random(0).shuffle(pasted)
    assert Counter((text.strip().lower(), answer) for text, answer in counted(pasted)) == Counter(
        (text.lower(), answer) for text, answer in cases
    )


@pytest.mark.parametrize(("copied", "copies"), [(40, 5), (300, 2), (300, 10), (1000, 3)])
def test_a_file_that_is_partly_copied_gives_about_as_many_cases_as_patients(copied, copies):
    cases = clinic(1, copied) * copies + clinic(2, 500)
    assert len(counted(cases)) == pytest.approx(copied + 500, rel=0.03)


def test_two_files_share_the_patients_that_they_share_and_not_those_who_read_alike():
    january, february, march = (clinic(month) for month in range(3))
    assert not any(also_in(january, february))
    assert all(also_in(january, february + january))
    assert sum(also_in(february + january, january)) == 1000
    assert sum(also_in(january + february, february + march)) == pytest.approx(1000, rel=0.02)


@pytest.mark.parametrize("answer", ["a", "b"])
def test_a_short_complaint_that_each_file_has_once_is_two_patients_unless_the_files_are_one(answer):
    stored, week = [*clinic(0, 100, 0), ("rash", "a")], [*clinic(1, 20, 0), ("rash", answer)]
    assert not any(also_in(stored, week))
    assert all(also_in(stored, [*stored[:-1], ("rash", answer)]))


def test_a_long_wording_with_no_spaces_is_one_patients():
    case = "三天前开始咳嗽伴发热和右侧胸痛", "a"
    assert sum(also_in([*clinic(0, 20, 0), case], [*clinic(1, 20, 0), case])) == 1
