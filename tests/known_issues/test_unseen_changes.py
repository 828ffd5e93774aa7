"""Changes at an honest node that its replays let pass."""

import asyncio

import pytest

from concordance.hub.nodes.noise import NoiseWatch
from tests.hub.benches import until
from tests.hub.test_catches import Scene
from tests.hub.test_noise import Noisy


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they could be recorded outliers")
def test_a_noisy_node_that_loses_four_answers_of_300_is_caught():
    node = Noisy(0.5)
    watch = NoiseWatch(node.noise)
    for at, case in enumerate(node.cases):
        watch.note(*node.replay(case, node.falling(40 * (at % 75 == 0))), False)
    assert watch.has_changed or watch.lean.suspects()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="replays are a sample")
def test_a_node_that_has_lost_one_answer_never_counts(tmp_path):
    async def first_verdict():
        scene = Scene(tmp_path, 0)
        calibration, scene.is_broken = scene.calibration(), True
        scene.start_hub()
        await scene.serve(calibration)
        await until(lambda: "not finished" not in (scene.absence() or ""))
        return scene.absence()

    assert asyncio.run(first_verdict()) is not None
