"""Hubs that start on a stored epoch of an older rule, as from an old backup."""

import pytest
from msgspec.structs import replace

from concordance.client.errors import Refusal, Unreachable
from concordance.hub.calibration.planning import Planner
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually

pytestmark = [pytest.mark.simulated, pytest.mark.long]


def test_p5_no_hub_answers_by_an_older_rule_until_a_file_replaces_it(make_consortium, monkeypatch):
    consortium, outline = make_consortium(), Planner._outline
    with monkeypatch.context() as older:
        older.setattr(Planner, "_outline", lambda *e: replace(outline(*e), rule="spare-places"))
        consortium.first_epoch()
    cluster = consortium.cluster
    cluster.stop(*consortium.hubs)
    cluster.restart(*consortium.hubs, wait=False)

    def refusal(hub, **options):
        with pytest.raises((Refusal, Unreachable)) as refused:
            consortium.ask(hub, **options)
        return str(refused.value)

    for hub in consortium.hubs:
        eventually(lambda hub=hub: "a release before 0.5.0" in refusal(hub), 120)
        assert "a release before 0.5.0" in refusal(hub, accept_unproven=True)
    old = cluster.status("hub-0").epoch.number
    with consortium.client() as client:
        client.calibrate(CalibrationRequest(consortium.cases[:300]))
        for answer in map(consortium.ask, consortium.hubs):
            assert answer.epoch > old and answer.coverage == 0.95
        assert client.explain(client.ask(consortium.cases[300].question).answer_id).matches
