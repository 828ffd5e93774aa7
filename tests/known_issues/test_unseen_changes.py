"""A change at an honest node that its replays let pass."""

import asyncio

from tests.hub.benches import until
from tests.hub.test_catches import Scene
from tests.known_issues.showing import known, the_fault


@known("a running process's replays are a sample")
def test_a_node_that_loses_one_answer_with_no_restart_is_caught_at_its_next_check(tmp_path):
    async def next_verdict():
        scene = Scene(tmp_path, 0)
        scene.start_hub()
        await scene.serve(scene.calibration())
        await until(lambda: scene.absence() is None)
        scene.is_broken, [subject] = True, scene.check._subjects.values()
        await scene.check._check(subject, 0, scene.bench.links.by_name["a"])
        return scene.absence()

    verdict = asyncio.run(next_verdict())
    with the_fault():
        assert verdict is not None
