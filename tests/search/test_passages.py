"""Passages are sorted by patient, on little more disk than they take in the end."""

from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from concordance.node.search import layout, passages
from concordance.node.search.passages import Sorter, passages_of

TERMS = 20


def add_notes(sorter, patients, first=0):
    """Each note's terms are all its own number, and the last of them is its diagnosis."""
    numbers = np.arange(first, first + len(patients), dtype=np.uint32)
    bounds = TERMS * np.arange(len(patients))[:, None] + [0, TERMS - 1, TERMS - 1, TERMS]
    terms = numbers.repeat(TERMS)
    sorter.add(passages_of(terms, terms.astype(np.uint8), bounds, numbers, patients))


def test_a_patients_notes_lie_together_and_in_order_whichever_batches_brought_them(tmp_path):
    patients = np.random.default_rng(0).integers(300, size=2000, dtype=np.uint32)
    with closing(Sorter(tmp_path)) as sorter:
        for first in range(0, len(patients), 130):
            add_notes(sorter, patients[first : first + 130], first)
        sorter.write()
    terms, marks, ends, numbers, sources = (
        np.fromfile(tmp_path / each.name, each.dtype) for each in layout.COLUMNS[:5]
    )
    assert np.array_equal(terms, sources.repeat(TERMS))
    assert np.array_equal(marks, terms.astype(np.uint8))
    assert np.diff(ends, prepend=0).tolist() == [TERMS - 1, 1] * len(patients)
    assert numbers[0] == 0
    assert set(np.diff(numbers)) == {0, 1}
    charts = np.split(sources, np.flatnonzero(np.diff(numbers)) + 1)
    expected = [np.flatnonzero(patients == each).tolist() for each in set(patients)]
    assert sorted(each.tolist() for each in charts) == sorted(expected)


@pytest.mark.skipif(not Path("/proc/self/fd").exists(), reason="it looks for unnamed files there")
def test_sorting_needs_little_more_disk_than_its_result(tmp_path, monkeypatch):
    def bytes_in_open_files():
        links = [each for each in Path("/proc/self/fd").iterdir() if each.exists()]
        return sum(e.stat().st_size for e in links if e.readlink().is_relative_to(tmp_path))

    def watched(file, column, mapped=passages.mapped):
        used.append(bytes_in_open_files())
        return mapped(file, column)

    used = []
    monkeypatch.setattr(passages, "mapped", watched)
    with closing(Sorter(tmp_path)) as sorter:
        add_notes(sorter, np.arange(50_000, dtype=np.uint32))
        sorter.write()
    result = sum(each.stat().st_size for each in tmp_path.iterdir())
    assert 0.8 * result < max(used) < 1.1 * result
