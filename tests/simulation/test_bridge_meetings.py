"""Bridges where they meet reverts, lost disks, restores, other readers and quarantines."""

import shutil
import time

import pytest

from concordance.hub.calibration import panel
from concordance.lab.chaos.history import Fault
from concordance.reading.questions import BY_NODES
from concordance.wire.api import BRIDGE_S
from tests.faults.trials import load, more_calls, recovers
from tests.simulation.test_bridges import index_again, recalibrate, sets, wait_for_its_end

pytestmark = [pytest.mark.simulated, pytest.mark.long]


def test_p6_a_revert_during_a_bridge_keeps_both_rules(make_consortium):
    consortium = make_consortium(bridge_s=BRIDGE_S)
    consortium.first_epoch(cap=1)
    first = sets(consortium)
    recalibrate(consortium, cap=0.1)
    both = sets(consortium)
    time.sleep(BRIDGE_S / 2)
    consortium.command("revert")
    time.sleep(BRIDGE_S - 10)
    assert sets(consortium) == both != first
    wait_for_its_end(consortium)
    assert sets(consortium) == first


def test_p5_hubs_that_lose_their_disks_during_a_bridge_give_its_sets(make_consortium):
    consortium = make_consortium(bridge_s=BRIDGE_S, answering_hubs=1)
    consortium.first_epoch(cap=1)
    recalibrate(consortium, cap=0.1)
    both = sets(consortium)
    for hub in "hub-2", consortium.cluster.answering[0]:
        consortium.mend(consortium.inject(Fault("wipe", (hub,))))
        consortium.cluster.wait_ready(hub)
        assert sets(consortium, hub) == both
    with load(consortium, rate_per_s=2):
        with consortium.during(Fault("pause", ("hub-0",))):
            wait_for_its_end(consortium)
        recovers(consortium)
    assert sets(consortium, hub) == sets(consortium, "hub-0") != both


def test_p2_no_rule_of_a_bridge_counts_a_quarantined_node_but_one_counts_a_muted_node(
    make_consortium,
):
    consortium = make_consortium(bridge_s=BRIDGE_S, hubs=1)
    consortium.first_epoch(cap=1)
    muted, barred = consortium.nodes[:2]
    with consortium.client() as client:
        client.mute(muted)
        client.quarantine(barred)
        answer = consortium.ask(trace=True)
        assert client.explain(answer.answer_id).matches
    [earlier] = answer.trace.bridged.values()
    assert set(consortium.nodes) - earlier.levels.keys() == {barred}


def test_a_backup_of_a_bridge_serves_it_and_ends_it(make_consortium, tmp_path):
    consortium = make_consortium(bridge_s=BRIDGE_S, hubs=1)
    cluster, config = consortium.cluster, consortium.cluster.config_path("hub-0")
    consortium.first_epoch(cap=1)
    recalibrate(consortium, cap=0.1)
    both = sets(consortium, "hub-0")
    consortium.command("hub", "backup", config, tmp_path / "backup.zip")
    cluster.kill("hub-0")
    for each in cluster.processes["hub-0"].data_dir.iterdir():
        shutil.rmtree(each) if each.is_dir() else each.unlink()
    consortium.command("hub", "restore", config, tmp_path / "backup.zip")
    cluster.restart("hub-0")
    time.sleep(5)
    assert sets(consortium, "hub-0") == both
    time.sleep(BRIDGE_S)
    assert sets(consortium, "hub-0") != both and not consortium.ask().bridged


def test_p6_each_rule_has_its_own_reader(make_consortium, monkeypatch):
    consortium = make_consortium(bridge_s=BRIDGE_S, hubs=1)
    with monkeypatch.context() as patch:
        patch.setattr(panel, "READER", BY_NODES)
        consortium.first_epoch(cap=1)
    before = consortium.ask(trace=True).trace
    recalibrate(consortium, cap=1)
    answer = consortium.ask(trace=True)
    [earlier] = answer.trace.bridged.values()
    with consortium.client() as client:
        assert len(client.explain(answer.answer_id).entry.bridged[0].replies) == len(before.levels)
    assert earlier.levels == before.levels != answer.trace.levels


def test_p4_the_end_of_a_bridge_fails_no_question_while_the_budget_is_in_use(make_consortium):
    consortium = make_consortium(bridge_s=5)
    consortium.first_epoch(cap=1)
    index_again(consortium, *consortium.nodes)
    recalibrate(consortium, cap=1)
    first = len(consortium.history.calls)
    with consortium.during(Fault("kill", tuple(consortium.nodes[:2]))), load(consortium, 30):
        wait_for_its_end(consortium)
        more_calls(consortium, 30)
    calls = consortium.history.calls[first:]
    assert {call.code for call in calls} == {"answered"}
    assert {call.answer.bridged for call in calls} == {True, False}
