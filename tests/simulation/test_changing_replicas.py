"""Replicas are added, removed and given new keys while a caller asks, and no question is lost."""

import shutil
import threading
import time
from contextlib import contextmanager
from functools import partial

import pytest

from concordance.client.errors import Refusal
from concordance.hub.keys import read_signing_key
from concordance.lab.chaos.history import Fault
from concordance.node.memory import Memory
from concordance.wire.activation import sign
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually
from tests.simulation.machine.scheduler import world
from tests.simulation.test_two_replicas import issue, tokens, works

pytestmark = [pytest.mark.simulated, pytest.mark.long]


@contextmanager
def asking(consortium):
    """With the profile as it was before any change."""
    done, failures, answers = threading.Event(), [], []

    def ask():
        while not done.wait(0.25):
            try:
                answers.append(client.ask(consortium.history.questions[0].question))
            except Exception as error:
                failures.append(error)

    with consortium.client() as client:
        (caller := threading.Thread(target=ask)).start()
        try:
            yield
        finally:
            done.set()
            caller.join()
    assert answers and not failures


def hub(consortium, verb, *words, check=True):
    return consortium.command("hub", verb, consortium.cluster.directory, *words, check=check)


def add(consortium, name):
    cluster = consortium.cluster
    hub(consortium, "add", cluster.place_for(name), "--replica")
    cluster.welcome(name)
    world.host(name).before_start = partial(consortium._mount, name)
    cluster.restart(name)


def replicas(consortium, at):
    return sorted(each.name for each in consortium.cluster.status(at).replicas)


@pytest.mark.parametrize("budget", [1, 2])  # with witnesses, and with none
def test_three_become_five_and_then_three_others(make_consortium, budget):
    (consortium := make_consortium(budget=budget)).first_epoch()
    cluster, first = consortium.cluster, consortium.ask("hub-0")
    issue(consortium, "before")
    with asking(consortium):
        add(consortium, "hub-3")
        add(consortium, "hub-4")
        assert replicas(consortium, "hub-1") == [f"hub-{n}" for n in range(5)]
        with consortium.during(Fault("pause", ("hub-0", "hub-1"))):
            issue(consortium, "of-five", "hub-4")
        time.sleep(3)
        for name in "hub-0", "hub-1":
            hub(consortium, "remove", name)
            cluster.stop(name)
    consortium.cut_power("hub-2", "hub-3", "hub-4", *consortium.nodes)
    cluster.restart("hub-3", "hub-4", *["hub-2"] * (budget == 2), *consortium.nodes, wait=False)
    eventually(lambda: works(lambda: issue(consortium, "after", "hub-3")), 30)
    assert {"before", "of-five", "after"} <= tokens(consortium, "hub-4")
    assert consortium.calibrate("hub-4", CalibrationRequest()).outcome == "acknowledged"
    assert consortium.ask("hub-3").epoch > first.epoch
    assert first.answer_id in consortium.command("audit").stdout


def test_a_dead_replica_is_replaced_and_no_change_may_stop_writes(make_consortium):
    (consortium := make_consortium(budget=1)).first_epoch()
    cluster = consortium.cluster
    with asking(consortium):
        cluster.kill("hub-0")
        time.sleep(2)
        for words in ("add", cluster.place_for("early"), "--replica"), ("remove", "hub-1"):
            assert "nothing could be saved" in hub(consortium, *words, check=False).stderr
        hub(consortium, "remove", "hub-0")
        add(consortium, "hub-3")
        cluster.kill("hub-1")
        issue(consortium, "after", "hub-3")
    shutil.rmtree(cluster.config("hub-1").data_dir)
    cluster.restart("hub-1")
    assert "after" in tokens(consortium, "hub-1")


def test_a_stolen_replica_is_shut_out_and_its_pins_do_not_last(make_consortium):
    (consortium := make_consortium(budget=1)).first_epoch()
    cluster, first, victim = consortium.cluster, consortium.ask(), consortium.nodes[0]
    cluster.stop(victim)
    identity = cluster.config(victim).consortium.id
    memory = Memory(identity, cluster.config(victim).data_dir)
    stolen = memory.pinned.activation.signer
    key = read_signing_key(cluster.config(stolen))
    memory.take_pin(sign(identity, 1 << 60, bytes(32), stolen, key))
    memory.write()
    others = [name for name in consortium.hubs if name != stolen]
    with asking(consortium):
        hub(consortium, "remove", stolen, "--stolen")
        time.sleep(2)
        with pytest.raises(Refusal):
            consortium.ask(stolen)
        cluster.restart(victim, wait=False)
        time.sleep(5)
        cluster.restart(consortium.nodes[1], wait=False)
        time.sleep(5)
    for name in others:
        assert {(e.pinned, e.missing) for e in cluster.status(name).nodes} == {(first.epoch, None)}
    assert consortium.calibrate(others[0], CalibrationRequest()).epoch == first.epoch + 1


def test_every_signing_key_is_replaced(make_consortium):
    (consortium := make_consortium(budget=1)).first_epoch()
    cluster, first = consortium.cluster, consortium.ask()
    with asking(consortium):
        for name in consortium.hubs:
            hub(consortium, "rekey", name)
            assert "restart" in hub(consortium, "rekey", name, "--end-old", check=False).stderr
            cluster.restart(name)
            hub(consortium, "rekey", name, "--end-old")
    issue(consortium, "after")
    consortium.mend(consortium.cut_power(*consortium.hubs, *consortium.nodes))
    cluster.wait_ready(*consortium.hubs, *consortium.nodes)
    assert consortium.ask().epoch == first.epoch
    consortium.command("explain", first.answer_id)
    question = consortium.history.questions[0].question
    consortium.command("confirm", first.answer_id, first.answers[0].text, "--question", question)
