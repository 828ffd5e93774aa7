"""A calibration while nodes are still slow, or stall, on a simulated clock."""

import asyncio
import time
from contextlib import suppress
from random import Random
from unittest import mock

import pytest

from concordance.epoch import shapes
from concordance.epoch.record import CalibrationQuestion
from concordance.hub.calibration.panel import members_of, panel_of
from concordance.hub.calibration.scoring import Scoring, answered_shares
from concordance.hub.nodes import errands
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.merge.levels import reply_of
from concordance.reading.questions import READER
from concordance.wire.api import Progress
from concordance.wire.messages import CALIBRATION
from tests.epoch.clock import SimulatedLoop
from tests.hub.benches import NAMES, make_bench, until

QUESTIONS = [CalibrationQuestion(f"case {number}", ("x",), 0) for number in range(300)]


@pytest.fixture
def calibrate(tmp_path, monkeypatch):
    """Two of four nodes are silent at first. Gives how many questions lack their scores."""

    async def run(cold_s):
        now_s = asyncio.get_running_loop().time
        monkeypatch.setattr(time, "monotonic", now_s)
        bench, warm_s = make_bench(tmp_path), now_s() + cold_s
        for name in NAMES[:2]:
            bench.connect(name)
        for name in NAMES[2:]:
            bench.connect(name, lambda question: b"" if now_s() >= warm_s else None)
        panel = Panel(CALIBRATION, NAMES, [""] * 4, 1, 80)
        scoring = Scoring(bench.links, bench.fanout, panel, 500, Progress(0, 300), lambda: False)
        return sum(None in each.replies for each in await scoring.run(QUESTIONS))

    def simulate(cold_s):
        with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
            return runner.run(run(cold_s))

    return simulate


def test_it_outlasts_a_few_seconds_of_lateness_and_loses_no_score_by_it(calibrate):
    assert calibrate(cold_s=5) == 0


def test_it_gives_up_on_nodes_that_stay_late(calibrate):
    with pytest.raises(HubRefusal, match="2 of 4 nodes are down, late or failing"):
        calibrate(cold_s=15)


@pytest.mark.parametrize(
    ("answered", "back_s", "down"),
    [(1000, 2.5, []), (1000, 999, [3]), (150, 999, [3]), (0, 999, [3])],
)
def test_a_stall_while_the_pace_is_highest_is_not_taken_for_being_down(
    tmp_path, monkeypatch, answered, back_s, down
):
    async def run():
        monkeypatch.setattr(time, "monotonic", asyncio.get_running_loop().time)
        bench = make_bench(tmp_path)
        for name in NAMES[:3]:
            bench.connect(name)
        last = bench.connect(
            "d", lambda _: b"" if len(last.asked) <= answered or time.monotonic() > back_s else None
        )
        panel = Panel(CALIBRATION, NAMES, [""] * 4, 1, 80)
        scoring = Scoring(bench.links, bench.fanout, panel, 2500, Progress(0, 2400), lambda: False)
        return scoring.down_seats(answered_shares(await scoring.run(QUESTIONS * 8)))

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
        assert runner.run(run()) == down


def test_a_caller_that_leaves_while_questions_are_asked_again_stops_it(tmp_path):
    async def run():
        bench, progress = make_bench(tmp_path), Progress(0, 10)
        nodes = [bench.connect(name) for name in NAMES]
        panel = Panel(CALIBRATION, NAMES, [""] * 4, 1, 400)
        scoring = Scoring(
            bench.links, bench.fanout, panel, 500, progress, lambda: progress.done == 10
        )
        with pytest.raises(HubRefusal, match="the caller left"):
            await scoring.run(QUESTIONS[:10])
        assert len(nodes[0].asked) == 10

    asyncio.run(run())


def test_a_node_that_is_stalled_at_the_start_is_asked_once_it_is_back(tmp_path):
    async def run():
        bench = make_bench(tmp_path)
        *_, last = map(bench.connect, NAMES)
        last.responsive = False
        panel = panel_of(bench.links, NAMES, 1, 80, None)
        assert "d" not in bench.links.present(panel)
        last.responsive = True
        assert "d" in bench.links.present(panel)
        assert members_of(panel)[-1].fingerprint == "fingerprint"

    asyncio.run(run())


