"""A diagnosis outlives its answer's summary, and can still be corrected."""

import shutil

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import Forbidden, NotFound, Refusal
from concordance.wire.api import TokenRequest
from tests.clusters import calibrate, labelled


def test_a_diagnosis_is_corrected_after_its_summary_is_lost(make_cluster):
    calibrate(cluster := make_cluster(hubs=1), 200)
    with Client.from_profile(cluster.profile) as client:
        for case in labelled(cluster):
            answer = client.ask(case.question, case.candidates)
            asked = answer.answer_id, case.question
            if answer.sampled and client.confirm(*asked, case.answer).covered:
                break
        for last in reversed(labelled(cluster)):
            unsampled = client.ask(last.question, last.candidates, trace=True).answer_id
            if not client.confirm(unsampled, last.question, "pellagra").sampled:
                break
        token = client.issue_token(TokenRequest("ward")).token
        cluster.stop("hub-0")
        shutil.rmtree(cluster.config("hub-0").audit.folder)
        cluster.restart("hub-0")

        same = client.confirm(*asked, case.answer)
        assert same.covered and not same.set_is_gone
        with pytest.raises(Refusal, match="send its exact text"):
            client.confirm(answer.answer_id, "another question", "gout")
        ward = replace(client.profile, token=token, admin_token=None)
        with Client(ward) as other, pytest.raises(Forbidden):
            other.confirm(*asked, "gout")
        assert client.confirm(*asked, "gout").set_is_gone
        held = client.confirmation(answer.answer_id)
        assert (held.answer.text, held.covered, held.set_is_gone) == ("gout", False, True)

        with pytest.raises(NotFound, match="can't be checked"):
            client.confirm(unsampled, case.question, "scurvy")  # with a mixed-up id
        assert client.confirmation(unsampled).answer.text == "pellagra"
