"""Only an assessment's opening says what a hospital calls a diagnosis, and it can mislead."""

import pytest

from concordance.files.copies import may_be_copies
from concordance.files.documents import Document
from concordance.node.first_cases import CaseCutter
from concordance.wire.catalogue import Catalogue, Condition
from tests.known_issues.showing import known, the_fault
from tests.node.test_drawn_and_excluded import drawn_among_others

CATALOGUE = Catalogue([Condition("Infarction", "I21"), Condition("Tension headache", "G44")])


def question_of(opening, code):
    visit = Document("n", f"{opening} today. Tired.\nAssessment: {opening}.", "p", (code,))
    list((cutter := CaseCutter(CATALOGUE)).learning_from([visit]))
    return cutter.case_of(visit).question


@known("a rare opening may as well be a complaint")
def test_a_case_loses_a_rare_name_that_the_catalogue_lacks():
    question = question_of("NSTEMI", "I21.4")
    with the_fault():
        assert "NSTEMI" not in question


@known("a part of a name may as well be the diagnosis")
def test_a_case_keeps_a_complaint_that_is_part_of_its_diagnosis():
    question = question_of("Headache", "G44.2")
    with the_fault():
        assert "Headache" in question


@known("cutting such openings cut misleading complaints too")
@pytest.mark.parametrize(("opening", "times"), [("Severe right apical pneumonia", 1), ("CAP", 5)])
def test_a_case_loses_its_own_assessment_though_qualified_or_shared(opening, times):
    note = f"Seen for {opening}. Cough for two days.\nAssessment: {opening}."
    question = drawn_among_others(note, "J18", times)
    with the_fault():
        assert question == "Cough for two days."


@known("a symptom that opens only one code's assessments is taken for its name")
def test_a_case_keeps_the_findings_beside_a_symptom_that_its_assessment_repeats():
    note = "Weakness, rash and a hot toe. Lives alone.\nAssessment: Weakness."
    question = drawn_among_others(note, "J18", 3)
    with the_fault():
        assert "hot toe" in question


@known("drawn cases have no `occurrence`, and cutting makes different patients' cases alike")
def test_cases_that_were_cut_to_a_stock_sentence_are_no_copies():
    notes = [f"Weakness for {days} days. Lives alone.\nAssessment: Weakness." for days in (2, 3, 4)]
    visits = [Document(f"n{n}", note, f"p{n}", ("I21",)) for n, note in enumerate(notes)]
    others = [Document("n", "Sore.\nAssessment: Await tests.", "p", (e,)) for e in ("G44", "R69")]
    list((cutter := CaseCutter(CATALOGUE)).learning_from(visits + others))
    cases = list(map(cutter.case_of, visits))
    pairs, marks = [(e.question, e.answer) for e in cases], [e.occurrence for e in cases]
    with the_fault():
        assert not any(may_be_copies(pairs, marks))
