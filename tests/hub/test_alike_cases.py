"""No case is dropped or counted twice for its wording, unless the rank pays or hubs refuse."""

from collections import Counter
from contextlib import nullcontext

import pytest

from concordance.epoch.record import CalibrationQuestion, Case
from concordance.files.questions import read_questions
from concordance.hub.cases.case_list import terms_of
from concordance.hub.cases.choices import cases_of
from concordance.hub.cases.confirmed_cases import paid_for
from concordance.hub.refusal import HubRefusal
from concordance.merge.rank import paid_rank
from concordance.wire.api import LabelledQuestion
from tests.files.test_copies import clinic
from tests.hub.clinic import Clinic
from tests.hub.made_up_epochs import record_for, removals
from tests.hub.test_calibration_questions import as_stored
from tests.hub.test_editions import reopened
from tests.hub.test_later_editions import plan_for
from tests.hub.test_stored_cases import after, cases_in

LONG = "a red and swollen toe since Monday"


def rows(cases):
    return [LabelledQuestion(*each, [*"abcdefgh"]) for each in cases]


def held(stored):
    return Counter(cases_of((each.asked for each in stored.cutoff), None))


def test_short_complaints_that_are_added_a_few_at_a_time_all_count():
    patients = clinic(0, 500, terse_share=1)
    stored = after(None, questions=rows(patients))
    for week, count in enumerate([1, 1, 3, 10, 40, 200], 1):
        patients += (more := clinic(week, count, terse_share=1))
        stored = after(stored, questions=rows(more), add=True)
    assert held(stored) == Counter(patients)


def test_rows_that_may_be_copies_stay_and_add_no_rank_until_they_are_numbered(tmp_path):
    patients = clinic(0, 100) * 2 + clinic(1, 900)
    stored = reopened(after(None, questions=rows(patients)))
    assert held(stored) == Counter(patients)
    for plan in plan_for(stored), plan_for(stored, questions=[e.case for e in cases_in(stored)]):
        assert (plan.terms.copies, plan.terms.charge) == (len(patients) - len(set(patients)), 12)
    lines = (f"{text},{answer},{n},a|b|c|d|e|f|g|h" for n, (text, answer) in enumerate(patients, 1))
    path = tmp_path / "cases.csv"
    path.write_text("\n".join(["question,answer,occurrence,candidates", *lines]))
    plan = plan_for(stored, questions=read_questions(path).questions)
    assert (len(plan.cutoff), plan.terms.charge) == (1_100, 0)


@pytest.mark.parametrize(("patients", "is_enough"), [(140, True), (134, False)])
def test_a_small_file_with_a_stray_copy_is_taken_if_that_gains_it_no_rank(patients, is_enough):
    file = rows(clinic(0, patients, 0))
    plan = plan_for(None, questions=file + file[:1])
    with nullcontext() if is_enough else pytest.raises(HubRefusal, match="1 cases may be copies"):
        assert paid_for(record_for(as_stored(plan)), plan, None).confirmed is None


def test_a_case_is_removed_only_together_with_what_may_be_its_copy():
    stored = after(None, questions=rows([*clinic(0, 50), (LONG, "a"), (LONG, "a")]))
    both = [each.id for each in cases_in(stored) if each.case.question == LONG]
    with pytest.raises(HubRefusal, match=f"may be the same patient as {both[1]}"):
        after(stored, remove=both[:1])
    assert (LONG, "a") not in held(after(stored, remove=both))


def test_a_case_that_gives_way_to_a_row_of_its_wording_costs_a_rank():
    stored = after(None, questions=rows([*clinic(0, 200, 0), (LONG, "a")]))
    plan = plan_for(stored, questions=rows([*clinic(1, 50, 0), (LONG, "b")]), add=True)
    assert (len(plan.cutoff), plan.terms.charge) == (251, 1)


def test_whole_files_are_recognised_and_runs_of_rows_too_but_a_scattered_overlap_is_refused():
    january, february, march = (clinic(month, 200) for month in range(3))
    stored = after(after(None, questions=rows(january)), questions=rows(february), add=True)
    now = after(stored, questions=rows(february + march), add=True)
    assert (held(now), removals(now)) == (Counter(january + february + march), 0)
    later = after(stored, questions=rows(february[100:] + march), add=True)
    assert (held(later), removals(later)) == (held(now), 0)
    with pytest.raises(HubRefusal, match=r"can't tell which patients are new.*lasting_id"):
        after(stored, questions=rows(february[::2] + march), add=True)


def test_a_new_answer_for_one_of_several_who_read_alike_needs_an_id():
    stored = after(None, questions=rows([(LONG, "a"), ("fever", "a"), ("fever", "b")]))
    with pytest.raises(HubRefusal, match="which case of 'fever' has a new answer"):
        after(stored, questions=rows([(LONG, "a"), ("fever", "c")]), add=True)


@pytest.mark.parametrize("alpha", [0.01, 0.05, 0.1])
@pytest.mark.parametrize("spare", [1, 9, 19, 20, 99, 400])
def test_p1_spare_cases_never_raise_any_rank(alpha, spare):
    copy = Case(CalibrationQuestion(LONG, (), 0), "file", may_be_copy=True)
    charge = terms_of([copy] * spare, alpha).charge
    for fair in range(700, 1_300, 7):
        for parts in 1, 40:
            sound, given = (
                paid_rank(count, alpha, nodes=10, budget=2, muted=0, parts=parts)
                for count in (fair, fair + spare + charge)
            )
            assert given - charge <= sound


def test_p1_copies_of_easy_cases_do_not_shorten_the_shorter_list():
    hospital = Clinic(0, words=12)
    file, easy = hospital.patients(2_000), Clinic(1, words=40).patients(10)
    hospital.calibrate(questions=file + easy * 120, catalogue=hospital.catalogue())
    assert not hospital.shortfalls(4_000)


@pytest.mark.parametrize("order", [list, sorted])
def test_p1_short_rows_that_were_pasted_twice_add_no_rank(order):
    patients = clinic(0, 500, terse_share=1)
    plan = plan_for(None, questions=rows(order(patients + patients[:400])))
    assert len(plan.cutoff) == 900
    assert len(plan.cutoff) - plan.terms.copies <= len(patients)


def test_p1_files_that_each_count_from_one_lose_no_patient_when_joined(tmp_path):
    parts = [[*clinic(hospital, 20, 0), ("fever", "a"), ("fever", "a")] for hospital in range(10)]
    lines = [
        f"{text},{answer},{part[:at].count((text, answer)) + 1},a|b|c|d|e|f|g|h"
        for part in parts
        for at, (text, answer) in enumerate(part)
    ]
    path = tmp_path / "cases.csv"
    for times in 1, 2:
        path.write_text("\n".join(["question,answer,occurrence,candidates", *lines * times]))
        plan = plan_for(None, questions=read_questions(path, keeps_doubtful=True).questions)
        assert (len(plan.cutoff), plan.terms.copies) == (220, 18)
        assert len(read_questions(path).questions) == 220


def test_p1_short_rows_that_are_added_again_among_new_ones_add_no_rank():
    old, new = ([(f"{word} {n}", "a") for n in range(300)] for word in ("sore", "itchy"))
    plan = plan_for(after(None, questions=rows(old)), questions=rows(old[::3] + new), add=True)
    assert (len(plan.cutoff), plan.terms.copies) == (700, 100)
