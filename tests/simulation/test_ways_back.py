"""No way to an epoch brings back what a lost one undid, or leaves out what a retry is owed."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest

from concordance.client.errors import Conflict, NotSaved, Refusal
from concordance.hub.epochs.bridges import Bridges
from concordance.lab.chaos.history import Fault
from concordance.wire.api import BRIDGE_S, CalibrationRequest
from tests.clusters import eventually
from tests.simulation import test_suspension
from tests.simulation.test_restore_meetings import back_up
from tests.simulation.test_resuming import restore_every_hub
from tests.simulation.test_services import add_lists, calibrate, sets, summaries, with_lists

pytestmark = [pytest.mark.simulated, pytest.mark.long]

start = test_suspension.start


@pytest.mark.parametrize("way", ["suspension", "revert"])
def test_p4_only_a_calibration_follows_an_epoch_that_a_restore_lost(start, tmp_path, way):
    consortium = start(after=10 if way == "suspension" else 0)
    cluster = consortium.cluster
    calibrate(consortium, "default", deadline_ms=900)
    eventually(lambda: not cluster.status("hub-0").epoch.bridges, 2 * BRIDGE_S)
    backup = back_up(consortium, tmp_path / "backup.zip")
    calibrate(consortium, "default", deadline_ms=800)
    cluster.kill(*cluster.nodes[:2])
    restore_every_hub(cluster, backup)
    time.sleep(40)
    if way == "revert":
        with consortium.client() as client, pytest.raises(Refusal, match="calibrate again"):
            client.calibrate(CalibrationRequest(back_to=1))
    with pytest.raises(Refusal, match="no sound copy"):
        consortium.ask()
    consortium.command("calibrate", "--force")
    assert eventually(consortium.ask).coverage == 0.95


def made_again(consortium, wait_s=0, prunes=False):
    add_lists(consortium)
    before = sets(consortium, "lists")
    consortium.command("service", "remove", "lists")
    if prunes:
        consortium.command("prune", "--keep", "1")
    time.sleep(wait_s)
    add_lists(consortium, first=600)
    return zip(before, sets(consortium, "lists"), strict=True)


@pytest.fixture
def bridging(make_consortium):
    (consortium := make_consortium(bridge_s=BRIDGE_S)).first_epoch()
    return consortium


def test_p6_a_service_that_is_made_again_at_once_holds_its_last_sets(bridging):
    assert all(
        set(old) <= set(new) and is_bridged for (old, _), (new, is_bridged) in made_again(bridging)
    )


def test_a_service_that_is_made_again_later_needs_no_bridge(bridging):
    assert not any(is_bridged for _, (_, is_bridged) in made_again(bridging, BRIDGE_S + 1))


def test_p6_a_service_whose_last_cases_are_pruned_is_not_made_again_at_once(bridging):
    with pytest.raises(NotSaved, match="try again in a minute"):
        made_again(bridging, prunes=True)
    time.sleep(BRIDGE_S)
    add_lists(bridging, first=600)


def test_p6_a_rule_that_the_proposer_cannot_read_is_not_dropped(bridging, monkeypatch):
    before = sets(bridging, "default")
    bridging.command("mute", bridging.nodes[0])
    load = Bridges._load

    async def lacking_the_first(self, service, bridged):
        return None if bridged.number == 1 else await load(self, service, bridged)

    monkeypatch.setattr(Bridges, "_load", lacking_the_first)
    bridging.command("mute", bridging.nodes[1])
    conditions = summaries(bridging)["default"].conditions
    assert all(len(kept) == conditions for kept, _ in sets(bridging, "default"))
    assert any(len(kept) < conditions for kept, _ in before)
    eventually(lambda: not summaries(bridging)["default"].bridges, 2 * BRIDGE_S)


@pytest.mark.parametrize("is_prompt", [True, False])
def test_a_revert_to_snapshots_with_excluded_patients_works_or_is_refused(bridging, is_prompt):
    cluster, before = bridging.cluster, sets(bridging, "default")
    for name in cluster.nodes[:3]:
        lines = (cluster.workload / f"{name}.jsonl").read_text().splitlines()
        (excluded := cluster.directory / "excluded.txt").write_text(json.loads(lines[0])["id"])
        (notes := cluster.directory / "notes.jsonl").write_text(
            "\n".join(lines[: -len(lines) // 8])
        )
        bridging.command(
            "node", "index", cluster.config_path(name), notes, "--exclude-notes", excluded
        )
    time.sleep(5)
    calibrate(bridging, "default", force=True)
    if is_prompt:
        calibrate(bridging, "default", back_to=1)
        time.sleep(2 * BRIDGE_S)
        assert sets(bridging, "default") == before
    else:
        time.sleep(2 * BRIDGE_S)
        with pytest.raises(Conflict, match="no longer have its snapshots"):
            calibrate(bridging, "default", back_to=1)


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "held up"])
def test_no_earlier_calibration_undoes_the_removal_of_its_service(consortium, is_running):
    add_lists(consortium)
    cases = with_lists(consortium, "calibration")[600:900]
    with ThreadPoolExecutor(1) as pool, consortium.client("hub-1") as client:
        with (
            nullcontext() if is_running else consortium.holding_back(b"POST /v1/services/lists/cal")
        ):
            request = CalibrationRequest(cases, rate_per_s=20)
            late = pool.submit(client.calibrate, request, service="lists")
            time.sleep(3)
            with consortium.client("hub-0") as other:
                other.remove_service("lists")
        assert isinstance(late.exception(), Conflict)
    assert [*summaries(consortium)] == ["default"]


def test_p6_a_hub_that_missed_a_services_whole_life_still_bridges_it(bridging):
    time.sleep(BRIDGE_S + 1)
    with bridging.during(Fault("pause", ("hub-2",))):
        add_lists(bridging)
        with bridging.client("hub-0") as client:
            client.remove_service("lists")
    time.sleep(5)
    calibrate(bridging, "lists", "hub-2", questions=with_lists(bridging, "calibration")[600:900])
    assert summaries(bridging)["lists"].bridges
