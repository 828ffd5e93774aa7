"""A replica whose `secret` is wrong links to no other hub, and answers as a lone one does."""

import time

import pytest

from concordance import ConcordanceError
from tests.known_issues.showing import known, the_fault


@known("it can't tell whose secret is wrong, and it hashes the question with its own")
@pytest.mark.simulated
@pytest.mark.long
def test_any_answer_that_it_gave_can_be_confirmed(consortium):
    cluster, case = consortium.cluster, consortium.history.questions[0]
    right = (secret := cluster.config("hub-2").secret).read_bytes()
    time.sleep(10)  # it would refuse if it had missed an order
    cluster.stop("hub-2")
    secret.write_bytes(right + b"\n")
    cluster.restart("hub-2", wait=False)
    time.sleep(10)
    try:
        answer = consortium.ask("hub-2")
    except ConcordanceError:
        return  # a refusal would mend the fault too
    secret.write_bytes(right)
    cluster.restart("hub-2")
    with consortium.client() as client:
        control = consortium.ask("hub-2")
        client.confirm(control.answer_id, case.question, case.answer)
        with the_fault(ConcordanceError):
            client.confirm(answer.answer_id, case.question, case.answer)
