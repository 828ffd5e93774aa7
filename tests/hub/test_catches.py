"""A node that has lost a few answers, and was caught, stays out until it is mended or rescored."""

import asyncio
import random
from functools import partial
from itertools import count
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.hub.calibration.repeatability import ask_again
from concordance.hub.nodes import drift, noise
from concordance.hub.nodes.drift import DRIFTED, DriftCheck, replay_key
from concordance.hub.nodes.noise import lowered
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.replay_file import Replays, read_replays
from concordance.merge.levels import UNNAMED
from concordance.wire.messages import Standing
from tests.epoch.builders import make_draft
from tests.hub.benches import NAMES, make_bench, until
from tests.hub.test_drift import CANDIDATES
from tests.hub.test_noise import Noisy

both_kinds = pytest.mark.parametrize("deviation", [0, 1], ids=["exact", "noisy"])


class Scene:
    """Node `a` loses the answer on every `rare` case while it is broken."""

    def __init__(self, folder, deviation):
        self.folder, self.scorer, self.is_broken = folder, Noisy(deviation), False
        self.rare = 6 if deviation else 1

    def reply(self, text):
        is_lost = self.is_broken and "rare" in text
        return self.scorer.reply(text, lambda weights: [weights[0] * (not is_lost), *weights[1:]])

    def scored(self, label, count):
        asked = (CalibrationQuestion(f"{label} {at}", CANDIDATES, 0) for at in range(count))
        cases = (ScoredQuestion(each, (self.reply(each.question), b"", b"", b"")) for each in asked)
        return tuple(lowered(each, {0: self.scorer.noise}) for each in cases)

    def calibration(self, label="case"):
        noises = (("a", self.scorer.noise),) if self.scorer.noise else ()
        cases = self.scored(label, 1_000) + self.scored(f"rare {label}", self.rare)
        return Calibration(cases, noises=noises)

    def start_hub(self):
        self.bench, saved = make_bench(self.folder), read_replays(self.folder)
        self.check = DriftCheck(
            self.bench.links, self.bench.fanout, saved.caught, saved.cleared, saved.passed
        )
        self.check._random.seed(0)
        self.running = asyncio.create_task(self.check.run())
        self.node = self.bench.connect("a", lambda question: self.reply(question.text))

    def restart_hub(self, stored=None):
        self.running.cancel()
        stored = stored or Replays(self.check.caught, self.check.cleared, passed=self.check.passed)
        (self.folder / "replays.json").write_bytes(msgspec.json.encode(stored))
        self.start_hub()
        self.check._random.seed(1)

    def record(self, calibration, fingerprint="fingerprint"):
        record = make_draft(calibration, NAMES, 1)
        members = replace(record.members[0], fingerprint=fingerprint), *record.members[1:]
        return replace(record, members=members, number=1)

    async def serve(self, calibration, fingerprint="fingerprint", is_new=True):
        """One that `is_new` passes for the linked process's own, so only a catch can stop that."""
        record = self.record(calibration, fingerprint)
        self.bench.links.received(self.node, [Standing(None, True, (fingerprint,))])
        self.check.keep_only([record])
        self.absence = partial(self.bench.links.absence, "a", fingerprint, replay_key(record))
        if is_new and self.bench.links.shown is None:
            self.check.scored_by(self.check.processes("a"), record, calibration)
        await self.check.include(record, calibration)

    async def catch(self, calibration):
        self.start_hub()
        self.is_broken = True
        await self.serve(calibration)
        async with asyncio.timeout(60):
            while self.absence() != DRIFTED:
                self.node = self.bench.connect("a", self.node.support)
                await until(lambda: self.absence() in (None, DRIFTED))

    async def stays_out_until_mended(self):
        self.node.asked.clear()
        await until(lambda: self.absence() is None or len(self.node.asked) > 150)
        await until(lambda: self.absence() in (None, DRIFTED))
        assert self.absence() == DRIFTED
        self.is_broken = False
        await until(lambda: self.absence() is None)


