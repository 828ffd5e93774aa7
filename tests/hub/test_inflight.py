"""The window in front of a simulated queue, with a 400 ms deadline."""

import heapq

import pytest

from concordance.hub.nodes.inflight import InflightLimit


def offer(rate_per_s, capacity_per_s, distance_s, seconds=30, places=1):
    """Returns the waits of the questions admitted in the second half."""
    window = InflightLimit(smallest=8, first=1024, largest=4096, queueing_share=0.3)
    inside, waits, free_s = [], [], 0.0
    for number in range(rate_per_s * seconds):
        now_s = number / rate_per_s
        while inside and inside[0][0] <= now_s:
            done_s, entered_s, stay = heapq.heappop(inside)
            window.leave(stay, "replied", entered_s, done_s, 0.4)
        if not window.full:
            free_s = max(free_s, now_s) + 1 / capacity_per_s
            heapq.heappush(inside, (free_s + distance_s, now_s, window.enter(places)))
            if now_s >= seconds / 2:
                waits.append(free_s + distance_s - now_s)
    return waits


def room_in(window):
    room = 0
    while not window.full:
        window.enter()
        room += 1
    return room


def test_distance_alone_sheds_nothing():
    assert len(offer(300, 1000, distance_s=0.3)) == 300 * 15


def test_overload_is_shed_before_replies_run_late():
    waits = offer(1000, 500, distance_s=0.01, seconds=120)
    assert max(waits) < 0.3
    assert len(waits) > 0.9 * 500 * 60


def test_costly_questions_are_shed_before_replies_run_late():
    waits = offer(167, 50, distance_s=0.01, places=100)
    assert max(waits) < 0.3
    assert len(waits) > 0.9 * 50 * 15


def test_costly_questions_that_run_out_of_time_narrow_the_door_though_cheap_ones_are_prompt():
    window = InflightLimit(smallest=8, first=4096, largest=4096, queueing_share=0.3)
    for entered_s in (1.0, 1.1):
        window.leave(window.enter(1000), "expired", entered_s, entered_s + 0.4, 0.4)
        window.leave(window.enter(), "replied", entered_s + 0.4, entered_s + 0.41, 0.4)
    assert 500 <= room_in(window) < 1000


@pytest.mark.parametrize("is_overtaken", [True, False])
def test_questions_that_expire_in_a_lull_are_no_queue_if_a_later_one_was_prompt(is_overtaken):
    window = InflightLimit(smallest=8, first=1024, largest=1024, queueing_share=0.3)
    overrunning = {1 + n / 30: window.enter() for n in range(50)}
    prompt_s = 2.7 if is_overtaken else 0.9
    window.leave(window.enter(), "replied", prompt_s, prompt_s + 0.01, 2.0)
    for entered_s, stay in overrunning.items():
        window.leave(stay, "expired", entered_s, entered_s + 2.0, 2.0)
    assert (room_in(window) == 1024) == is_overtaken


def test_missing_nodes_do_not_close_the_door():
    window = InflightLimit(smallest=1, first=10, largest=10, queueing_share=0.3)
    for number in range(100):
        window.leave(window.enter(), "abandoned", number, number + 0.4, 0.4)
    for _ in range(10):
        assert not window.full
        window.enter()
    assert window.full


def test_one_stall_leaves_the_door_open_but_a_growing_queue_narrows_it():
    def room_after(entries):
        window = InflightLimit(smallest=8, first=1024, largest=1024, queueing_share=0.3)
        for entered_s, done_s in [(0, 0.01), *entries]:
            window.leave(window.enter(), "replied", entered_s, done_s, 0.4)
        return room_in(window)

    assert room_after([(1 + n / 10_000, 1.3) for n in range(50)]) == 1024
    assert room_after([(1 + n / 100, 1.2 + n / 90) for n in range(50)]) < 100
