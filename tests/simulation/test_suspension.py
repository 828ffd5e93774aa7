"""Hubs go on without members that stay dark. There are ten hospitals, and a budget of two."""

import random
import time
from itertools import pairwise

import pytest

from concordance.client.errors import NotProven, Refusal, TooManyMissing, Unreachable
from concordance.lab.chaos.history import Fault
from concordance.lab.synth.workload import write_workload
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually
from tests.faults.trials import load
from tests.simulation.test_guides import first, network, sets_that_cover  # noqa: F401

pytestmark = [pytest.mark.simulated, pytest.mark.long]

AFTER_S = 20


@pytest.fixture
def start(make_consortium, tmp_path):
    def start(cases=600, after=AFTER_S, **settings):
        write_workload(tmp_path, hospitals=10, documents=300, seed=0, plain=True)
        consortium = make_consortium(tmp_path, bridge_s=30)
        consortium.first_epoch(cases, **settings)
        consortium.command("automatic-muting", "off")
        if after:
            consortium.command("automatic-suspension", str(after))
        return consortium

    return start


def suspended(consortium, hub="hub-0"):
    return list(consortium.cluster.status(hub).epoch.suspended)


def first_answer(consortium, limit_s, hub="hub-0"):
    began_s = time.monotonic()
    while True:
        try:
            return consortium.ask(hub), time.monotonic() - began_s
        except (Refusal, Unreachable):
            assert time.monotonic() - began_s < limit_s
            time.sleep(0.25)


@pytest.mark.parametrize("is_dead", [True, False], ids=["dead", "cut off"])
def test_p4_a_lost_region_is_suspended_and_returns_with_no_operator(start, is_dead):
    consortium = start()
    (hub,), nodes = consortium.cluster.region(2)
    liars, before = consortium.nodes[:2], consortium.cluster.status("hub-0").epoch
    consortium.enlist(liars, "hide")
    with load(consortium, rate_per_s=3):
        time.sleep(3)
        region = (hub, *nodes)
        loss = consortium.inject(Fault("kill", region) if is_dead else consortium.apart(region))
        answer, took_s = first_answer(consortium, AFTER_S + 10)
        print(f"answered {took_s - AFTER_S:.1f} s after the time")
        assert took_s > AFTER_S
        assert (list(answer.suspended), answer.missing, answer.liars_tolerated) == (nodes, [], 2)
        assert not answer.bridged
        status = consortium.cluster.status("hub-1")
        assert 0 < status.epoch.rank < before.rank
        assert status.budget_in_use == 0
        assert any(each.startswith("suspension:") for each in status.alerts)
        consortium.command("token", "issue", "ward")  # which fails unless it is acknowledged
        with consortium.during(Fault("kill", tuple(consortium.nodes[3:5]))):
            assert len(consortium.ask("hub-0").missing) == 2
        if not is_dead:
            with pytest.raises(Refusal):
                consortium.ask(hub)
        consortium.mend(loss)
        eventually(lambda: not suspended(consortium), 60)
        answer, _ = first_answer(consortium, 10, hub)
        assert answer.bridged and not answer.suspended
        assert consortium.cluster.status(hub).epoch.rank == before.rank


def test_p2_nobody_is_suspended_unless_an_operator_allows_it(start):
    consortium = start(after=None)
    with consortium.during(Fault("kill", tuple(consortium.nodes[:3]))):
        time.sleep(3 * AFTER_S)
        with pytest.raises(TooManyMissing):
            consortium.ask()
        consortium.command("automatic-suspension", "10", check=False)  # too few acknowledge it
        first_answer(consortium, 20)
        consortium.command("automatic-suspension", "off")
        time.sleep(20)
        assert consortium.ask().suspended
    eventually(lambda: not suspended(consortium), 60)


def test_p2_the_budget_never_falls_so_3a_and_one_stay(start):
    consortium = start()
    with consortium.during(Fault("kill", tuple(consortium.nodes[:6]))):
        time.sleep(3 * AFTER_S)
        assert not suspended(consortium)
        consortium.cluster.restart(consortium.nodes[5])
        answer, _ = first_answer(consortium, 15)
        assert (len(answer.suspended), len(answer.missing), answer.liars_tolerated) == (3, 2, 2)


def test_p1_cases_that_cannot_pay_keep_the_refusal_and_say_why(start):
    consortium = start(cases=140)
    with consortium.during(Fault("kill", tuple(consortium.nodes[:3]))):
        time.sleep(2 * AFTER_S)
        with pytest.raises(TooManyMissing):
            consortium.ask()
        assert any("too few to pay" in each for each in consortium.cluster.status("hub-0").alerts)


def test_p1_each_service_pays_and_one_that_cannot_is_not_proven(start):
    consortium = start()
    request = CalibrationRequest(consortium.cases[:140], catalogue=consortium.history.catalogue)
    with consortium.client() as client:
        client.calibrate(request, service="small")
    with consortium.during(Fault("kill", tuple(consortium.nodes[:2]))):
        time.sleep(2 * AFTER_S)  # liars alone can't cost a service its proof
        assert not consortium.ask(service="small").suspended
        with consortium.during(Fault("kill", (consortium.nodes[2],))):
            assert len(first_answer(consortium, AFTER_S + 10)[0].suspended) == 3
            with pytest.raises(NotProven, match="3 hospitals are suspended"):
                consortium.ask(service="small")
    eventually(lambda: not suspended(consortium), 90)
    assert not consortium.ask(service="small").suspended


