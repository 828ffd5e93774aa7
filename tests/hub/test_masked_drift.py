"""Liars that feign noise can't hide a fall that honest noisy nodes share on the hardest cases."""

import pytest

from concordance.hub.nodes.noise import WINDOW, NoiseWatch
from tests.hub.test_noise import Noisy

HONEST, BUDGET = 32, 8


@pytest.mark.parametrize("rise", [0, 1, 3])
def test_p1_a_shared_fall_is_caught_whatever_liars_replay(rise):
    """The fall is twice what the cutoffs allow for. The liars reply only to hard cases."""
    node = Noisy(2)
    watches = [NoiseWatch(node.noise) for _ in range(HONEST + BUDGET)]
    for seat, watch in enumerate(watches):
        for at, case in enumerate(node.dice.sample(node.cases, WINDOW)):
            is_hard = seat >= HONEST or at < WINDOW // 8
            fall = 2 * is_hard if seat < HONEST else -rise
            watch.note(*node.replay(case, node.falling(fall)), is_hard)
    caught = [e.has_changed or e.lean.suspects() or e.falls_with(watches, BUDGET) for e in watches]
    assert sum(map(bool, caught[:HONEST])) > BUDGET