@pytest.mark.parametrize("stalls_at_s", [0, 0.2])
def test_it_outlasts_a_short_stall_of_more_nodes_than_the_budget(
    tmp_path, monkeypatch, stalls_at_s
):
    async def run():
        monkeypatch.setattr(time, "monotonic", (loop := asyncio.get_running_loop()).time)
        bench = make_bench(tmp_path)
        for node in [bench.connect(name) for name in NAMES][2:]:
            loop.call_later(stalls_at_s, setattr, node, "responsive", False)
            loop.call_later(stalls_at_s + 3, setattr, node, "responsive", True)
        await asyncio.sleep(0.001)
        panel = panel_of(bench.links, NAMES, 1, 80, None)
        scoring = Scoring(bench.links, bench.fanout, panel, 500, Progress(0, 300), lambda: False)
        return sum(None in each.replies for each in await scoring.run(QUESTIONS))

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
        assert runner.run(run()) == 0


def test_it_outlasts_the_questions_that_were_in_flight_when_nodes_stalled(tmp_path, monkeypatch):
    async def run():
        monkeypatch.setattr(time, "monotonic", now_s := asyncio.get_running_loop().time)
        bench = make_bench(tmp_path)
        for name in NAMES[:2]:
            bench.connect(name)
        for name in NAMES[2:]:
            bench.connect(name, lambda question: None if 1.5 < now_s() < 2.2 else b"")
        panel = panel_of(bench.links, NAMES, 1, 400, None)
        scoring = Scoring(bench.links, bench.fanout, panel, 500, Progress(0, 1500), lambda: False)
        return sum(None in each.replies for each in await scoring.run(QUESTIONS * 5))

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
        assert runner.run(run()) == 0


@pytest.mark.parametrize("gives_way", [False, True])
def test_the_hubs_own_calibration_pauses_while_live_questions_are_shed(
    tmp_path, monkeypatch, gives_way
):
    async def run():
        monkeypatch.setattr(time, "monotonic", asyncio.get_running_loop().time)
        bench, progress = make_bench(tmp_path), Progress(0, 300)
        for name in NAMES:
            bench.connect(name)
        panel, admission = Panel(CALIBRATION, NAMES, [""] * 4, 1, 80), bench.fanout.admission
        scoring = Scoring(bench.links, bench.fanout, panel, 25, progress, lambda: False)
        scored = asyncio.create_task(scoring.run(QUESTIONS, gives_way=gives_way))
        for _ in range(1000):
            with suppress(HubRefusal):
                while True:
                    admission.enter("ward", time.monotonic(), panel, "fever")
            await asyncio.sleep(0.01)
        return progress.done, len(await scored)

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
        meanwhile, in_the_end = runner.run(run())
    assert meanwhile <= 10 if gives_way else meanwhile > 200
    assert in_the_end == len(QUESTIONS)


def test_many_nodes_are_asked_in_bursts_and_each_case_gets_its_own_replies(tmp_path, monkeypatch):
    monkeypatch.setattr("concordance.hub.calibration.pace._PERIOD_FOR_A_NODE_S", 0.025)
    moments_s = set()

    def reply_to(text):
        return reply_of([(0, int(text.split()[1]) % 100)])

    def timed_reply(asked):
        moments_s.add(round(time.monotonic(), 3))
        return reply_to(asked.text)

    async def run():
        monkeypatch.setattr(time, "monotonic", asyncio.get_running_loop().time)
        bench = make_bench(tmp_path)
        bench.connect(NAMES[0], timed_reply)
        for name in NAMES[1:]:
            bench.connect(name, lambda asked: reply_to(asked.text))
        panel = Panel(CALIBRATION, NAMES, [""] * 4, 1, 400)
        return await Scoring(bench.links, bench.fanout, panel, 100, Progress(0, 300), bool).run(
            QUESTIONS
        )

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
        scored = runner.run(run())
    assert [each.replies for each in scored] == [(reply_to(e.question),) * 4 for e in QUESTIONS]
    assert len(moments_s) < len(QUESTIONS) / 4
    assert max(moments_s) - min(moments_s) > 2.8  # so no faster than the rate allows