def test_p6_liars_who_come_and_go_cause_one_change_in_a_bridge_and_stop_no_answer(start):
    consortium = start(after=10)
    liars, before = tuple(consortium.nodes[:2]), consortium.ask().epoch
    with load(consortium, rate_per_s=2):
        for _ in range(2):
            with consortium.during(Fault("pause", liars)):
                time.sleep(25)
            time.sleep(20)
    answers = [each for _, each in consortium.history.answers()]
    changes = [b for a, b in pairwise(answers) if a.suspended != b.suspended]
    assert all(each.bridged for each in changes)
    assert 2 <= len({each.epoch for each in changes}) <= 90 // 30 + 1
    assert consortium.ask().epoch > before
    assert len(answers) > 0.97 * len(consortium.history.calls)


def test_an_ordinary_days_absence_and_a_hubs_own_broken_links_suspend_nobody(start):
    consortium = start()
    before = consortium.ask().epoch
    with (
        consortium.during(Fault("kill", (consortium.nodes[0],))),
        consortium.during(consortium.apart(["hub-0"], consortium.nodes[1:4])),
    ):
        time.sleep(3 * AFTER_S)
        assert consortium.ask("hub-1").epoch == before


def test_hubs_restart_calibrate_and_go_back_while_a_region_is_suspended(start):
    consortium = start()
    nodes, rank = consortium.nodes[:3], consortium.cluster.status("hub-0").epoch.rank
    with consortium.during(Fault("kill", tuple(nodes))):
        first_answer(consortium, AFTER_S + 10)
        consortium.mend(consortium.cut_power(*consortium.hubs, *consortium.nodes[3:]))
        assert list(first_answer(consortium, 30)[0].suspended) == nodes
        consortium.command("calibrate", "--if-changed")
        assert consortium.calibrate("hub-0", CalibrationRequest()).outcome == "acknowledged"
        epoch = consortium.cluster.status("hub-0").epoch
        assert (list(epoch.suspended), epoch.rank) == (nodes, rank)
        consortium.command("revert")
        assert list(consortium.ask().suspended) == nodes
        assert consortium.calibrate("hub-0", CalibrationRequest()).outcome == "acknowledged"

    def all_count():
        epoch = consortium.cluster.status("hub-0").epoch
        return not (epoch.suspended or epoch.muted)

    eventually(all_count, 180)
    assert not consortium.ask().missing


def test_p8_a_guide_keeps_its_bar_and_its_floor_pays(network):  # noqa: F811
    with network.client("hub-0") as client:
        assert client.calibrate(first(network, guide=True, budget=1)).guide.is_used
        client.set_automatic_suspension(10)
        before, advised = client.status().epoch, network.ask(trace=True).trace.advised
        network.enlist(network.nodes[:1], "hide")
        with network.during(Fault("kill", tuple(network.nodes[4:]))):
            assert len(first_answer(network, 20)[0].suspended) == 3
            after = client.status().epoch
            assert (after.guide, after.floor) == ("used", before.floor)
            assert 0 < after.rank < before.rank
            assert network.ask(trace=True).trace.advised == advised
            sets_that_cover(client)


def test_every_promise_holds_while_liars_cut_off_whom_they_like_and_hubs_fail(start):
    """`SEED` draws the faults. Each lasts so long that it may overlap a change of members."""
    consortium = start(after=10)
    consortium.command("automatic-muting", "on")
    liars, hubs = consortium.nodes[:2], consortium.hubs
    consortium.enlist(liars, "hide")

    def fault():
        hub, nodes = random.choice(hubs), random.sample(consortium.nodes[2:], random.choice([2, 3]))
        return random.choice(
            [
                consortium.apart([hub, *nodes]),
                consortium.apart([hub, *nodes], [e for e in hubs if e != hub]),
                consortium.apart(nodes, hubs),
                Fault("pause", (*nodes, *liars[: random.randint(0, 1)])),
                Fault("kill", (hub, *nodes)),
            ]
        )

    with load(consortium, rate_per_s=2):
        for _ in range(3):
            with consortium.during(fault()):
                time.sleep(random.uniform(11, 22))
            time.sleep(random.uniform(0, 14))
        eventually(lambda: not suspended(consortium), 90)
        for hub in hubs:
            assert not first_answer(consortium, 10, hub)[0].suspended
    assert any(each.suspended for _, each in consortium.history.answers())


def test_members_within_the_budget_stay_suspended_at_no_services_cost(start):
    consortium = start()
    request = CalibrationRequest(consortium.cases[:140], catalogue=consortium.history.catalogue)
    with consortium.client() as client:
        client.calibrate(request, service="small")
    with consortium.during(Fault("kill", tuple(consortium.nodes[:2]))):
        with consortium.during(Fault("kill", (consortium.nodes[2],))):
            assert len(first_answer(consortium, AFTER_S + 10)[0].suspended) == 3
        eventually(lambda: not suspended(consortium), 90)
        time.sleep(3 * AFTER_S)
        assert len(consortium.ask(service="small").missing) == 2
