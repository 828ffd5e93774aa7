"""A node learns what each further question adds to a call, and sizes its batches by that."""

import random

import pytest

from concordance.node.call_times import CallTimes


def timed(call_s, each_s, sizes, noise=0.0):
    times, dice = CallTimes(), random.Random(0)
    for size in sizes:
        times.note(size, (call_s + each_s * size) * (1 + dice.uniform(-noise, noise)))
    return times


@pytest.mark.parametrize(
    ("call_s", "each_s", "best"),
    [(0.04, 0.002, 32), (0.3, 0, 32), (0, 0.04, 4), (0.102, 0.005, 15), (0, 0.3, 1)],
)
def test_a_call_leaves_time_for_another_unless_a_smaller_would_gain_little(call_s, each_s, best):
    times = timed(call_s, each_s, [1, 3, 1, 8, 2])
    assert times.best_size(32, 0.4) == best
    assert times.usual_s(best) == pytest.approx(call_s + each_s * best)


@pytest.mark.parametrize(("call_s", "each_s", "sizes"), [(0.1, 0, {32}), (0, 0.04, {4, 5, 6})])
def test_noise_hardly_changes_the_size(call_s, each_s, sizes):
    assert timed(call_s, each_s, [1, 4, 16, 2, 8] * 9, noise=0.2).best_size(32, 0.4) in sizes


def test_calls_of_one_size_show_a_change_of_speed_and_keep_what_was_learned():
    times = timed(0, 0.01, [1, 4, 1, 8])
    for _ in range(15):
        times.note(8, 0.32)
    assert times.best_size(32, 0.4) == 4
