"""What to check next, where the question has already said it."""

from concordance.reading.questions import read_question
from tests.hub.test_checks import advice
from tests.known_issues.showing import known, the_fault


def advised(question):
    found = advice(["flu", "measles"], reading=read_question(question).findings)
    return [each.finding for each in found.checks]


@known("a finding is known by all of its words")
def test_a_finding_with_a_few_more_words_is_not_advised():
    assert advised("Fever") == ["rash"] and not advised("Fever, rash")
    with the_fault():
        assert not advised("Fever, rash on trunk")
