"""A calibration's pace, against simulated nodes and a real one."""

import heapq
import math
from random import Random

import pytest

from concordance.hub.calibration.pace import Pace, usual_floor_per_s, usual_highest_per_s
from concordance.node.config import ScorerConfig
from tests.clusters import calibrate as calibrate_cluster
from tests.faults.scorers import FACTORY, script

DEADLINE_S = 0.4
FASTEST_PER_S = usual_highest_per_s(50_000)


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


def calibrate(nodes, questions=2500, highest_per_s=FASTEST_PER_S, pace=None):
    """Each node's share of timely replies, and the time taken."""
    pace = pace or Pace(len(nodes), 400, highest_per_s)
    now_s, closings, timely = 0.0, [], [0] * len(nodes)
    for _ in range(questions):
        while closings and closings[0][0] <= now_s:
            pace.observe(*heapq.heappop(closings)[1:])
        waits_s = [node(now_s) for node in nodes]
        waits_ms = [1000 * each if each and each <= DEADLINE_S else None for each in waits_s]
        timely = [count + (each is not None) for count, each in zip(timely, waits_ms, strict=True)]
        closes_s = now_s + max(each / 1000 if each else DEADLINE_S for each in waits_ms)
        heapq.heappush(closings, (closes_s, now_s, waits_ms))
        now_s += 1 / pace.rate_per_s
    return [count / questions for count in timely], now_s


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
    assert calibrate([Queueing(5000), node], highest_per_s=500)[1] < 1.3 * 2500 / 500
    assert calibrate([Queueing(5000), node], 25_000)[1] < 1.4 * 25_000 / FASTEST_PER_S


@pytest.mark.parametrize("questions", [2500, 6000, 25_000])
def test_a_stall_of_a_second_costs_a_node_few_of_its_replies(questions):
    for begin_s in range(5):
        node = Queueing(50_000, stalls=[(begin_s, begin_s + 1)])
        assert calibrate([node], questions, usual_highest_per_s(questions))[0][0] > 0.85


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
    pace = Pace(1, 400, FASTEST_PER_S)
    shares, took_s = calibrate(
        [lambda at_s: (slow if at_s < 5 else quick)(at_s)], 25_000, pace=pace
    )
    assert shares[0] > 0.99 and took_s < 35
    assert pace.slowest_seat is None


def test_a_liar_that_feigns_a_queue_cannot_go_below_the_lowest_rate():
    assert calibrate([lambda sent_s: 0.39 if sent_s else 0.001])[1] < 2500 / 25 + 1


def impatient(nodes, questions, highest_per_s=None):
    """The seats that were left behind, the others' least share, and the time taken."""
    highest_per_s = highest_per_s or usual_highest_per_s(questions)
    pace = Pace(len(nodes), 400, highest_per_s, usual_floor_per_s(questions), 8)
    shares, took_s = calibrate(nodes, questions, pace=pace)
    kept = [each for seat, each in enumerate(shares) if seat not in pace.left_behind]
    return sorted(pace.left_behind), min(kept), took_s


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

    pace = Pace(40, 400, 200, 200, 8)
    calibrate(list(map(node, range(40))), 10_000, pace=pace)
    assert pace.left_behind == []


@pytest.mark.long
def test_a_default_calibration_does_not_mute_a_real_node_that_is_only_slower(make_cluster):
    cluster = make_cluster(start=False, hubs=1, scorer=FACTORY, deadline_ms=400)
    cluster.configure(cluster.nodes[0], scorer=ScorerConfig(FACTORY, concurrency=1))
    cluster.up()
    script(cluster, cluster.nodes[0], delay_s=1 / 100)
    report = calibrate_cluster(cluster, 1_000)
    assert cluster.status("hub-0").epoch.muted == []
    assert report.nodes[0].answered > 0.9
