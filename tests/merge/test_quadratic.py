"""The quadratic proof: each integer step on its own, then the whole against the table."""

from itertools import product

import numpy as np
import pytest

from concordance import Merger
from concordance.merge import certify
from concordance.merge.certify import WORK
from concordance.merge.quadratic import ONE, QuadraticProof, is_semidefinite, linear_forms
from concordance.merge.workers import BuildThreads
from tests.merge.cases import KINDS, support_of


def test_a_form_reaches_one_wherever_its_question_falls():
    dice = np.random.default_rng(0)
    takes = dice.integers(0, 1025, (200, 8))
    gaps = takes[:, :3].sum(axis=1, keepdims=True)  # closed exactly, so rounding matters
    forms = linear_forms(takes, gaps, dice.uniform(0, 16, (200, 1)))
    for left_out in map(np.array, product([0, 1], repeat=8)):
        fallen = takes @ left_out >= gaps[:, 0]
        assert (forms[fallen] @ np.r_[1, 2 * left_out - 1] >= ONE).all()


def test_only_a_semidefinite_matrix_passes():
    rows = np.random.default_rng(1).integers(-ONE, ONE, (30, 29))
    singular, identity = rows @ rows.T, np.eye(30, dtype=np.int64)
    assert is_semidefinite(singular + ONE**2 // 100 * identity)
    assert not is_semidefinite(singular - identity)  # too close for floats to tell
    assert not is_semidefinite(ONE**2 * np.array([[1, 2], [2, 1]]))


@pytest.mark.parametrize("kind", KINDS)
def test_p1_no_floor_above_the_smallest_cutoff_is_ever_proved(kind):
    dice = np.random.default_rng(KINDS.index(kind))
    for nodes, budget, rank in [(7, 0, 5), (7, 2, 1), (10, 1, 40), (22, 7, 100), (25, 5, 300)]:
        calibration = support_of(kind, dice, nodes, 300).astype(np.uint16)
        truth = Merger(calibration, budget, rank=rank).smallest_cutoff
        proof = QuadraticProof(calibration, budget, rank)
        assert not any(proof.attempt(truth + over, WORK)[0] for over in (1, 1, 50))


def test_it_raises_a_floor_where_branching_runs_out_of_work(monkeypatch):
    calibration = support_of("sparse", np.random.default_rng(2), 120, 600).astype(np.uint16)
    arguments = (calibration, np.zeros(120, np.int32), 24, 20, 2_000_000_000, BuildThreads(2))
    with_both = certify.certify_floor(*arguments)
    monkeypatch.setattr(QuadraticProof, "attempt", lambda self, floor, work: (False, -1))
    assert with_both > certify.certify_floor(*arguments)
