"""A restarted plug-in is missing for as long as its replays take."""

import asyncio

from tests.hub.test_catches import Scene, verdict_on_a_restart
from tests.known_issues.showing import known, the_fault

QUESTION_S = 0.04


@known("it must repeat every stored reply once")
def test_an_unchanged_plug_in_owes_under_30_s_of_replays(tmp_path):
    scene = Scene(tmp_path, 0)
    restart = verdict_on_a_restart(scene, scene.calibration(), lambda e: scene.reply(e.text))
    assert asyncio.run(restart) is None
    with the_fault():
        assert len(scene.node.asked) * QUESTION_S < 30
