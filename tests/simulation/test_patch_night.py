"""Every node has a model that takes 40 ms for each question, and they all restart together."""

import time

import pytest

from concordance.client.errors import Refusal, Unreachable
from concordance.lab.synth.workload import write_workload
from concordance.node.config import ScorerConfig
from tests.clusters import eventually
from tests.simulation.machine.scheduler import world
from tests.simulation.plug_in import FACTORY

pytestmark = [pytest.mark.simulated, pytest.mark.long]

QUESTION_S = 0.04


@pytest.fixture
def by_default(make_consortium, tmp_path):
    write_workload(tmp_path, hospitals=4, documents=300, seed=0, plain=True)
    consortium = make_consortium(tmp_path, budget=1, scorer=FACTORY, bridge_s=60)
    consortium.first_epoch(1_000)
    for name in consortium.nodes:
        world.host(name).scoring_s = QUESTION_S
        consortium.cluster.configure(name, scorer=ScorerConfig(FACTORY))  # one call at a time
    return consortium


def seconds_to_answer(consortium, limit_s):
    began_s = time.monotonic()
    while True:
        try:
            consortium.ask()
            return time.monotonic() - began_s
        except (Refusal, Unreachable):
            assert time.monotonic() - began_s < limit_s
            time.sleep(0.25)


def epoch_of(consortium):
    return consortium.cluster.status("hub-0").epoch


@pytest.mark.parametrize("with_hubs", [False, True], ids=["nodes", "hubs too"])
def test_p1_by_default_no_node_counts_before_it_has_repeated_every_case(by_default, with_hubs):
    before, names = epoch_of(by_default), [*by_default.nodes, *by_default.hubs * with_hubs]
    by_default.cluster.stop(*names)
    by_default.cluster.restart(*names, wait=False)
    took_s = seconds_to_answer(by_default, 120)
    print(f"answered after {took_s:.1f} s")
    assert took_s >= 1_000 * QUESTION_S
    eventually(lambda: not by_default.ask().missing, 60)
    assert epoch_of(by_default).number == before.number


def test_one_restart_or_quick_checks_change_no_epoch(by_default):
    first = by_default.ask().epoch
    by_default.cluster.restart(by_default.nodes[0], wait=False)
    time.sleep(2)
    eventually(lambda: not by_default.ask().missing, 60)
    for name in by_default.nodes:
        world.host(name).scoring_s = QUESTION_S / 20
    by_default.cluster.restart(*by_default.nodes)
    time.sleep(10)
    assert by_default.ask().epoch == first
