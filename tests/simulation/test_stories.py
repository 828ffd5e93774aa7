"""Directed stories, each of one promise. They must also find the bugs of plants.py."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.client.errors import Refusal
from concordance.lab.chaos.history import Fault
from concordance.wire.api import CalibrationRequest, TokenRequest
from tests.clusters import eventually
from tests.faults.trials import load
from tests.simulation.machine.processes import running_on
from tests.simulation.machine.scheduler import world

pytestmark = [pytest.mark.simulated, pytest.mark.long]

AGAIN = CalibrationRequest(force=True)
REVERT = CalibrationRequest(back_to=0)


def new_epoch(consortium, hub="hub-0", request=AGAIN):
    done = consortium.calibrate(hub, request)
    assert done.outcome == "acknowledged", done
    return done.epoch


def with_a_case(consortium, index):
    return CalibrationRequest([consortium.cases[-index]], add=True, force=True)


def epoch_at(consortium, hub):
    """Of its answer, if it gives one."""
    with suppress(Refusal):
        return consortium.ask(hub).epoch


def come_back(consortium, injection):
    consortium.mend(injection)
    consortium.cluster.wait_ready(*injection.fault.names)


def has_summary(consortium, answer):
    with consortium.client() as client:
        return client.audit_summary(answer.answer_id) is not None


def test_an_acknowledged_epoch_outlives_a_power_cut_everywhere(consortium):
    epoch = new_epoch(consortium)
    come_back(consortium, consortium.cut_power(*consortium.hubs, *consortium.nodes))
    assert {epoch_at(consortium, hub) for hub in consortium.hubs} == {epoch}, "the epoch is lost"


def test_a_replica_that_is_cut_off_as_it_calibrates_saves_no_epoch(consortium):
    with ThreadPoolExecutor(1) as thread:
        calibrating = thread.submit(consortium.calibrate, "hub-0", replace(AGAIN, rate_per_s=200))
        time.sleep(1)
        with consortium.during(consortium.apart(["hub-0"], consortium.hubs)):
            assert calibrating.result().epoch is None, "an epoch was saved alone"


def test_the_checker_passes_the_answers_while_nodes_die(consortium):
    with load(consortium, rate_per_s=40):
        for name in consortium.nodes[:3]:
            consortium.inject(Fault("kill", (name,)))
            time.sleep(2)


def test_a_stale_hub_answers_nothing_with_nodes_that_have_forgotten(consortium):
    consortium.copy_disks(*consortium.nodes)
    consortium.inject(consortium.apart(["hub-2"], consortium.hubs))
    with consortium.during(consortium.apart(["hub-2"])):
        time.sleep(10)  # so that no link is left to bring it the news later
        new_epoch(consortium)
        consortium.inject(Fault("kill", ("hub-0", "hub-1")))
        consortium.mend(consortium.inject(Fault("rollback", tuple(consortium.nodes))))
    consortium.cluster.wait_ready(*consortium.nodes)
    for _ in range(3):
        assert epoch_at(consortium, "hub-2") is None, "it answers in the old epoch"
        time.sleep(1)


def test_an_answers_summary_outlives_a_power_cut_everywhere(consortium):
    for hub in consortium.hubs:
        world.host(hub).sync_s = 0.1
    answer = consortium.ask("hub-0")
    come_back(consortium, consortium.cut_power(*consortium.hubs))
    assert has_summary(consortium, answer), "the answer has no summary"


def test_an_answers_summary_outlives_its_hubs_disk(consortium):
    time.sleep(5)  # until nothing else that an answer waits for needs the other hubs
    with ThreadPoolExecutor(1) as thread:
        injection = consortium.inject(consortium.apart(["hub-0"], consortium.hubs))
        thread.submit(lambda: (time.sleep(0.1), consortium.mend(injection)))
        answer = consortium.ask("hub-0")
        loss = consortium.inject(Fault("wipe", ("hub-0",)))
        world.host("hub-0").is_off = True  # so that nothing more arrives from it
        time.sleep(1)
        assert has_summary(consortium, answer), "the answer has no summary"
    come_back(consortium, loss)


def test_a_hub_whose_builder_died_takes_the_next_epoch(consortium):
    time.sleep(5)  # until no call is under way
    builder = next(e for e in running_on(world.host("hub-2")) if "concordance.hub.worker" in e.args)
    builder.kill()
    consortium.command("mute", consortium.nodes[0], check=False)
    time.sleep(10)
    assert epoch_at(consortium, "hub-2") == 2, "it has not taken the epoch"


def test_no_epoch_waits_for_a_replica_whose_disk_fails(consortium):
    with consortium.during(Fault("break", ("hub-2",))):
        new_epoch(consortium)  # by which the replica finds out
        began_s = time.monotonic()
        new_epoch(consortium)
        assert time.monotonic() - began_s < 10, "it waited"


def test_a_replica_that_cannot_copy_the_newest_epoch_refuses_a_calibration_as_not_saved(consortium):
    with consortium.during(Fault("break", ("hub-2",))):
        new_epoch(consortium, request=with_a_case(consortium, 1))
        time.sleep(5)
        assert consortium.calibrate("hub-2", AGAIN).outcome == "not_saved"


def test_a_calibration_ends_with_its_admins_token(consortium):
    with consortium.client() as client, ThreadPoolExecutor(1) as thread:
        issued = client.issue_token(TokenRequest("locum", "admin"))
        with Client(replace(client.profile, admin_token=issued.token)) as locum:
            calibrating = thread.submit(locum.calibrate, replace(AGAIN, rate_per_s=50))
            eventually(
                lambda: any(consortium.cluster.status(e).calibrating for e in consortium.hubs)
            )
            client.revoke_token("locum")
            assert calibrating.exception(), "the calibration was saved"


def test_a_revert_that_was_held_up_undoes_no_later_calibration(consortium):
    new_epoch(consortium, request=with_a_case(consortium, 1))
    with ThreadPoolExecutor(1) as thread:
        with consortium.holding_back(b"POST /v1/calibrations?seen_epoch=2 "):
            reverting = thread.submit(consortium.calibrate, "hub-0", REVERT)
            time.sleep(1)
            consortium.command("mute", consortium.nodes[0])  # so that the next is not held back
            new_epoch(consortium, "hub-1", with_a_case(consortium, 2))
        assert reverting.result().outcome == "conflict", "the later calibration was undone"


def test_a_muting_outlasts_a_revert_to_an_epoch_without_its_node(make_consortium):
    consortium = make_consortium(budget=1)
    newcomer = consortium.nodes[-1]
    with consortium.client() as client:
        client.remove_member(newcomer)
        consortium.first_epoch(force=True)
        client.add_member(newcomer)
        new_epoch(consortium)
        client.mute(newcomer)
    new_epoch(consortium, request=REVERT)
    new_epoch(consortium)
    assert newcomer in consortium.ask().muted, "the node counts again"
