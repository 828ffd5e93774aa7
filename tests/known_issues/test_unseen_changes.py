"""Changes at an honest node that its replays let pass."""

import asyncio

from concordance.hub.nodes.noise import NoiseWatch
from tests.hub.benches import until
from tests.hub.test_catches import Scene
from tests.hub.test_noise import Noisy
from tests.known_issues.showing import known, the_fault


@known("they could be recorded outliers")
def test_a_noisy_node_that_loses_four_answers_of_300_is_caught():
    node = Noisy(0.5)
    watch = NoiseWatch(node.noise)
    for at, case in enumerate(node.cases):
        watch.note(*node.replay(case, node.falling(40 * (at % 75 == 0))), False)
    with the_fault():
        assert watch.has_changed or watch.lean.suspects()


@known("replays are a sample")
def test_a_node_that_has_lost_one_answer_never_counts(tmp_path):
    async def first_verdict():
        scene = Scene(tmp_path, 0)
        calibration, scene.is_broken = scene.calibration(), True
        scene.start_hub()
        await scene.serve(calibration)
        await until(lambda: "not finished" not in (scene.absence() or ""))
        return scene.absence()

    with the_fault():
        assert asyncio.run(first_verdict()) is not None
