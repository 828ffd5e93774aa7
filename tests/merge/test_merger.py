"""The researcher's interface: its checks, threads, and saved files."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from benchmarks.boundary import straddle
from concordance import ConcordanceError, Merger, TooManyMissing
from tests.merge import specification
from tests.merge.cases import support_of

SAMPLE = Path(__file__).parents[1] / "samples" / "merger-1.npz"
CALIBRATION = support_of("realistic", np.random.default_rng(0), 10, 200)
SUPPORT = support_of("realistic", np.random.default_rng(1), 10, 50) // 12


@pytest.fixture(scope="module")
def merger():
    return Merger(CALIBRATION, budget=3)


def test_rank_follows_alpha_unless_it_is_given(merger):
    assert merger.rank == 2
    assert Merger(CALIBRATION, 3, alpha=0.2).rank == 23
    assert Merger(CALIBRATION[:, :20], 3, rank=7).rank == 7


@pytest.mark.parametrize(
    ("calibration", "options", "cause"),
    [
        (CALIBRATION[0], {}, "shape"),
        ([[1, 2], [3]], {}, "equal length"),
        (CALIBRATION / 1024, {}, "whole numbers"),
        (CALIBRATION * np.nan, {}, "whole numbers"),
        (CALIBRATION.astype(str), {}, "whole numbers"),
        (CALIBRATION + 65_536, {}, "from 0 to 1024"),
        (CALIBRATION - 1, {}, "from 0 to 1024"),
        (CALIBRATION[:9], {}, "at least 10 nodes"),
        (CALIBRATION[:, :134], {}, "at least 135"),
        (np.zeros((10, 65_536), int), {}, "limit of 65535"),
        (np.zeros((1025, 135), int), {}, "limit of 1024"),
        (np.zeros((1000, 26_001), np.uint8), {}, "at most 26000 questions"),
        (CALIBRATION, {"budget": -1}, "negative"),
        (CALIBRATION, {"budget": 2.5}, "integer"),
        (CALIBRATION, {"rank": 0}, "rank must be from 1"),
        (CALIBRATION, {"rank": 201}, "rank must be from 1"),
        (CALIBRATION, {"alpha": 5}, "alpha"),
        (CALIBRATION, {"threads": 0}, "thread"),
    ],
)
def test_a_bad_calibration_is_refused_with_its_cause(calibration, options, cause):
    with pytest.raises(ConcordanceError, match=cause):
        Merger(calibration, **{"budget": 3, **options})


@pytest.mark.parametrize(
    ("support", "missing", "cause"),
    [
        (SUPPORT.T, [], "each of 10 nodes"),
        (SUPPORT[:, 0], [], "shape"),
        (SUPPORT + 0.5, [], "whole numbers"),
        (SUPPORT + 1024, [], "from 0 to 1024"),
        (SUPPORT, [10], "from 0 to 9"),
        (SUPPORT, [-1], "from 0 to 9"),
        (SUPPORT, np.arange(10) == 4, "integer"),
    ],
)
def test_bad_support_is_refused_with_its_cause(merger, support, missing, cause):
    with pytest.raises(ValueError, match=cause):
        merger.keep(support, missing)


def test_p2_more_missing_than_the_budget_is_refused(merger):
    with pytest.raises(TooManyMissing, match="4 nodes are missing"):
        merger.keep(SUPPORT, missing=[0, 1, 2, 3])


def test_the_form_of_the_input_changes_nothing(merger):
    expected = specification.keep(CALIBRATION, SUPPORT, 3, 2, [4]).tolist()
    unread = SUPPORT.astype(float)
    unread[4] = np.nan
    forms = [SUPPORT.tolist(), np.asfortranarray(SUPPORT), SUPPORT.astype(">u2"), unread]
    assert 0 < sum(expected) < 50
    assert [merger.keep(form, missing=[4, 4]).tolist() for form in forms] == [expected] * 4
    assert merger.keep(np.zeros((10, 0), int)).tolist() == []


@pytest.mark.parametrize("missing", [[], [7], [0, 1, 2]])
def test_assured_support_drops_the_strongest_that_could_be_lying(merger, missing):
    weakest_first = np.sort(np.delete(SUPPORT, missing, axis=0), axis=0)
    assert merger.assured(SUPPORT, missing).tolist() == weakest_first[:7].sum(axis=0).tolist()


def test_p5_threads_change_neither_the_table_nor_the_sets():
    dice = np.random.default_rng(2)
    calibration = support_of("uniform", dice, 30, 300)
    one, many = (Merger(calibration, 7, threads=threads) for threads in (1, 5))
    assert one.checksum == many.checksum != Merger(calibration, 7, rank=4).checksum
    # These searches are long enough to give up the GIL, and so to overlap.
    support = np.hstack(straddle(one, dice.uniform(0.9, 1, (30, 50))))
    with ThreadPoolExecutor(6) as pool:
        results = [kept.tolist() for kept in pool.map(many.keep, [support] * 24)]
    assert results == [[False] * 50 + [True] * 50] * 24


def test_a_saved_merger_loads_unchanged(merger, tmp_path):
    merger.save(tmp_path / "merger")
    loaded = Merger.load(tmp_path / "merger")
    for name in ("nodes", "budget", "alpha", "rank", "exact", "smallest_cutoff", "checksum"):
        assert getattr(loaded, name) == getattr(merger, name)
    assert loaded.keep(SUPPORT, [2]).tolist() == merger.keep(SUPPORT, [2]).tolist()


def test_the_saved_sample_opens_and_equals_a_fresh_build():
    loaded = Merger.load(SAMPLE)
    with np.load(SAMPLE) as saved:
        calibration = saved["calibration"]
    assert loaded.checksum == Merger(calibration, 3).checksum
    assert loaded.keep(SUPPORT).tolist() == specification.keep(calibration, SUPPORT, 3, 2).tolist()


@pytest.mark.parametrize("name", ["merger-1-floors.npz", "merger-2.npz"])
def test_a_saved_sample_with_no_table_gives_the_sets_that_it_gave(name):
    loaded = Merger.load(SAMPLE.with_name(name))
    with np.load(SAMPLE.with_name(name)) as saved:
        assert 0 < saved["kept"].mean() < 1
        assert loaded.keep(saved["support"], [2]).tolist() == saved["kept"].tolist()


@pytest.mark.parametrize(
    ("field", "change", "cause"),
    [
        ("cutoffs", lambda table: table - 1, "checksum"),
        ("cutoffs", lambda table: table[:-1], "table"),
        ("calibration", lambda support: support // 2, "checksum"),
        ("format_version", lambda version: 99, "format is 99"),
    ],
)
def test_a_changed_file_is_refused(tmp_path, field, change, cause):
    with np.load(SAMPLE) as saved:
        np.savez(tmp_path / "changed.npz", **{**saved, field: change(saved[field])})
    with pytest.raises(ConcordanceError, match=cause):
        Merger.load(tmp_path / "changed.npz")


@pytest.mark.parametrize("length", [0, 1000])
def test_a_cut_off_file_is_refused(tmp_path, length):
    (tmp_path / "cut").write_bytes(SAMPLE.read_bytes()[:length])
    with pytest.raises(ConcordanceError, match="not a usable saved Merger"):
        Merger.load(tmp_path / "cut")
