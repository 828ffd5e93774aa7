"""Sound plug-ins whose cores are busy for a moment, on a simulated clock."""

from contextlib import suppress
from itertools import count

from concordance.hub.nodes.batch import Release
from concordance.hub.refusal import HubRefusal
from concordance.wire.messages import Capacity
from tests.hub.test_admission import PANEL, room_with
from tests.hub.test_shedding import NAMES, World
from tests.known_issues.showing import known, the_fault


def burst(monkeypatch, slower):
    ends_s = [0.0] * len(NAMES)

    def finish_s(seat, question):
        ends_s[seat] = max(ends_s[seat], world.now_s) + 0.02 * (slower if world.now_s else 1)
        return ends_s[seat]

    world = World(monkeypatch, finish_s)
    world.capacity = lambda seat: Capacity(0, 1, 20_000)
    world.offer("ward", "why", 1, seconds=1)
    for _ in range(20):
        world.call_later(1, world._ask, "ward", "why")
    return world.run()["ward"]


@known("hubs let a burst in by the plug-ins' usual speed")
def test_each_question_of_a_burst_is_answered_or_shed_before_nodes_see_it(monkeypatch):
    assert burst(monkeypatch, 1).keys() == {"whole", "shed"}
    outcomes = burst(monkeypatch, 3)
    with the_fault():
        assert "refused" not in outcomes


@known("each slow answer of one batch doubles the hub's charge for new candidates")
def test_one_slow_batch_does_not_get_lists_of_new_candidates_shed():
    room, texts = room_with([Capacity(0, 32, 100_000)] * 40), map(str, count())

    def admitted(now_s, took_s):
        stays = []
        with suppress(HubRefusal):
            for _ in range(8):
                stays.append(
                    room.enter("ward", now_s, PANEL, "why", [next(texts) for _ in range(50)])
                )
        for stay in stays:
            room.release(
                stay, Release("replied", [1000 * took_s] * 40), PANEL, now_s, now_s + took_s
            )
            room.settle(stay)
        return len(stays)

    assert [admitted(second, 0.1) for second in range(30)][-10:] == [8] * 10
    admitted(30, 0.25)
    with the_fault():
        assert admitted(31, 0.1) == 8
