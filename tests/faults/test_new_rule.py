"""Hubs that start on a stored epoch of an older rule, as from an old backup."""

import shutil
from contextlib import suppress
from pathlib import Path

import pytest

from concordance import Client
from concordance.client.errors import Refusal
from concordance.lab.chaos.callers import calling
from concordance.lab.chaos.sightings import client_of
from tests.clusters import eventually
from tests.faults.trials import LIBRARY, ask, more_calls, new_epoch


@pytest.mark.long
def test_p5_a_new_hub_never_answers_in_an_old_epoch_and_replaces_it(make_rig, tmp_path):
    rig = make_rig(start=False)
    cluster = rig.cluster
    shutil.copy(Path(__file__).with_name("older_hub.py"), tmp_path / "sitecustomize.py")
    for hub in cluster.hubs:
        cluster.set_environment(hub, {"PYTHONPATH": str(tmp_path)})
    cluster.up()
    old = new_epoch(rig)
    eventually(lambda: all(cluster.status(hub).epoch for hub in cluster.hubs))

    def upgrade(*hubs):
        for hub in hubs:
            cluster.set_environment(hub, {})
        cluster.restart(*hubs, wait=False)

    with calling(cluster, rig.history, 40, LIBRARY):
        more_calls(rig, 20)
    cluster.stop(*cluster.hubs)
    upgrade("hub-0")
    with client_of(cluster, "hub-0") as client:
        eventually(lambda: any(getattr(e, "epoch", None) for e in client.statuses().values()), 120)
    with pytest.raises(Refusal, match="has an older release's rule"):
        ask(rig, "hub-0")
    upgrade("hub-1", "hub-2")

    def first_answer():
        with suppress(Refusal):
            return ask(rig, "hub-0")

    assert eventually(first_answer, 120).epoch > old
    cluster.wait_ready(*cluster.hubs)
    for hub in cluster.hubs:
        eventually(lambda h=hub: getattr(cluster.status(h).epoch, "number", 0) > old, 120)
    new = cluster.status("hub-2").epoch
    with calling(cluster, rig.history, 40, LIBRARY):
        more_calls(rig, 20)
    assert {call.code for call in rig.history.calls} == {"answered"}
    answers = [answer for _, answer in rig.history.answers()]
    assert {each.epoch for each in answers} == {old, new.number}
    assert (new.parent >= old, new.rule) == (True, "whole-votes")
    with Client.from_profile(cluster.profile) as client:
        assert all(client.explain(each.answer_id).matches for each in (answers[0], answers[-1]))