@pytest.fixture
def scene(tmp_path, deviation, monkeypatch):
    for verdict in drift._AGAIN_AFTER_S:
        monkeypatch.setitem(drift._AGAIN_AFTER_S, verdict, 0 if verdict else 3_600)
    monkeypatch.setattr(drift, "_TICK_S", 0.005)
    return Scene(tmp_path, deviation)


@both_kinds
@pytest.mark.parametrize(
    "event", ["nothing", "restart", "upgrade", "another's rescoring", "revert"]
)
def test_p1_a_catch_outlasts(scene, event):
    async def run():
        earlier, calibration = scene.calibration("earlier"), scene.calibration()
        await scene.catch(calibration)
        if event == "restart":
            scene.restart_hub()
        elif event == "upgrade":
            catch = {"replay_key": replay_key(make_draft(calibration, NAMES, 1)), "run_length": 64}
            scene.restart_hub({"caught": {"a": catch}, "format_version": 1})
        elif event == "another's rescoring":
            cases = (replace(e, replies=(*e.replies[:3], e.replies[0])) for e in calibration.cutoff)
            calibration = replace(calibration, cutoff=tuple(cases))
        await scene.serve(*((earlier, "older snapshot") if event == "revert" else [calibration]))
        await scene.stays_out_until_mended()

    asyncio.run(run())


@pytest.mark.parametrize("deviation", [1])
def test_p1_a_node_caught_for_a_wider_spread_is_not_let_back_after_one_window(scene, monkeypatch):
    async def run():
        scene.start_hub()
        await scene.serve(scene.calibration())
        # Too little for 64 replays to catch, and enough for 128.
        wide = noise.Move(0, 2.5 * scene.scorer.noise**2, 0)
        with monkeypatch.context() as patched:
            patched.setattr(noise, "move_of", lambda *_: wide)
            scene.node = scene.bench.connect("a", scene.node.support, process=b"second")
            await until(lambda: scene.absence() == DRIFTED)
            scene.node.asked.clear()
            await until(lambda: len(scene.node.asked) > 3_000 or scene.absence() is None)
            (catch,) = scene.check.caught["a"]
            assert (scene.absence(), catch.run_length) == (DRIFTED, noise.WINDOW)  # no relapse
        await until(lambda: scene.absence() is None)

    asyncio.run(run())


@both_kinds
@pytest.mark.parametrize("label", ["case", "other case"])
def test_p1_a_rescored_node_counts_but_not_in_any_calibration_from_before(scene, label):
    async def run():
        earlier = scene.calibration("earlier")
        await scene.catch(scene.calibration())
        await scene.serve(scene.calibration(label))
        await until(lambda: scene.absence() is None)
        await scene.serve(earlier)
        await scene.stays_out_until_mended()

    asyncio.run(run())


def upgrade_after_a_catch(scene, calibration):
    catch = {"replay_key": replay_key(make_draft(calibration, NAMES, 1)), "run_length": 64}
    scene.start_hub()
    scene.restart_hub({"caught": {"a": catch}, "format_version": 1})
    scene.check.cleared["a"] = scene.bench.links.by_name["a"].process
    scene.bench.links.shown = SimpleNamespace(number=1)


@pytest.mark.parametrize("deviation", [0])
def test_p1_a_rescoring_before_the_upgrade_stands_and_so_does_the_catch_for_its_own_row(scene):
    async def run():
        failed, scene.is_broken = scene.calibration(), True
        upgrade_after_a_catch(scene, failed)
        await scene.serve(scene.calibration())
        await until(lambda: scene.absence() is None)
        assert len(scene.node.asked) < 200
        await scene.serve(failed)
        await scene.stays_out_until_mended()

    asyncio.run(run())


@pytest.mark.parametrize("deviation", [0])
def test_p1_a_catch_that_the_last_release_forgot_is_made_again(scene):
    async def run():
        other, calibration = scene.calibration("other"), scene.calibration()
        scene.is_broken = True
        upgrade_after_a_catch(scene, other)
        await scene.serve(calibration)
        await until(lambda: scene.absence() is None)
        for subject in scene.check._subjects.values():
            subject.due_s.clear()  # one more check
        await until(lambda: scene.absence() == DRIFTED)

    asyncio.run(run())


