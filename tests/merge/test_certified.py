"""Sizes past the table: floors that are proved, and sets that contain the exact ones."""

import os
import subprocess
import sys
from itertools import combinations

import numpy as np
import pytest

from benchmarks.boundary import straddle
from concordance import Merger
from concordance.merge import certify, quadratic
from concordance.merge.certify import WORK, certify_floor
from concordance.merge.limits import table_entries
from concordance.merge.planes import Planes
from concordance.merge.rule import Rule
from concordance.merge.workers import BuildThreads
from tests.merge import specification
from tests.merge.cases import KINDS, some_nodes, support_of


def true_floor(calibration, slopes, budget, rank):
    sums = calibration.sum(axis=0)
    return min(
        np.sort(sums - calibration[left_out].sum(axis=0))[rank - 1] + slopes[left_out].sum()
        for size in range(budget + 1)
        for left_out in map(list, combinations(range(len(calibration)), size))
    )


@pytest.fixture
def little_work(monkeypatch):
    monkeypatch.setattr(certify, "WORK", 20_000_000)
    monkeypatch.setattr(quadratic, "_TURNS", 2)


@pytest.mark.parametrize("seed", range(40))
def test_p1_planes_keep_a_candidate_just_if_each_has_a_set_with_which_it_passes(seed):
    dice = np.random.default_rng(seed)
    nodes, unit = int(dice.integers(1, 9)), int(dice.choice([3, 1024]))
    budget, votes = int(dice.integers(nodes)), dice.integers(unit + 1, size=(nodes, 30))
    slopes = dice.integers(unit + 1, size=(4, nodes)) * [[0], [1], [1], [1]]
    floors = dice.integers(nodes * unit * 2 // 3 + 1, size=4)
    planes = Planes(np.column_stack([floors, slopes]), budget)

    def shortfalls(left_out):
        sets = (list(e) for size in range(budget + 1) for e in combinations(range(nodes), size))
        sets = [each for each in sets if set(left_out) <= set(each)]
        sums = [slopes[:, e].sum(1)[:, None] + votes.sum(0) - votes[e].sum(0) for e in sets]
        return (floors[:, None] - np.max(sums, axis=0)).max(axis=0).clip(0)

    cast, left_out = votes.astype(np.uint16), dice.permutation(nodes)[: dice.integers(budget + 1)]
    assert (planes.shortfalls(cast) == shortfalls([])).all()
    assert (planes.keep(cast, np.isin(range(nodes), left_out)) == (shortfalls(left_out) == 0)).all()


@pytest.mark.long
@pytest.mark.parametrize("kind", KINDS)
def test_p1_a_floor_is_never_too_high_and_with_enough_work_is_exact(kind):
    dice = np.random.default_rng(KINDS.index(kind))
    stopped_short = 0
    for _ in range(25):
        nodes, questions = int(dice.integers(4, 14)), int(dice.integers(1, 80))
        budget, rank = int(dice.integers(0, 5)) % nodes, int(dice.integers(1, questions + 1))
        calibration = support_of(kind, dice, nodes, questions)
        slopes = (dice.integers(0, 2) * calibration[:, 0] * dice.random(nodes)).astype(np.int32)
        truth = true_floor(calibration, slopes, budget, rank)
        floors = [
            certify_floor(
                calibration.astype(np.uint16), slopes, budget, rank, work, BuildThreads(2)
            )
            for work in (0, 30_000, 300_000, WORK)
        ]
        assert max(floors) == floors[-1] == truth
        stopped_short += floors[0] < truth
    assert stopped_short


@pytest.mark.parametrize("kind", KINDS)
def test_p1_a_certified_set_contains_the_exact_set(kind):
    dice = np.random.default_rng(KINDS.index(kind))
    calibration = support_of(kind, dice, 14, 150)
    merger = Merger(calibration, 4, rank=50, table=False)
    support = (calibration * dice.random(150)).astype(int)
    assert not merger.exact
    assert not merger.keep(support).all()
    for _ in range(5):
        missing = some_nodes(dice, 14, 4)
        exact = specification.keep(calibration, support, 4, 50, missing)
        assert merger.keep(support, missing)[exact].all()


@pytest.mark.parametrize(
    ("nodes", "questions"), [(30, 400), pytest.param(48, 2000, marks=pytest.mark.long)]
)
def test_p1_what_the_table_barely_keeps_is_kept_without_it(nodes, questions):
    dice = np.random.default_rng(nodes)
    calibration = support_of("realistic", dice, nodes, questions)
    exact, certified = (Merger(calibration, 8, table=table) for table in (True, False))
    assert exact.exact
    assert 0.9 * exact.smallest_cutoff <= certified.smallest_cutoff <= exact.smallest_cutoff
    for missing in ([], [1, 2], list(range(8))):
        _, kept = straddle(exact, dice.exponential(size=(nodes, 100)), missing)
        assert certified.keep(kept, missing).all()


def test_the_table_reaches_48_nodes_with_budget_8():
    assert table_entries(48, 8) == 465_174_935
    assert table_entries(50, 8) is table_entries(1024, 341) is None


@pytest.mark.usefixtures("little_work")
@pytest.mark.parametrize(
    ("nodes", "budget"),
    [(64, 12), (220, 8), (220, 44), pytest.param(1024, 341, marks=pytest.mark.long)],
)
def test_p1_a_large_epoch_keeps_whatever_a_group_keeps(nodes, budget):
    dice = np.random.default_rng(nodes)
    calibration = support_of("realistic", dice, nodes, 200).astype(np.uint16)
    rule = Rule(calibration, budget=budget, rank=10)
    assert not rule.exact
    for _ in range(10):
        left_out = dice.permutation(nodes)[:budget]
        group = np.delete(calibration, left_out, axis=0)
        support = np.zeros((nodes, 2), np.uint16)
        support[:, 1] = calibration[:, np.argsort(group.sum(axis=0))[9]]  # ties with the cutoff
        support[left_out] = 0
        silent = left_out[: dice.integers(0, budget + 1)]
        assert rule.judge(support, silent.tolist())[1].tolist() == [False, True]


@pytest.mark.usefixtures("little_work")
def test_p5_an_unfinished_proof_is_the_same_on_any_threads_and_after_saving(tmp_path):
    dice = np.random.default_rng(0)
    calibration, support = (support_of("realistic", dice, 64, count) for count in (1000, 200))
    one, many = (Merger(calibration, 12, threads=threads) for threads in (1, 4))
    many.save(tmp_path / "merger")
    loaded = Merger.load(tmp_path / "merger")
    assert one.checksum == many.checksum == loaded.checksum
    assert not loaded.exact
    assert loaded.keep(support // 3).tolist() == one.keep(support // 3).tolist()


@pytest.mark.long
def test_p5_planes_are_the_same_with_other_matrix_kernels_and_vector_instructions(tmp_path):
    calibration = support_of("realistic", np.random.default_rng(0), 150, 3000)
    np.save(tmp_path / "votes.npy", calibration)
    script = "import concordance as c, numpy; print(c.Merger(numpy.load('votes.npy'), 30).checksum)"
    features = np.show_config("dicts")["SIMD Extensions"].get("found", [])
    older = {"OPENBLAS_CORETYPE": "Nehalem", "NPY_DISABLE_CPU_FEATURES": " ".join(features)}
    command, env = [sys.executable, "-c", script], os.environ | older
    printed = subprocess.check_output(command, cwd=tmp_path, env=env, text=True)
    assert printed.strip() == Merger(calibration, 30).checksum


def test_a_proof_that_fails_shows_in_the_share_proved(monkeypatch):
    calibration = support_of("realistic", np.random.default_rng(0), 100, 1500).astype(np.uint16)
    assert Rule(calibration, budget=20, rank=60).share_proved > 0.9
    monkeypatch.setattr(quadratic, "_TURNS", 1)
    assert Rule(calibration, budget=20, rank=60).share_proved < 0.85
