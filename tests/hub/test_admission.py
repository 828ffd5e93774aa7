from contextlib import suppress
from itertools import count

from concordance.hub.nodes.admission import Admission, Shares
from concordance.hub.nodes.batch import Release
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.wire.channel import WITH_NODE
from concordance.wire.messages import Capacity

NAMES = [f"node-{number}" for number in range(40)]
PANEL = Panel(1, NAMES, [""] * 40, 8, 400, slack=3)


def room_with(capacities):
    room = Admission()
    for name, capacity in zip(NAMES, capacities, strict=False):
        room.note_capacity(name, capacity, 0, 0)
    return room


def admitted(room, now_s):
    before = room.admitted
    with suppress(HubRefusal):
        for _ in range(1_000):
            room.enter("ward", now_s, PANEL, "why")
    return room.admitted - before


def test_a_burst_is_admitted_only_as_far_as_slow_scorers_can_finish_it_in_good_time():
    room = room_with([Capacity(0, 1, 10_000)] * 40)
    assert admitted(room, 0) == 16
    assert admitted(room, 0) == 0
    assert admitted(room, 0.1) == 10


def test_questions_that_go_with_no_room_are_paid_for_before_any_more():
    room = room_with([Capacity(0, 1, 10_000)] * 40)
    admitted(room, 0)
    for number in range(8):
        room.enter(f"clinic {number}", 0, PANEL, "why")
    assert admitted(room, 0.1) == 2


def test_cheap_questions_pass_when_a_costly_flood_at_other_hubs_has_filled_the_nodes():
    shares = Shares()
    for token, amount in ("greedy", 1_700), ("greedy", -1_700), ("ward", 85):
        shares.add(token, amount)
    assert shares.allows("ward", 85, is_full=True)
    shares.add("greedy", 1_700)
    assert shares.allows("ward", 85, is_full=True)
    assert not shares.allows("greedy", 1_700, is_full=True)


def test_questions_from_other_hubs_take_up_room():
    assert admitted(room_with([Capacity(15, 1, 10_000)] * 40), 0) == 1


def test_the_tolerated_nodes_can_neither_shut_the_door_nor_hold_it_open():
    swamped, idle = Capacity(10**6, 1, 10**9), Capacity(0, 10**6, 1)
    assert admitted(room_with([swamped] * 11), 0) == 1_000
    assert admitted(room_with([swamped] * 11 + [Capacity(0, 1, 10_000)] * 29), 0) == 16
    assert admitted(room_with([idle] * 11 + [Capacity(0, 1, 10_000)] * 29), 0) == 16


def test_however_many_tokens_take_their_shares_what_is_out_fits_in_a_link():
    door, panel, question = Admission(), Panel(1, NAMES, [""] * 40, 8, 60_000), "x" * 20_000
    for token in map(str, range(200)):
        with suppress(HubRefusal):
            while True:
                door.enter(token, 0, panel, question)
    assert 0.5 < door.admitted * len(question) / WITH_NODE.backlog_limit_bytes < 1


def test_a_plug_in_is_let_off_costly_questions_only_as_far_as_it_has_scored_many_at_once():
    def long_questions(capacities, endings=("replied",) * 1_000):
        door = room_with(capacities)
        for ending in endings:
            stay = door.enter("ward", 0, PANEL, "\u75c5" * 2_000, again=True)
            door.release(stay, Release(ending, [0] * 40), PANEL, 0, 0)
            door.settle(stay)
        with suppress(HubRefusal):
            while True:
                door.enter("ward", 0, PANEL, "\u75c5" * 2_000)
        return door.admitted

    serial, parallel = Capacity(0, 1, 100), Capacity(0, 32, 100)
    assert long_questions([serial] * 40) == long_questions([])
    assert long_questions([serial] * 29 + [parallel] * 11) == long_questions([])
    assert long_questions([serial] * 11 + [parallel] * 29) > 20 * long_questions([])
    assert long_questions([parallel] * 40, []) == long_questions([])
    assert long_questions([parallel] * 40, ["replied"] * 999 + ["expired"] * 5) == long_questions(
        []
    )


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
    assert admitted(31, 0.1) == 8