async def verdict_on_a_restart(scene, calibration, support=None):
    scene.start_hub()
    await scene.serve(calibration)
    await until(lambda: scene.absence() is None)
    assert len(scene.node.asked) < 200  # that process gave the scores
    scene.is_broken = not support
    scene.node = scene.bench.connect("a", support or scene.node.support)
    await until(lambda: scene.absence() in (None, DRIFTED))
    return scene.absence()


@both_kinds
def test_p1_a_new_process_that_has_lost_one_answer_never_counts(scene):
    async def run():
        scene.rare = 1
        calibration = replace(once := scene.calibration(), noises=2 * once.noises)
        assert await verdict_on_a_restart(scene, calibration) == DRIFTED
        await scene.stays_out_until_mended()
        node = scene.bench.connect("a", scene.node.support)  # so that was no lucky draw
        await until(lambda: scene.absence() is None)
        assert set(node.asked) == {each.asked.question for each in calibration.cutoff}

    asyncio.run(run())


@pytest.mark.parametrize("deviation", [0])
def test_p1_nor_does_it_count_at_a_hub_with_an_empty_disk(scene):
    async def run():
        calibration, scene.is_broken = scene.calibration(), True
        scene.start_hub()
        scene.bench.links.shown = SimpleNamespace(number=1)
        await scene.serve(calibration)
        await until(lambda: scene.absence() in (None, DRIFTED))
        assert scene.absence() == DRIFTED

    asyncio.run(run())


@pytest.mark.parametrize("deviation", [1])
@pytest.mark.parametrize("fault", ["outliers", "failures"])
def test_a_new_process_counts_though_it_has_stray_outliers_or_fails_a_few_cases(scene, fault):
    calls = count(1)

    def support(asked):
        if fault == "failures" and asked.text.endswith("00"):
            return "failed"
        is_stray = fault == "outliers" and not next(calls) % 100
        return scene.scorer.reply(asked.text, scene.scorer.falling(40 * is_stray))

    calibration = replace(once := scene.calibration(), noises=2 * once.noises)
    assert asyncio.run(verdict_on_a_restart(scene, calibration, support)) is None


@pytest.mark.parametrize("deviation", [1])
def test_a_calibration_keeps_no_lucky_outlier_for_a_noisy_node_to_repeat(scene):
    async def run():
        scene.rare = 2
        lucky, scene.is_broken = scene.calibration(), True
        scored = [ScoredQuestion(each.asked, each.replies) for each in lucky.cutoff]
        scene.start_hub()
        panel = Panel(0, NAMES, ["fingerprint"] * 4, 1, 20_000)
        repeats = await ask_again(scene.bench.fanout, panel, scored, 1_000, lambda: None)
        kept = [each.answer_levels[0] for each in repeats.applied(scored, ())]
        assert kept[-2:] == [UNNAMED] * 2 and UNNAMED not in kept[:-2]

    random.seed(0)
    asyncio.run(run())


@both_kinds
def test_p1_a_change_on_only_the_extra_cases_is_caught(scene):
    async def run():
        scene.rare = 0
        main = scene.calibration()

        def with_extras():
            return replace(main, extra=tuple(e.trimmed() for e in scene.scored("rare extra", 20)))

        await scene.catch(earlier := with_extras())
        await scene.serve(with_extras())
        await until(lambda: scene.absence() is None)
        assert all(each.row not in each.settled for each in scene.check.caught["a"])
        await scene.serve(earlier)
        await scene.stays_out_until_mended()

    asyncio.run(run())


@both_kinds
def test_a_row_that_was_scored_after_the_catch_owes_nothing(scene):
    async def run():
        await scene.catch(scene.calibration())
        later = scene.calibration("other case")
        scene.check.rescored(dict(scene.check.caught), make_draft(later, NAMES, 1), later)
        scene.restart_hub()
        await scene.serve(later)
        await until(lambda: scene.absence() is None)
        assert len(scene.node.asked) < 200

    asyncio.run(run())
