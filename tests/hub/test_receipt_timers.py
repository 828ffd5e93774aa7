from concordance.hub.nodes.receipt_timers import ReceiptTimers

DEADLINE_S, TOLERATED = 0.4, 11


def timers_after(round_trips_s):
    timers = ReceiptTimers()
    for number in range(1, 100):
        timers.ask(round_trips_s, number)
        for name, round_trip_s in round_trips_s.items():
            timers.receive(name, number, number, number + round_trip_s)
    return timers


def in_ms(timers, now_s=200):
    timers_s = timers.timers_s(now_s, DEADLINE_S, TOLERATED)
    return {name: round(1000 * timer_s) for name, timer_s in timers_s.items()}


def test_each_link_has_its_own_timer_and_liars_lengthen_only_theirs_and_not_far():
    near = {f"near-{number}": 0.001 for number in range(28)}
    liars = {f"liar-{number}": 0.39 for number in range(TOLERATED)}
    timers_ms = in_ms(timers_after(near | liars | {"far": 0.05}))
    assert (timers_ms["near-0"], timers_ms["far"], timers_ms["liar-0"]) == (11, 60, 133)


def test_a_consortium_that_is_far_apart_is_not_taken_for_stalled():
    assert set(in_ms(timers_after({str(number): 0.2 for number in range(40)})).values()) == {210}


def test_a_stall_counts_once_and_the_node_is_overdue_until_it_has_caught_up():
    timers = timers_after({"a": 0.001})
    assert in_ms(timers) == {"a": 11}
    timers.ask(["a"], 199)
    timers.miss("a", 100)
    for number in range(100, 200):
        assert timers.overdue == {"a": 100}
        timers.receive("a", number, 200 + number / 100, 203)
    assert timers.overdue == {}
    assert in_ms(timers, 300) == {"a": 11}
