"""A rolling upgrade from hubs of an older rule. benchmarks/upgrade.py runs the real release."""

import shutil
from pathlib import Path

import pytest

from concordance import Client
from concordance.client.errors import Refusal
from concordance.lab.chaos.callers import calling
from concordance.lab.chaos.sightings import client_of
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually
from tests.faults.trials import LIBRARY, ask, more_calls, new_epoch


@pytest.mark.long
def test_p5_a_new_hub_never_answers_in_an_old_epoch_and_callers_see_no_gap(make_rig, tmp_path):
    rig = make_rig(start=False)
    cluster = rig.cluster
    shutil.copy(Path(__file__).with_name("older_hub.py"), tmp_path / "sitecustomize.py")
    for hub in cluster.hubs:
        cluster.set_environment(hub, {"PYTHONPATH": str(tmp_path)})
    cluster.up()
    old = new_epoch(rig)
    eventually(lambda: all(cluster.status(hub).epoch for hub in cluster.hubs))

    def upgrade(hub):
        cluster.set_environment(hub, {})
        cluster.restart(hub)

    with calling(cluster, rig.history, 40, LIBRARY):
        more_calls(rig, 20)
        upgrade("hub-0")
        eventually(lambda: cluster.status("hub-0").epoch)
        with pytest.raises(Refusal, match="only hubs of an older release answer in epoch"):
            ask(rig, "hub-0")
        assert "(hub-1, hub-2)" in cluster.status("hub-0").to_do[0]
        with client_of(cluster, "hub-0") as client, pytest.raises(Refusal, match="older release"):
            client.calibrate(CalibrationRequest())
        more_calls(rig, 40)
        upgrade("hub-1")
        eventually(lambda: cluster.status("hub-0").epoch.rule == "whole-votes", limit_s=60)
        more_calls(rig, 40)
        upgrade("hub-2")
        new = eventually(lambda: cluster.status("hub-2").epoch)
        more_calls(rig, 20)
    assert {call.code for call in rig.history.calls} == {"answered"}
    answers = [answer for _, answer in rig.history.answers()]
    assert {each.epoch for each in answers} == {old, new.number}
    assert (new.parent >= old, new.rule) == (True, "whole-votes")
    with Client.from_profile(cluster.profile) as client:
        assert all(client.explain(each.answer_id).matches for each in (answers[0], answers[-1]))
