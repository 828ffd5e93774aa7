"""What to check next is counted from the labelled cases, above a floor of five."""

from concordance.wire.api import Finding
from tests.hub.test_checks import USUAL, advice, counts_of, patients
from tests.known_issues.showing import known, the_fault


def unweighed(fifth):
    planted = patients("flu", 24, "Fever, cough, syphilis")[20:]
    cases = [*USUAL, *planted, patients("flu", 25, fifth)[-1]]
    return advice(["flu", "measles"], [Finding("syphilis")], counts=counts_of(cases)).unweighed


@known("the floor is exact, and counts cases that the caller gave")
def test_four_planted_cases_show_nothing_of_a_fifth():
    without, having = unweighed("Fever, cough, chills"), unweighed("Fever, cough, syphilis")
    with the_fault():
        assert without == having
