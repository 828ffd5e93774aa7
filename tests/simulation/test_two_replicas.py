"""Two replicas of three are enough, where the nodes can witness. See epoch/views.py."""

import shutil
import time

import pytest

from concordance.client.errors import NotSaved, Refusal
from concordance.errors import ConcordanceError
from concordance.lab.chaos.history import Fault
from concordance.wire.api import CalibrationRequest, TokenRequest
from tests.clusters import eventually
from tests.faults.trials import load

pytestmark = [pytest.mark.simulated, pytest.mark.long]


@pytest.fixture
def consortium(make_consortium):
    """Seven nodes can't witness with a budget of two."""
    consortium = make_consortium(budget=1)
    consortium.first_epoch()
    return consortium


def issue(consortium, name, hub=None):
    with consortium.client(hub) as client:
        return client.issue_token(TokenRequest(name))


def tokens(consortium, hub=None):
    with consortium.client(hub) as client:
        return {each.name for each in client.tokens()}


def works(action):
    try:
        return action() or True
    except ConcordanceError:
        return False


def seconds_until(action, since_s):
    eventually(lambda: works(action), 60)
    return time.monotonic() - since_s


def test_after_a_power_cut_two_replicas_answer_and_save(consortium):
    epoch = consortium.ask().epoch
    issue(consortium, "before")
    consortium.cut_power(*consortium.hubs, *consortium.nodes)
    consortium.cluster.restart("hub-0", *consortium.nodes, wait=False)
    time.sleep(20)
    began_s = time.monotonic()
    consortium.cluster.restart("hub-2", wait=False)
    answered_s = seconds_until(consortium.ask, began_s)
    saved_s = seconds_until(lambda: issue(consortium, "after"), began_s)
    print(f"answered after {answered_s:.2f} s, saved after {saved_s:.2f} s")
    assert max(answered_s, saved_s) < 5
    assert consortium.ask().epoch == epoch
    assert consortium.calibrate("hub-2", CalibrationRequest()).outcome == "acknowledged"
    consortium.cluster.restart("hub-1")
    assert {"before", "after"} <= tokens(consortium, "hub-1")


def test_a_rolling_restart_with_a_replica_away_loses_no_question(consortium):
    consortium.inject(Fault("kill", ("hub-2",)))
    for name in ["hub-0", "hub-1", *consortium.nodes]:
        consortium.cluster.restart(name, wait=False)
        until_s = time.monotonic() + 4
        while time.monotonic() < until_s:
            consortium.ask()
            time.sleep(0.2)
    issue(consortium, "after")


def test_writes_go_on_when_a_replica_and_a_third_of_the_nodes_fail_together(consortium):
    (hub,), nodes = consortium.cluster.region(2)
    consortium.cut_power(hub, *nodes)
    issue(consortium, "after", "hub-0")
    assert "after" in tokens(consortium, "hub-1")


def test_with_a_replica_and_most_nodes_gone_an_alert_says_how_to_save_again(consortium):
    consortium.inject(Fault("kill", ("hub-2", *consortium.nodes[:4])))
    with pytest.raises(NotSaved, match="too few nodes are linked to go on without"):
        issue(consortium, "refused", "hub-0")
    assert any("start hub-2" in each for each in consortium.cluster.status("hub-0").alerts)
    shutil.rmtree(consortium.cluster.config("hub-2").data_dir)
    consortium.cluster.restart("hub-2")
    issue(consortium, "saved", "hub-0")


def test_p3_a_write_that_only_an_absent_replica_still_has_is_not_lost(consortium):
    """Nodes that are cut off from a write can't give it back, but those that witness stop hubs."""
    consortium.copy_disks("hub-0")
    consortium.inject(Fault("kill", ("hub-1",)))
    issue(consortium, "first", "hub-0")
    with consortium.during(consortium.apart(consortium.nodes)):
        issue(consortium, "saved", "hub-0")
        away = consortium.inject(Fault("kill", ("hub-2",)))
        rollback = consortium.inject(Fault("rollback", ("hub-0",)))
    consortium.mend(rollback)
    consortium.cluster.restart("hub-1", wait=False)
    time.sleep(20)
    for hub in "hub-0", "hub-1":
        with pytest.raises(Refusal):
            issue(consortium, "forked", hub)
    consortium.mend(away)
    eventually(lambda: works(lambda: issue(consortium, "later", "hub-1")), 60)
    assert {"first", "saved", "later"} <= tokens(consortium, "hub-0")


def test_replicas_that_may_lack_a_write_say_whom_they_need_and_still_answer(consortium):
    consortium.inject(Fault("kill", ("hub-1",)))
    time.sleep(15)
    consortium.cut_power("hub-0", "hub-2", *consortium.nodes)
    consortium.cluster.restart("hub-0", "hub-1", *consortium.nodes, wait=False)
    assert seconds_until(consortium.ask, time.monotonic()) < 5
    with pytest.raises(NotSaved, match="hub-2, which may have writes that no other has"):
        issue(consortium, "forked")


def test_p4_a_lone_replica_answers_on_the_nodes_disks_unless_those_were_lost(consortium):
    consortium.inject(Fault("kill", ("hub-1", "hub-2")))
    consortium.mend(consortium.cut_power(*consortium.nodes))
    assert seconds_until(consortium.ask, time.monotonic()) < 5
    consortium.mend(consortium.inject(Fault("kill", tuple(consortium.nodes[:2]), loses_pin=True)))
    time.sleep(10)
    with pytest.raises(Refusal, match="prove this epoch current"):
        consortium.ask("hub-0")


def test_a_replica_that_cannot_reach_one_other_still_saves(consortium):
    with load(consortium, rate_per_s=2), consortium.during(consortium.apart(["hub-1"], ["hub-2"])):
        for turn, hub in enumerate([*consortium.hubs, *consortium.hubs]):
            issue(consortium, f"turn-{turn}", hub)
            time.sleep(turn * 3)


@pytest.mark.parametrize("kind", ["hang", "break", "pause"])
def test_a_member_that_stops_voting_is_left_out_and_taken_back(consortium, kind):
    with consortium.during(Fault(kind, ("hub-1",))):
        began_s = time.monotonic()
        issue(consortium, "without", "hub-0")
        assert time.monotonic() - began_s < 5
    time.sleep(15)
    consortium.cut_power(*consortium.hubs)
    shutil.rmtree(consortium.cluster.config("hub-2").data_dir)
    consortium.cluster.restart("hub-1", "hub-2", wait=False)
    eventually(lambda: works(lambda: issue(consortium, "after")), 60)
    assert "without" in tokens(consortium, "hub-2")
