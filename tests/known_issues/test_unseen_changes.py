"""Changes at an honest node that its replays let pass, and one that they imagine."""

import asyncio

from concordance.hub.nodes.noise import NoiseWatch
from tests.hub.benches import until
from tests.hub.test_catches import Scene, verdict_on_a_restart
from tests.hub.test_noise import Noisy, is_flagged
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


@known("none is far, and they are too few to show together")
def test_a_noisy_node_whose_support_falls_a_little_on_a_few_cases_is_caught():
    node = Noisy(0.5)
    watch = NoiseWatch(node.noise, was_scored_twice=True)
    for at, case in enumerate(node.cases * 5):
        watch.note(*node.replay(case, node.falling(2 * (at % 75 == 0))), False)
    with the_fault():
        assert watch.has_changed or watch.doubted or watch.lean.suspects()


@known("a run of its own outliers looks like a change")
def test_no_unchanged_node_with_an_outlier_in_every_100_calls_is_flagged():
    has_false_alarm = any(
        is_flagged(Noisy(0.5, seed=seed), True, 100) for seed in range(1000, 1060)
    )
    with the_fault():
        assert not has_false_alarm


@known("a case that a new process fails three times is never asked again")
def test_a_restarted_plug_in_that_fails_its_changed_cases_at_first_does_not_count(tmp_path):
    scene, failures = Scene(tmp_path, 0), ["failed"] * 3

    def support(asked):
        scene.is_broken = True
        return failures.pop() if failures and "rare" in asked.text else scene.reply(asked.text)

    verdict = asyncio.run(verdict_on_a_restart(scene, scene.calibration(), support))
    with the_fault():
        assert verdict is not None
