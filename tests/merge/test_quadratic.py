"""The quadratic proof: each exact step on its own, then the whole against brute force."""

from itertools import combinations

import numpy as np
import pytest

from concordance.merge import quadratic
from concordance.merge.branching import BranchingProof
from concordance.merge.exact_floats import on_grid, product, total
from concordance.merge.quadratic import FINER, ONE, quadratic_floor, sound_forms
from concordance.merge.semidefinite import Relaxation, is_semidefinite, stays_under
from concordance.merge.slopes import cutoff, lowest_found, mean_near_rank
from tests.merge.cases import KINDS, support_of
from tests.merge.test_certified import true_floor


def left_out_sets(nodes, budget):
    return np.array([np.isin(range(nodes), each) for each in combinations(range(nodes), budget)])


def signs(sets):
    return np.column_stack([np.ones(len(sets), int), 2 * sets - 1])


def floors(votes, slopes, budget, rank, ceiling):
    """The floor that needs no proof, and the proved one."""
    rows = BranchingProof(votes.astype(np.uint16), slopes, budget, rank, None)
    least = rows.least_sums()
    return cutoff(least, rank), quadratic_floor(rows.takes, rows.sums, least, budget, rank, ceiling)


@pytest.mark.parametrize("size", [1e-6, 1, 1e9])
def test_p5_sums_and_products_are_the_same_in_any_order(size):
    dice = np.random.default_rng(0)
    left, right = on_grid(dice.normal(3, 1, (20, 5000)), 22), dice.normal(size, size, (5000, 9))
    order = dice.permutation(5000)
    assert (left @ right != left[:, order] @ right[order]).any()
    assert (product(left, 22, right) == product(left[:, order], 22, right[order])).all()
    assert (total(right, 0) == total(right[order], 0)).all()
    assert np.allclose(product(left, 22, right), left @ right, rtol=1e-3, atol=0)


def test_a_form_reaches_one_wherever_its_question_falls():
    dice, sets = np.random.default_rng(0), left_out_sets(9, 3)
    takes, rise = dice.integers(-1024, 1025, (200, 9)), dice.integers(0, 50_000, (200, 1))
    gaps = takes[:, :3].sum(axis=1, keepdims=True)  # closed exactly, so rounding matters
    for bend in 0, 3, 30_000:
        rows = rise * takes // FINER + dice.integers(-bend, bend + 1, takes.shape)
        values = sound_forms(3, takes, gaps, rows, rise) @ signs(sets).T
        assert values[takes @ sets.T >= gaps].min() >= 2 * ONE


def test_only_a_semidefinite_matrix_passes():
    rows = np.random.default_rng(1).integers(-(2**20), 2**20, (30, 29))
    singular, identity = rows @ rows.T, np.eye(30)
    assert is_semidefinite(singular + 2**40 // 100 * identity)
    assert not is_semidefinite(singular - identity)  # too close for floats to tell
    assert not is_semidefinite(2.0**40 * np.array([[1, 2], [2, 1]]))


@pytest.mark.parametrize("seed", range(5))
def test_a_sum_of_squares_is_bounded_closely_and_never_under_its_largest(seed):
    forms = np.random.default_rng(seed).integers(-ONE, ONE, (60, 13))
    largest = (((forms @ signs(left_out_sets(12, 4)).T) ** 2).sum(axis=0).max() // ONE**2).item()
    for limit, holds in (largest, False), (largest * 11 // 10, True):
        assert stays_under(forms, ONE, 4, limit, Relaxation(12, 4, limit))[0] == holds


@pytest.mark.parametrize("kind", KINDS)
def test_p1_no_floor_above_the_truth_is_proved_even_if_the_ascent_aims_there(kind, monkeypatch):
    dice, turn = np.random.default_rng(KINDS.index(kind)), quadratic._Ascent.turn
    monkeypatch.setattr(quadratic._Ascent, "turn", lambda self, target: turn(self, 1.25 * target))
    for nodes, budget, rank, steepest in (7, 2, 1, 1), (10, 1, 40, 600), (14, 4, 60, 1):
        votes, slopes = support_of(kind, dice, nodes, 200), dice.integers(0, steepest, nodes)
        truth = true_floor(votes, slopes, budget, rank)
        assert floors(votes, slopes, budget, rank, int(truth) + 2000)[1] <= truth


@pytest.mark.parametrize("percent", [0, 100])
@pytest.mark.parametrize(("kind", "share"), [("realistic", 0.5), ("sparse", 0.6), ("steps", 0.15)])
def test_the_proof_closes_much_of_the_gap_to_a_real_groups_cutoff(kind, share, percent):
    """A proof that fails is still sound, so only this would notice."""
    dice = np.random.default_rng(2)
    if kind == "steps":
        levels = dice.normal(0, 8, 1500) + dice.normal(0, 3, (120, 1))
        votes = 256 * (levels + dice.normal(22, 9, levels.shape)).clip(0, 4).astype(int)
    else:
        votes = support_of(kind, dice, 120, 1500)
    slopes = percent * mean_near_rank(votes, votes.sum(axis=0), 60) // 100
    found = lowest_found(votes, slopes, 24, 60)
    unproved, proved = floors(votes, slopes, 24, 60, found)
    assert proved - unproved > share * (found - unproved)