def test_long_lists_never_fill_a_link(tmp_path, monkeypatch):
    listed, sizes = tuple(f"{number:500}" for number in range(1000)), []

    async def run():
        monkeypatch.setattr(time, "monotonic", asyncio.get_running_loop().time)
        bench = make_bench(tmp_path)
        send_now = (node := bench.connect("a")).send_now
        node.send_now = lambda batch: sizes.append(len(batch.questions)) or send_now(batch)
        panel = Panel(CALIBRATION, ["a"], [""], 0, 400)
        scoring = Scoring(bench.links, bench.fanout, panel, 2500, Progress(0, 40), bool)
        return await scoring.run([CalibrationQuestion("case", listed, 0)] * 40, ())

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
        assert answered_shares(runner.run(run())) == [1]
    assert max(sizes) <= 1 << 20


def test_a_case_is_encoded_once_for_all_and_a_bad_reply_among_good_ones_is_asked_again(
    tmp_path, monkeypatch
):
    cases = [CalibrationQuestion(f"case {at}", ("x", "y"), at % 2) for at in range(150)]
    monkeypatch.setattr(errands, "Question", made := mock.Mock(wraps=errands.Question))
    spoilt = {"case 7", "case 80"}

    def honest(question):
        level = 8 + int(question.text.split()[1])
        return reply_of([(0, level), (1, level + 1)])

    def spoiling(question):
        if question.text not in spoilt:
            return honest(question)
        spoilt.remove(question.text)
        return reply_of([(2, 8)])

    async def run():
        monkeypatch.setattr(time, "monotonic", asyncio.get_running_loop().time)
        bench = make_bench(tmp_path)
        for name in NAMES:
            bench.connect(name, spoiling if name == "c" else honest)
        panel = Panel(CALIBRATION, NAMES, [""] * 4, 1, 400)
        scoring = Scoring(bench.links, bench.fanout, panel, 500, Progress(0, 150), bool)
        return await scoring.run(cases, range(0, 150, 7))

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
        scored = runner.run(run())
    assert not spoilt and made.call_count == len(cases) + 2
    for at, each in enumerate(scored):
        assert list(each.answer_levels) == [8 + at + at % 2] * 4
        assert len(each.replies) == 4 * (at % 7 == 0) and None not in each.replies


def test_a_case_that_has_a_cohort_is_sent_as_a_live_question_is_without_being_read_again(
    tmp_path, monkeypatch
):
    cases = [CalibrationQuestion(f"No cough. Fever for {at} days", ("x",), 0) for at in range(40)]
    for each in cases:
        shapes.shape_of_case(each, READER)
    monkeypatch.setattr(shapes, "read_question", read := mock.Mock(wraps=shapes.read_question))
    panel = Panel(CALIBRATION, ["a"], [""], 0, 400, readers={"a": READER})

    async def run():
        asked, bench = [], make_bench(tmp_path)
        bench.connect("a", lambda question: asked.append(question) or b"")
        errands.Errands(bench.links, panel, mock.Mock()).send(0, 0, cases)
        await until(lambda: len(asked) == len(cases))
        return asked

    asked = asyncio.run(run())
    assert not read.called
    assert [(e.text, e.findings) for e in asked] == [panel.worded(e.question) for e in cases]
    assert read.called


def test_the_hubs_own_standstill_costs_the_last_node_nothing(tmp_path, monkeypatch):
    async def run():
        loop, lost_s = asyncio.get_running_loop(), []
        monkeypatch.setattr(time, "monotonic", lambda: loop.time() + sum(lost_s))
        bench = make_bench(tmp_path)
        *_, last = map(bench.connect, NAMES)
        loop.call_later(0.2, setattr, last, "responsive", False)
        loop.call_later(1.0, lost_s.append, 30)
        loop.call_later(1.2, setattr, last, "responsive", True)
        panel = panel_of(bench.links, NAMES, 1, 80, None)
        scoring = Scoring(bench.links, bench.fanout, panel, 500, Progress(0, 300), bool)
        return answered_shares(await scoring.run(QUESTIONS))

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
        assert runner.run(run()) == [1] * 4
