"""Automatic muting while links are cut."""

import time

import pytest

from concordance.hub.muting.policy import DOWN_AFTER_S
from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.rig import two_way
from tests.clusters import eventually
from tests.faults.trials import ask, new_epoch


@pytest.mark.long
def test_z4_a_node_is_muted_as_down_only_if_most_replicas_cannot_reach_it(make_rig):
    rig, node = make_rig(start=False), "hospital-00"
    for hub in rig.cluster.hubs:
        rig.cluster.configure(hub, automatic_muting=True)
    rig.cluster.up()
    new_epoch(rig, count=1000, cap=1)  # so that one whole vote is costly
    with rig.during(Fault("partition", cuts=two_way(["hub-2"], [node]))):
        eventually(lambda: ask(rig, "hub-2").missing == [node])
        until_s = time.monotonic() + 2 * DOWN_AFTER_S
        while time.monotonic() < until_s:
            assert ask(rig, "hub-0").muted == []
        with rig.during(Fault("partition", cuts=two_way(["hub-1"], [node]))):
            eventually(lambda: rig.cluster.status("hub-0").epoch.muted == [node], limit_s=60)
