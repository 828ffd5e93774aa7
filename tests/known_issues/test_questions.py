"""Questions that are let through, or covered less often, with no sign."""

import pytest

from concordance import Client
from concordance.merge.binomial import binomial_at_most
from concordance.wire.identifiers import identifiers_in
from tests.clusters import labelled


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no pattern finds every name")
def test_a_name_with_no_title_or_label_is_refused():
    assert identifiers_in("Seen with Ada Okafor, who has a cough")


@pytest.mark.xfail(raises=AssertionError, reason="nothing compares a question's length")
def test_p1_questions_that_are_shorter_than_the_cases_are_covered_or_marked(shared_cluster):
    def first_finding(question):
        return question.partition(" with ")[2].partition(",")[0] or question

    with Client.from_profile(shared_cluster.profile) as client:
        asked = (
            (client.ask(first_finding(each.question), each.candidates), each.answer)
            for each in labelled(shared_cluster)[:400]
        )
        unmarked = [answer.holds(right) for answer, right in asked if not answer.unusual]
    assert binomial_at_most(sum(unmarked), len(unmarked), 0.95) > 0.001
