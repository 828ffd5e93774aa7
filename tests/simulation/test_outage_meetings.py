"""Where suspensions, restarts, services and changes of replicas meet each other, and restores."""

import time

import pytest

from concordance.lab.chaos.history import Fault
from concordance.lab.synth.workload import write_workload
from concordance.node.config import ScorerConfig
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually
from tests.simulation.machine.scheduler import world
from tests.simulation.plug_in import FACTORY
from tests.simulation.test_changing_replicas import add, hub
from tests.simulation.test_guides import first, network, sets_that_cover  # noqa: F401
from tests.simulation.test_services import calibrate, index_again, sets, summaries, with_lists
from tests.simulation.test_suspension import first_answer, suspended
from tests.simulation.test_two_replicas import issue, tokens, works

pytestmark = [pytest.mark.simulated, pytest.mark.long]

BOTH = "default", "lists"


def with_two_services(consortium, cases=600):
    consortium.first_epoch(cases)
    calibrate(consortium, "lists", questions=with_lists(consortium, "calibration")[-cases:])
    consortium.command("automatic-muting", "off")
    consortium.command("automatic-suspension", "10")
    return consortium


@pytest.fixture
def ten(make_consortium, tmp_path):
    write_workload(tmp_path, hospitals=10, documents=300, seed=0, plain=True)
    return with_two_services(make_consortium(tmp_path, bridge_s=5))


def both_sets(consortium):
    """Once every member counts, and nothing else makes them larger."""

    def is_plain():
        found = works(lambda: summaries(consortium).values())
        return found and not any(e.suspended or e.muted or e.bridges for e in found)

    eventually(is_plain, 180)
    eventually(lambda: not any(e.missing for e in consortium.cluster.status("hub-1").nodes), 60)
    return [sets(consortium, name) for name in BOTH]


def back_up(consortium, name, path):
    assert not consortium.command(
        "hub", "backup", consortium.cluster.config_path(name), path
    ).stderr
    return path


def restore(consortium, replicas, backup):
    with consortium.during(Fault("wipe", replicas)):
        consortium.command("hub", "restore", consortium.cluster.config_path(replicas[-1]), backup)


def test_a_lost_regions_replica_is_replaced_while_its_members_are_suspended(ten):
    before, ((lost,), nodes) = both_sets(ten), ten.cluster.region(2)
    ten.cluster.kill(lost)
    with ten.during(Fault("kill", tuple(nodes))):
        first_answer(ten, 30)
        hub(ten, "remove", lost)
        add(ten, "hub-3")
        issue(ten, "meanwhile", "hub-3")
        ten.mend(
            ten.cut_power("hub-0", "hub-1", "hub-3", *(e for e in ten.nodes if e not in nodes))
        )
        assert list(first_answer(ten, 30, "hub-3")[0].suspended) == nodes
        ten.cluster.kill("hub-0")
    assert both_sets(ten) == before
    assert "meanwhile" in tokens(ten, "hub-3")


def test_a_night_a_new_service_and_a_revert_while_members_are_suspended(ten):
    before, nodes = both_sets(ten), ten.nodes[:3]
    with ten.during(Fault("kill", tuple(nodes))):
        first_answer(ten, 30)
        calibrate(ten, "more", questions=ten.cases[:600], catalogue=ten.history.catalogue)
        assert [list(e.suspended) for e in summaries(ten).values()] == [nodes] * 3
        ten.command("service", "remove", "more")
        index_again(ten, ten.nodes[5])
        calibrate(ten, None)
        assert "So has lists" in ten.command("revert").stdout
        assert [list(e.suspended) for e in summaries(ten).values()] == [nodes] * 2
    assert both_sets(ten) == before


def test_a_restore_from_before_suspended_members_returned(ten, tmp_path):
    before, ranks = both_sets(ten), [each.rank for each in summaries(ten).values()]
    with ten.during(Fault("kill", tuple(ten.nodes[:3]))):
        first_answer(ten, 30)
        backup = back_up(ten, "hub-0", tmp_path / "backup.zip")
        issue(ten, "during")
    eventually(lambda: not suspended(ten), 60)
    issue(ten, "after")
    last = ten.ask().epoch
    restore(ten, tuple(ten.hubs), backup)
    time.sleep(15)
    assert {"during", "after"} <= tokens(ten)
    assert calibrate(ten, None).epoch > last
    assert both_sets(ten) == before
    assert [each.rank for each in summaries(ten).values()] == ranks


@pytest.mark.parametrize("change", ["replica", "keys", "service"])
def test_a_restore_from_before_a_change_of(make_consortium, tmp_path, change):
    (consortium := make_consortium(budget=1)).first_epoch()
    before, replicas = sets(consortium, "default"), tuple(consortium.hubs)
    backup = back_up(consortium, "hub-0", tmp_path / "backup.zip")
    if change == "replica":
        first_kit = consortium.cluster.config_path("hub-1").read_text()
        add(consortium, "hub-3")
        hub(consortium, "remove", "hub-0")
        consortium.cluster.stop("hub-0")
        consortium.cluster.config_path("hub-1").write_text(first_kit)  # as on its own host
        replicas = "hub-1", "hub-2", "hub-3"
    elif change == "keys":
        for name in replicas:
            hub(consortium, "rekey", name)
            consortium.cluster.restart(name)
            hub(consortium, "rekey", name, "--end-old")
    else:
        calibrate(consortium, "lists", questions=with_lists(consortium, "calibration")[-300:])
    issue(consortium, "later", "hub-1")
    last = consortium.ask("hub-1").epoch
    restore(consortium, replicas, backup)
    time.sleep(15)
    assert "later" in tokens(consortium, "hub-1")
    if change == "service":
        assert calibrate(consortium, None, "hub-1").epoch > last
    assert sets(consortium, "default") == before
    with consortium.during(Fault("kill", (replicas[0],))):
        issue(consortium, "by-two", replicas[1])


def test_a_guide_outlasts_a_calibration_and_a_revert_across_a_suspension(network):  # noqa: F811
    with network.client("hub-0") as client:
        began = client.calibrate(first(network, guide=True, budget=1))
        client.set_automatic_suspension(10)
        with network.during(Fault("kill", tuple(network.nodes[4:]))):
            first_answer(network, 20)
            assert client.calibrate(CalibrationRequest()).guide.is_used
            sets_that_cover(client)
        eventually(lambda: not (e := client.status().epoch).suspended and not e.muted, 180)
        client.calibrate(CalibrationRequest(back_to=began.epoch))
        assert (client.status().epoch.guide, client.status().epoch.rank) == ("used", began.rank)
        sets_that_cover(client)


def test_slow_plug_ins_restart_together_while_members_are_suspended(make_consortium, tmp_path):
    write_workload(tmp_path, hospitals=6, documents=300, seed=0, plain=True)
    consortium = make_consortium(tmp_path, budget=1, scorer=FACTORY, bridge_s=5)
    cluster, before = consortium.cluster, both_sets(with_two_services(consortium, 1_000))
    with consortium.during(Fault("kill", tuple(consortium.nodes[:2]))):
        first_answer(consortium, 30)
        for name in (staying := consortium.nodes[2:]):
            world.host(name).scoring_s = 0.04
            cluster.configure(name, scorer=ScorerConfig(FACTORY))  # one call at a time
        cluster.stop(*staying)
        cluster.restart(*staying, wait=False)
        answer, took_s = first_answer(consortium, 95)  # replays for two services take 80 s
        assert len(answer.suspended) == 2 and took_s >= 1_000 * 0.04
        for name in staying:
            world.host(name).scoring_s = 0
    assert both_sets(consortium) == before
