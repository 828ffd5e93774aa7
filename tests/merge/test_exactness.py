"""The fast rule against its specification."""

import ctypes
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from benchmarks.boundary import straddle
from concordance import Merger
from tests.merge import specification
from tests.merge.cases import KINDS, some_nodes, support_of


@settings(derandomize=True, deadline=None, max_examples=150, database=None)
@given(st.data())
def test_p1_small_cases_equal_brute_force(data):
    nodes = data.draw(st.integers(1, 10))
    budget = data.draw(st.integers(0, (nodes - 1) // 3))
    values = st.sampled_from([0, 1, 2, 1023, 1024]) | st.integers(0, 1024)
    calibration = data.draw(arrays(int, (nodes, data.draw(st.integers(1, 12))), elements=values))
    rank = data.draw(st.integers(1, calibration.shape[1]))
    # A calibration question's own support ties with the cutoff of some group.
    support = np.hstack([calibration, data.draw(arrays(int, (nodes, 6), elements=values))])
    missing = data.draw(st.lists(st.integers(0, nodes - 1), max_size=budget, unique=True))
    kept = Merger(calibration, budget, rank=rank).keep(support, missing)
    expected = specification.keep(calibration, support, budget, rank, missing)
    assert kept.tolist() == expected.tolist()


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("nodes", "budget"), [(13, 4), (16, 5), (24, 3), (70, 2), (300, 1)])
def test_p1_boundary_cases_equal_brute_force(kind, nodes, budget):
    dice = np.random.default_rng([nodes, KINDS.index(kind)])
    calibration = support_of(kind, dice, nodes, 120)
    rank = int(dice.integers(1, 60))
    merger = Merger(calibration, budget, rank=rank)
    for missing in ([], some_nodes(dice, nodes, budget), list(range(budget))):
        dropped, kept = straddle(merger, dice.exponential(size=(nodes, 6)), missing)
        support = np.hstack([dropped, kept, calibration])
        expected = specification.keep(calibration, support, budget, rank, missing)
        assert merger.keep(support, missing).tolist() == expected.tolist()
        assert merger.smallest_cutoff == 0 or expected[:12].tolist() == [False] * 6 + [True] * 6


def test_sums_past_sixteen_bits_do_not_overflow():
    dice = np.random.default_rng(0)
    calibration = dice.integers(1000, 1025, (100, 40))
    calibration[:, :3] = 0
    support = dice.integers(999, 1024, (100, 60))
    merger = Merger(calibration, 2, rank=6)
    expected = specification.keep(calibration, support, 2, 6)
    assert merger.smallest_cutoff > 2**16
    assert 0 < expected.sum() < 60
    assert merger.keep(support).tolist() == expected.tolist()


def test_the_most_questions_do_not_overflow_a_count():
    dice = np.random.default_rng(1)
    calibration = dice.integers(0, 4, (4, 65_535))
    support = dice.integers(0, 4, (4, 100))
    for rank in (1, 40_000, 65_535):
        expected = specification.keep(calibration, support, 1, rank)
        assert Merger(calibration, 1, rank=rank).keep(support).tolist() == expected.tolist()


@pytest.fixture(scope="module")
def plain_scan(tmp_path_factory):
    library = tmp_path_factory.mktemp("scan") / "plain_scan.so"
    source = Path(__file__).with_name("plain_scan.c")
    subprocess.run(["cc", "-O3", "-shared", "-fPIC", source, "-o", library], check=True)
    any_group_keeps = ctypes.CDLL(library).any_group_keeps

    def scan(calibration, column, budget, rank, missing):
        rows = np.ascontiguousarray(np.delete(calibration, missing, axis=0), np.uint16)
        live = np.ascontiguousarray(np.delete(column, missing), np.uint16)
        sums = rows.sum(axis=0, dtype=np.uint16)
        arrays = (rows.ctypes, live.ctypes, sums.ctypes)
        spare = budget - len(missing)
        return bool(any_group_keeps(*rows.shape, rank, *arrays, int(live.sum()), 0, spare))

    return scan


@pytest.mark.parametrize(
    ("kind", "questions", "pairs"),
    [
        ("realistic", 256, 1),
        pytest.param("realistic", 2000, 4, marks=pytest.mark.long),
        pytest.param("sparse", 2000, 4, marks=pytest.mark.long),
    ],
)
def test_p1_boundary_cases_at_40_nodes_equal_a_scan_of_all_groups(
    plain_scan, kind, questions, pairs
):
    dice = np.random.default_rng(questions)
    calibration = support_of(kind, dice, 40, questions)
    merger = Merger(calibration, budget=8)
    for missing in ([], [3], [0, 17, 39], list(range(10, 18))):
        dropped, kept = straddle(merger, dice.uniform(0.5, 1, (40, pairs)), missing)
        with ThreadPoolExecutor(8) as pool:
            scans = [
                pool.submit(plain_scan, calibration, column, 8, merger.rank, missing)
                for column in np.hstack([dropped, kept]).T
            ]
        assert [scan.result() for scan in scans] == [False] * pairs + [True] * pairs


@pytest.mark.parametrize("questions", [19, 135, 199, 200, 1000, 2000])
def test_budget_zero_with_the_textbook_rank_agrees_with_crepes(questions):
    from crepes import ConformalClassifier

    dice = np.random.default_rng(questions)
    calibration = support_of("realistic", dice, 3, questions)
    rank = (questions + 1) // 20
    merger = Merger(calibration, budget=0, rank=rank)
    totals = np.arange(3 * 1024 + 1)
    support = np.stack([(totals + node) // 3 for node in range(3)])
    theirs = ConformalClassifier().fit(-calibration.sum(axis=0).astype(float))
    p_values = theirs.predict_p(-totals[None, :].astype(float), smoothing=False)[0]
    # The definition keeps p > alpha. Where 0.05 * (n + 1) is whole, p can equal alpha exactly.
    assert merger.keep(support).tolist() == (p_values > 0.05).tolist()
    assert merger.smallest_cutoff == totals[p_values > 0.05][0]


@pytest.mark.long
@pytest.mark.parametrize("liars", ["none", "zeros", "coins"])
def test_cutoffs_near_every_whole_vote_cost_no_more_to_build_than_middling_ones(liars):
    dice = np.random.default_rng(0)
    levels = dice.normal(45, 14, 10_000) + dice.normal(0, 9, (28, 10_000))
    seconds = []
    for step in 66, 88:
        votes = 256 * (step + 2 - levels).clip(0, 4).astype(int)
        if liars != "none":
            votes[:8] = 1024 * dice.integers(1 + (liars == "coins"), size=(8, 10_000))
        started_s = time.process_time()
        Merger(votes, 8, threads=1)
        seconds.append(time.process_time() - started_s)
    assert seconds[1] < 5 * seconds[0]  # it is about half, and was 20 to 50 times
