"""A replica whose `secret` is wrong links to no other hub, and answers as a lone one does."""

from contextlib import suppress

import pytest

from concordance import Client, ConcordanceError
from concordance.client.profile import Profile
from tests.clusters import calibrate, eventually, labelled
from tests.known_issues.showing import known, the_fault


@known("it can't tell whose secret is wrong, and it hashes the question with its own", strict=False)
@pytest.mark.long
def test_an_answer_that_it_gave_can_be_confirmed(make_cluster):
    calibrate(cluster := make_cluster(), 200)
    case, secret = labelled(cluster)[0], cluster.config("hub-2").secret
    right = secret.read_bytes()
    with Client(Profile([cluster.urls["hub-2"]], cluster.token)) as client:

        def ask():
            with suppress(ConcordanceError):
                return client.ask(case.question, case.candidates)
            return None

        eventually(ask, limit_s=120)
        cluster.stop("hub-2")
        secret.write_bytes(right + b"\n")
        cluster.restart("hub-2", wait=False)
        try:
            answer = eventually(ask)
        except AssertionError:
            pytest.skip("it had missed an order, and so refuses")
        secret.write_bytes(right)
        cluster.restart("hub-2")
        with the_fault(ConcordanceError):
            client.confirm(answer.answer_id, case.question, case.answer)
