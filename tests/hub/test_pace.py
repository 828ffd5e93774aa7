"""A calibration's pace, against simulated nodes and a real one."""

import asyncio
import math
import tempfile
import time
from copy import copy
from pathlib import Path
from random import Random
from unittest import mock

import msgspec
import pytest

from concordance.epoch.record import CalibrationQuestion
from concordance.hub.calibration.pace import usual_floor_per_s, usual_highest_per_s
from concordance.hub.calibration.scoring import Scoring, answered_shares
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.node.config import ScorerConfig
from concordance.wire.api import Progress
from concordance.wire.messages import CALIBRATION, Question, Reply
from tests.clusters import calibrate as calibrate_cluster
from tests.epoch.clock import SimulatedLoop
from tests.faults.scorers import FACTORY, script
from tests.hub.benches import make_bench

DEADLINE_S = 0.4
QUESTIONS_IN = msgspec.msgpack.Decoder(list[Question]).decode
FASTEST_PER_S = usual_highest_per_s(50_000, 40)


class Queueing:
    """Scores one question at a time, and skips those that have expired."""

    def __init__(self, per_s, stalls=()):
        self.each_s, self.stalls, self.free_s = 1 / per_s, stalls, 0.0

    def __call__(self, sent_s):
        start_s = max(sent_s, self.free_s)
        start_s = next((end for begin, end in self.stalls if begin <= start_s < end), start_s)
        if start_s - sent_s > DEADLINE_S:
            return None
        self.free_s = start_s + self.each_s
        return self.free_s - sent_s


class Batched(Queueing):
    """Sends its replies 20 ms worth at a time."""

    def __call__(self, sent_s):
        wait_s = super().__call__(sent_s)
        return wait_s and math.ceil((sent_s + wait_s) / 0.02) * 0.02 - sent_s


def play(bench, name, wait_for):
    """The node replies after `wait_for(sent_s)`, to the next 5 ms, unless that is None."""
    node, loop, due = bench.connect(name), asyncio.get_running_loop(), {}

    def reply(question):
        if (wait_s := wait_for(loop.time())) is not None:
            if (tick := math.ceil(200 * (loop.time() + wait_s))) not in due:
                loop.call_at(tick / 200, lambda: bench.links.received(node, due.pop(tick)))
            due.setdefault(tick, []).append(Reply(question.id, True, b""))

    node.send_now = lambda batch: [*map(reply, QUESTIONS_IN(batch.questions))]


def score(nodes, questions, highest_per_s, budget, floor_per_s=0, **options):
    """The seats that were left behind, each node's share of scores, and the time taken."""

    async def run(folder):
        names = [str(seat) for seat in range(len(nodes))]
        bench = make_bench(Path(folder), names)
        for name, node in zip(names, nodes, strict=True):
            play(bench, name, node)
        panel = Panel(CALIBRATION, names, [""] * len(names), budget, 400)
        terms = highest_per_s, Progress(0, questions), bool, floor_per_s
        scoring = Scoring(bench.links, bench.fanout, panel, *terms)
        scored = await scoring.run([CalibrationQuestion("", ("x",), 0)] * questions, (), **options)
        return list(map(int, scoring.left_behind)), answered_shares(scored), time.monotonic()

    with (
        tempfile.TemporaryDirectory() as folder,
        asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner,
        mock.patch("time.monotonic", runner.get_loop().time),
    ):
        return runner.run(run(folder))


