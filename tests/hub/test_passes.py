"""Which processes must repeat every case, and how hubs share that work."""

import asyncio
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration
from concordance.hub.calibration import going_back
from concordance.hub.consensus.archive import Epoch
from concordance.hub.nodes.drift import DRIFTED
from concordance.wire.api import CalibrationRequest
from tests.hub.benches import NAMES, until
from tests.hub.test_catches import Scene, both_kinds


async def verdict(scene):
    await until(lambda: scene.absence() in (None, DRIFTED))
    return scene.absence()


def restart(scene, *, is_broken, process=b"second"):
    scene.is_broken = is_broken
    scene.node = scene.bench.connect("a", scene.node.support, process=process)


def common_cases(scene):
    return Calibration(scene.scored("common", 200))


async def three_hubs(folder, deviation, *, are_linked=True):
    hubs = [Scene(folder, deviation) for _ in range(3)]
    calibration = replace(once := hubs[0].calibration(), noises=2 * once.noises)
    for seed, hub in enumerate(hubs):
        hub.scorer = hubs[0].scorer
        hub.start_hub()
        hub.check._random.seed(seed)
        await hub.serve(calibration)
        assert await verdict(hub) is None
    for hub in hubs if are_linked else ():
        hub.check.tell = lambda news, hub=hub: [e.check.hear(news) for e in hubs if e is not hub]
    return hubs, {each.asked.question for each in calibration.cutoff}


@both_kinds
def test_hubs_ask_a_new_process_each_case_about_once_between_them(tmp_path, deviation):
    async def run():
        hubs, cases = await three_hubs(tmp_path, deviation)
        for hub in hubs:
            restart(hub, is_broken=False)
        assert [await verdict(hub) for hub in hubs] == [None] * 3
        asked = [text for hub in hubs for text in hub.node.asked]
        assert set(asked) == cases and len(asked) < 1.5 * len(cases)

    asyncio.run(run())


@both_kinds
@pytest.mark.parametrize("are_linked", [True, False])
def test_p1_no_hub_counts_a_new_process_that_has_lost_an_answer(tmp_path, deviation, are_linked):
    async def run():
        hubs, _ = await three_hubs(tmp_path, deviation, are_linked=are_linked)
        for hub in hubs:
            restart(hub, is_broken=True)
        assert [await verdict(hub) for hub in hubs] == [DRIFTED] * 3

    asyncio.run(run())


def test_p1_what_one_process_has_repeated_counts_for_no_other(tmp_path):
    async def run():
        (first, second, _), _ = await three_hubs(tmp_path, 0)
        second.is_broken = True
        node = second.bench.connect("a", second.node.support, process=b"third")
        node.stalled = []
        await until(lambda: node.stalled)
        restart(first, is_broken=False)
        assert await verdict(first) is None
        node.resume()
        assert await verdict(second) == DRIFTED

    asyncio.run(run())


@pytest.mark.parametrize("during_the_scoring", [True, False])
def test_p1_a_process_that_started_before_the_epoch_did_is_not_excused(
    tmp_path, during_the_scoring
):
    async def run():
        (scene := Scene(tmp_path, 0)).start_hub()
        before, calibration = scene.check.processes("a"), scene.calibration()
        if during_the_scoring:
            restart(scene, is_broken=True)
        scene.check.scored_by(before, scene.record(calibration), calibration)
        restart(scene, is_broken=True)
        await scene.serve(calibration, is_new=False)
        assert await verdict(scene) == DRIFTED

    asyncio.run(run())


@pytest.mark.parametrize("event", ["nothing", "restart", "early change", "late change"])
def test_p1_a_revert_asks_every_case_only_of_a_process_that_never_gave_them(tmp_path, event):
    async def run():
        (scene := Scene(tmp_path, 0)).start_hub()
        restart(scene, is_broken=False, process=b"first")
        has_changed = "change" in event
        await scene.serve(earlier := scene.calibration("earlier"))
        assert await verdict(scene) is None
        if event == "early change":  # and is scored before any replay shows that
            restart(scene, is_broken=True)
        await scene.serve(common_cases(scene) if event == "late change" else scene.calibration())
        if event != "nothing":
            restart(scene, is_broken=has_changed)
        assert await verdict(scene) is None
        scene.restart_hub()
        restart(scene, is_broken=has_changed, process=b"first" if event == "nothing" else b"second")
        await scene.serve(earlier, is_new=False)
        assert await verdict(scene) == (DRIFTED if has_changed else None)
        if event == "restart":
            assert set(scene.node.asked) == {each.asked.question for each in earlier.cutoff}
        assert event != "nothing" or len(scene.node.asked) < 200

    asyncio.run(run())


def test_p1_a_trial_on_other_cases_excuses_no_process_from_those_in_use(tmp_path):
    def trial(scene):
        cases = common_cases(scene)
        scene.check.scored_by(scene.check.processes("a"), scene.record(cases), cases)

    async def run():
        (scene := Scene(tmp_path, 0)).start_hub()
        restart(scene, is_broken=False, process=b"first")
        await scene.serve(scene.calibration())
        assert await verdict(scene) is None
        trial(scene)
        scene.check._random.seed(1)  # so that a sample alone misses the rare case
        restart(scene, is_broken=True)
        trial(scene)
        assert await verdict(scene) == DRIFTED

    asyncio.run(run())


async def revert(scene, calibration):
    """As a replica does it, up to the proposal."""
    record = scene.record(calibration)
    epochs = AsyncMock(require_majority=Mock(), tables=Mock(drift=scene.check))
    epochs.newest.return_value = epochs.load.return_value = Epoch(record, calibration)
    epochs.others.return_value = []
    epochs.whole.propose_all.side_effect = InterruptedError
    links, request = Mock(absence=lambda *_: None, by_name={}), CalibrationRequest(back_to=1)
    links.pins.removed_cases.has_any_after.return_value = False
    others = dict.fromkeys(["hear_witnesses", "refuse_if_calibrated_since"], AsyncMock())
    others["catalogue_prepared"] = lambda *_: nullcontext()
    with patch.multiple(going_back, **others), pytest.raises(InterruptedError):
        await going_back.go_back(epochs, links, [*NAMES], request, lambda: False, None)


@pytest.mark.parametrize("has_changed", [True, False])
@pytest.mark.parametrize("at_another_hub", [True, False])
def test_p1_a_revert_to_scores_from_the_last_release_asks_every_case(
    tmp_path, has_changed, at_another_hub
):
    async def run():
        (scene := Scene(tmp_path, 0)).start_hub()
        (other := Scene(tmp_path, 0)).start_hub()
        other.check.tell = scene.check.hear
        earlier = scene.calibration("earlier")
        restart(scene, is_broken=has_changed)
        await scene.serve(scene.calibration())
        assert await verdict(scene) is None
        scene.check._random.seed(1)
        await revert(other if at_another_hub else scene, earlier)
        await scene.serve(earlier, is_new=False)
        assert await verdict(scene) == (DRIFTED if has_changed else None)

    asyncio.run(run())


def test_p1_an_old_process_that_wakes_repeats_no_case_for_its_standby(tmp_path):
    async def run():
        (scene := Scene(tmp_path, 0)).start_hub()
        old = scene.bench.links.by_name["a"].process
        await scene.serve(scene.calibration())
        assert await verdict(scene) is None
        restart(scene, is_broken=False, process=b"standby")
        await until(lambda: scene.node.asked)
        restart(scene, is_broken=False, process=old)
        assert await verdict(scene) is None
        restart(scene, is_broken=True, process=b"standby")
        assert await verdict(scene) == DRIFTED

    asyncio.run(run())
