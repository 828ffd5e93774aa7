"""A case is secret from a guide only if a saved record shows that no node has seen it."""

import asyncio
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from concordance.client.errors import Refusal
from concordance.hub.guide import planning
from concordance.hub.guide.shown import ShownCases
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually
from tests.simulation import test_guides
from tests.simulation.test_guides import first, labelled

pytestmark = [pytest.mark.simulated, pytest.mark.long]

network = test_guides.network


def test_p1_a_hub_that_is_cut_off_shows_no_case_though_it_freezes_no_guide(network, monkeypatch):
    """With so many conditions, no guide is taught unasked."""
    monkeypatch.setattr(planning, "_MOST_CONDITIONS_UNASKED", 0)
    note, steps = ShownCases.note, []

    async def note_once_cut_off(self, texts, time_ms=0):
        if texts := [*texts]:
            steps.append("waits")
            while "cut off" not in steps:
                await asyncio.sleep(0.1)
        await note(self, texts, time_ms)

    monkeypatch.setattr(ShownCases, "note", note_once_cut_off)
    with ThreadPoolExecutor(1) as pool, network.client("hub-0") as client:
        calibrating = pool.submit(client.calibrate, first(network))
        eventually(lambda: steps)
        with network.during(network.apart(["hub-0"], ["hub-1", "hub-2"])):
            steps.append("cut off")
            assert isinstance(calibrating.exception(), Refusal)
    assert "calibrating on" not in network.cluster.processes["hub-0"].log.read_text()


def what_it_says(cluster, hub):
    try:
        status = cluster.status(hub)
    except ConnectionError as refusal:
        return str(refusal)
    return "voting" if status.voting else str(status.alerts)


@pytest.mark.parametrize("is_trial", [False, True], ids=["an epoch", "a trial"])
def test_p1_no_case_is_secret_again_once_the_replicas_have_lost_their_disks(network, is_trial):
    cluster = network.cluster
    with network.client() as client:
        client.calibrate(first(network, trial=is_trial))
    cluster.kill(*cluster.hubs)
    for hub in cluster.hubs:
        shutil.rmtree(cluster.processes[hub].data_dir)
    cluster.restart(*cluster.hubs, wait=False)
    time.sleep(20)
    if is_trial:  # with no epoch, nodes keep only a mark
        told = [what_it_says(cluster, hub) for hub in cluster.hubs]
        assert all(each == "voting" for each in told) or "hub resume" in str(told), told
        network.command("hub", "resume", cluster.directory)
    eventually(lambda: all(cluster.status(hub).voting for hub in cluster.hubs))
    with network.client() as client, pytest.raises(Refusal, match="nodes have seen other cases"):
        client.calibrate(first(network, guide=True))


def test_each_service_keeps_its_own_trials_guide(network):
    others = CalibrationRequest(
        labelled(1_000, "others"), catalogue=network.history.catalogue, new_guide=True, force=True
    )
    with network.client() as client:
        tried = client.calibrate(first(network, guide=True, trial=True)).guide
        second = client.calibrate(others, service="second").guide
        saved = client.calibrate(first(network, guide=True)).guide
    assert second.is_used and second.teaching_cases
    assert saved.is_used and (saved.size, saved.secret_cases) == (tried.size, tried.secret_cases)