def calibrate(nodes, questions=2500, highest_per_s=FASTEST_PER_S):
    return score(nodes, questions, highest_per_s, len(nodes) // 2)[1:]


@pytest.mark.parametrize("per_s", [350, 200, 85, 40])
@pytest.mark.parametrize("beside_a_silent_node", [False, True])
def test_a_healthy_node_of_any_capacity_answers_in_time(per_s, beside_a_silent_node):
    others = [lambda sent_s: None] * beside_a_silent_node
    shares, took_s = calibrate([Queueing(per_s), Queueing(5000), *others])
    assert shares[0] > 0.97
    assert took_s < 2 * 2500 / per_s


@pytest.mark.parametrize("per_s", [350, 700, 1200, 2000])
@pytest.mark.parametrize("beside_a_silent_node", [False, True])
def test_a_node_whose_replies_come_in_batches_answers_in_time(per_s, beside_a_silent_node):
    others = [lambda sent_s: None] * beside_a_silent_node
    shares, took_s = calibrate([Batched(per_s), Queueing(5000), *others], 25_000)
    assert shares[0] > 0.99
    assert took_s < 1.5 * 25_000 / per_s


@pytest.mark.parametrize(
    "node",
    [
        lambda sent_s: None,
        lambda sent_s: 0.39,
        Queueing(5000, stalls=[(second, second + 0.3) for second in range(1, 100)]),
    ],
    ids=["silent", "far away", "stalling"],
)
def test_a_node_that_is_late_for_another_reason_slows_nothing(node):
    assert calibrate([Queueing(5000), copy(node)], highest_per_s=500)[1] < 1.3 * 2500 / 500
    assert calibrate([Queueing(5000), node], 25_000)[1] < 1.4 * 25_000 / FASTEST_PER_S


@pytest.mark.parametrize("questions", [2500, 6000, 25_000])
def test_a_stall_of_a_second_costs_a_node_none_of_its_replies(questions):
    for begin_s in range(5):
        node = Queueing(50_000, stalls=[(begin_s, begin_s + 1)])
        assert calibrate([node], questions, usual_highest_per_s(questions, 1))[0] == [1]


def test_a_service_whose_times_vary_widely_is_not_taken_for_a_queue():
    dice = Random(0)
    shares, took_s = calibrate([lambda _: dice.lognormvariate(-2, 0.6), Queueing(5000)], 2500, 500)
    assert shares[0] > 0.99 and took_s < 2 * 2500 / 500


@pytest.mark.parametrize(("each_s", "at_once"), [(0.2, 32), (0.1, 4), (0.3, 64)])
def test_a_service_that_takes_much_of_the_deadline_is_kept_busy_and_in_time(each_s, at_once):
    threads = [Queueing(1 / each_s) for _ in range(at_once)]
    shares, took_s = calibrate([lambda at_s: min(threads, key=lambda e: e.free_s)(at_s)])
    assert shares[0] > 0.99 and took_s < 2.2 * 2500 * each_s / at_once


def test_a_slow_node_is_left_room_for_live_questions():
    node, waits_s = Queueing(200), []
    calibrate([lambda at_s: waits_s.append(node(at_s)) or waits_s[-1]])
    assert max(waits_s) < DEADLINE_S / 2


def stalling(begin_s, lengths_s):
    """It gets a few late replies out between one stall and the next."""
    stalls = []
    for length_s in lengths_s:
        stalls.append((begin_s, begin_s + length_s))
        begin_s += length_s + 0.002
    return Queueing(5000, stalls)


@pytest.mark.parametrize("lengths_s", [(0.2, 0.6), (1.2, 1.1), (0.2, 0.3, 0.3)])
def test_a_stall_among_late_replies_does_not_slow_the_rest(lengths_s):
    def took_s(node):
        return calibrate([node, Queueing(5000), lambda sent_s: None], 1450, 500)[1]

    assert took_s(stalling(1, lengths_s)) < took_s(Queueing(5000)) + 5


def test_a_node_that_was_slow_for_a_while_does_not_slow_the_rest():
    slow, quick = Queueing(40), Queueing(5000)
    shares, took_s = calibrate([lambda at_s: (slow if at_s < 5 else quick)(at_s)], 25_000)
    assert shares[0] > 0.99 and took_s < 35


def test_a_liar_that_feigns_a_queue_cannot_hold_up_a_calibration_or_the_hubs_own_scoring():
    def liar(sent_s):
        return 0.39 if sent_s > 0.001 else 0.001

    assert impatient([liar] + [Queueing(5000) for _ in range(9)], 2500)[2] < 2500 / 25 + 1
    with pytest.raises(HubRefusal, match="down, late or failing"):
        score([lambda at_s: liar(at_s) if at_s < 100 else 0.001], 2500, 500, 0, gives_way=True)


def impatient(nodes, questions, highest_per_s=None):
    """The seats that were left behind, the others' least share, and the time taken."""
    highest_per_s = highest_per_s or usual_highest_per_s(questions, len(nodes))
    terms = highest_per_s, min(len(nodes) - 1, 8), usual_floor_per_s(questions)
    left, shares, took_s = score(nodes, questions, *terms)
    return left, min(each for seat, each in enumerate(shares) if seat not in left), took_s


@pytest.mark.parametrize("liars", [1, 8])
@pytest.mark.parametrize("per_s", [40, 100, 270, 300])
def test_liars_that_feign_a_queue_cannot_stretch_a_calibration_to_minutes(liars, per_s):
    slow = [Queueing(per_s) for _ in range(liars)]
    left, share, took_s = impatient(slow + [Queueing(5000) for _ in range(9)], 10_000)
    assert set(left) <= set(range(liars)) and share > 0.97
    assert took_s < 65


def test_a_node_is_not_left_behind_for_one_stall():
    assert impatient([stalling(16, (0.2, 0.6)), Queueing(5000)], 25_000, 1000)[0] == []


def test_liars_that_take_turns_at_stalling_cannot_stretch_a_calibration_to_minutes():
    def liar(first_s):
        begins_s = range(first_s, 400, 16)
        return Queueing(5000, [s for at in begins_s for s in stalling(at, (0.3, 0.6)).stalls])

    liars = [liar(1 + 2 * number) for number in range(8)]
    assert impatient(liars + [Queueing(5000) for _ in range(9)], 10_000)[2] < 65


def test_nobody_is_left_behind_if_all_are_slow_or_the_budget_has_no_room():
    left, share, _ = impatient([Queueing(60 + n) for n in range(20)], 5_000)
    assert left == [] and share > 0.97
    assert impatient([Queueing(60), Queueing(5000), *[lambda _: None] * 8], 5_000)[0] == []


@pytest.mark.long
@pytest.mark.parametrize("others_until_s", [2, 1.6])
def test_nobody_is_left_behind_for_a_queue_that_all_share(others_until_s):
    def node(number):
        def wait_s(sent_s):
            """A queue builds up every two seconds, and some node is always last in it."""
            turn, since_s = divmod(sent_s, 2)
            if Random(turn).randrange(40) == number:
                return 0.001 + 0.06 * since_s
            return 0.001 + 0.045 * since_s * (since_s < others_until_s)

        return wait_s

    assert impatient(list(map(node, range(40))), 10_000, 200)[:2] == ([], 1)


@pytest.mark.long
def test_a_default_calibration_does_not_mute_a_real_node_that_is_only_slower(make_cluster):
    cluster = make_cluster(start=False, hubs=1, scorer=FACTORY, deadline_ms=400)
    cluster.configure(cluster.nodes[0], scorer=ScorerConfig(FACTORY, concurrency=1))
    cluster.up()
    script(cluster, cluster.nodes[0], delay_s=1 / 100)
    report = calibrate_cluster(cluster, 1_000)
    assert cluster.status("hub-0").epoch.muted == []
    assert report.nodes[0].answered > 0.9
