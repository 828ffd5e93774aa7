"""Only an assessment's opening says what a hospital calls a diagnosis, and it can mislead."""

from concordance.files.documents import Document
from concordance.node.first_cases import CaseCutter
from concordance.wire.catalogue import Catalogue, Condition
from tests.known_issues.showing import known, the_fault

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
