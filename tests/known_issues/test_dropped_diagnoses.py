"""What the sample of diagnoses never gets."""

import asyncio

import pytest
from msgspec.structs import replace

from concordance.client.errors import InvalidRequest, refusal_for
from concordance.client.restraint import Restraint
from concordance.wire.api import TURNED_AWAY
from tests.client.scripted_hub import problem
from tests.known_issues.showing import known, the_fault


@known("it keeps only the last 10,000")
def test_a_client_tells_hubs_of_every_question_that_they_turned_away():
    held, ids = Restraint(), {str(each) for each in range(10_001)}
    refusal = refusal_for(replace(problem("overloaded"), detail=TURNED_AWAY))
    for each in ids:
        held.note_failure(each, (), refusal)

    async def told():
        found = set()
        while some := await held.let_go("next", are_full=False, are_backed_up=False):
            found.update(some)
        return found

    assert (found := asyncio.run(told()))
    with the_fault():
        assert found == ids


@pytest.mark.simulated
@pytest.mark.long
@known("hubs take it for a misspelling, and record nothing")
def test_a_diagnosis_outside_the_catalogue_can_be_confirmed(consortium):
    question = consortium.history.questions[0].question
    with consortium.client() as client:
        answer_id = client.ask(question).answer_id
        with the_fault(InvalidRequest):
            client.confirm(answer_id, question, "Q87.4")
