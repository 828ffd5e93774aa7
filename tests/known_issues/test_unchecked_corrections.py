"""A diagnosis outlives its answer's summary, which has the only hash of an unsampled question."""

import shutil
from contextlib import suppress

import pytest

from concordance import Client
from concordance.client.errors import InvalidRequest
from concordance.client.profile import Profile
from tests.clusters import calibrate, labelled
from tests.known_issues.showing import known, the_fault


@known("an unsampled confirmation stores nothing of its question")
@pytest.mark.long
def test_a_correction_that_names_another_question_changes_nothing(make_cluster):
    calibrate(cluster := make_cluster(hubs=1), 200)
    case, other, *_ = labelled(cluster)
    with Client(
        Profile([cluster.urls["hub-0"]], cluster.admin_token, cluster.admin_token)
    ) as client:
        answer = client.ask(case.question, case.candidates, trace=True)
        assert not answer.sampled
        client.confirm(answer.answer_id, case.question, "pellagra")
        cluster.stop("hub-0")
        shutil.rmtree(cluster.config("hub-0").audit.folder)
        cluster.restart("hub-0")
        with suppress(InvalidRequest):
            client.confirm(answer.answer_id, other.question, "scurvy")
        held = client.confirmation(answer.answer_id)
    with the_fault():
        assert held.answer.text == "pellagra"
