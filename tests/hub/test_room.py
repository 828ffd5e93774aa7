from concordance.hub.nodes.room import Room
from concordance.hub.nodes.tally import Panel
from concordance.wire.messages import Capacity

NAMES = [f"node-{number}" for number in range(40)]
PANEL = Panel(1, NAMES, [""] * 40, 8, 400, spare=3)


def room_with(capacities):
    room = Room()
    for name, capacity in zip(NAMES, capacities, strict=False):
        room.report(name, capacity, 0, 0)
    return room


def admitted(room, now_s):
    room.refresh(now_s, PANEL)
    before = room.admitted
    while not room.is_full(now_s) and room.admitted < before + 1_000:
        room.take(now_s)
    return room.admitted - before


def test_a_burst_is_admitted_only_as_far_as_slow_scorers_can_finish_it_in_good_time():
    room = room_with([Capacity(0, 1, 10_000)] * 40)
    assert admitted(room, 0) == 16
    assert room.is_full(0)
    assert admitted(room, 0.1) == 10


def test_questions_that_go_with_no_room_are_paid_for_before_any_more():
    room = room_with([Capacity(0, 1, 10_000)] * 40)
    admitted(room, 0)
    for _ in range(8):
        room.take(0)
    assert admitted(room, 0.1) == 2


def test_questions_from_other_hubs_take_up_room():
    assert admitted(room_with([Capacity(15, 1, 10_000)] * 40), 0) == 1


def test_the_tolerated_nodes_can_neither_shut_the_door_nor_hold_it_open():
    swamped, idle = Capacity(10**6, 1, 10**9), Capacity(0, 10**6, 1)
    assert admitted(room_with([swamped] * 11), 0) == 1_000
    assert admitted(room_with([swamped] * 11 + [Capacity(0, 1, 10_000)] * 29), 0) == 16
    assert admitted(room_with([idle] * 11 + [Capacity(0, 1, 10_000)] * 29), 0) == 16
