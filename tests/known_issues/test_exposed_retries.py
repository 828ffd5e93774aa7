"""A retry must keep what its first try would have, or the worse of the two covers only 90%."""

import pytest

from concordance.lab.chaos.history import Fault
from tests.known_issues.showing import known, the_fault
from tests.simulation.test_suspension import first_answer
from tests.simulation.test_suspension import start as start


def sets(consortium):
    with consortium.client("hub-0") as client:
        answers = [client.ask(each.question) for each in consortium.history.questions[:200]]
    return [{each.text for each in answer.answers} for answer in answers]


@pytest.mark.simulated
@pytest.mark.long
@known("no bridge serves a rule that lacks more than the budget")
def test_a_retry_across_a_large_suspension_keeps_its_set(start):
    consortium = start(cap=1)
    before = sets(consortium)
    consortium.inject(Fault("kill", tuple(consortium.nodes[:3])))
    answer, _ = first_answer(consortium, 40)
    assert answer.suspended
    after = sets(consortium)
    losing = sum(bool(old - new) for old, new in zip(before, after, strict=True))
    with the_fault():
        assert losing == 0
