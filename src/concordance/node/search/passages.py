"""Cuts documents into the passages of layout.py, and sorts those by patient, on disk.

Passages wait in a few *piles*, each for one range of patients. A pile is sorted by itself and then
deleted. So sorting needs little disk beyond the result's, and only one pile need fit in memory.
"""

import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from typing import IO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.node.search import layout
from concordance.node.search.arithmetic import Integers, ranges
from concordance.node.search.index import mapped

_PASSAGE_TERMS = 2000
_OVERLAP_TERMS = 50
_MOST_DIAGNOSIS_TERMS = 2000  # of one document
_BLOCK_TERMS = 250_000
_PILES = 16
_COLUMNS = layout.TERMS, layout.MARKS, layout.ENDS, layout.SOURCES, layout.PATIENTS

Numbers = NDArray[np.uint32]


class Passages(NamedTuple):
    """In order of patients. The last three fields have a row for each passage."""

    terms: Numbers
    marks: NDArray[np.uint8]
    lengths: Integers  # of its two segments
    sources: Numbers  # its document
    patients: Numbers  # a hash


def passages_of(
    terms: Numbers, marks: NDArray[np.uint8], bounds: Integers, sources: Numbers, patients: Numbers
) -> Passages:
    """`bounds` has the start and end of each part's text, and then of its diagnoses."""
    # Distinct hashes stay distinct. A CRC alone would keep similar ids in a pattern.
    mixed = patients * np.uint32(0x9E3779B1)
    mixed ^= mixed >> np.uint32(15)
    mixed *= np.uint32(0x85EBCA6B)
    order = np.argsort(mixed, kind="stable")
    pieces = np.maximum(-((bounds[:, 0] - bounds[:, 1]) // _PASSAGE_TERMS)[order], 1)
    parts, offsets = order.repeat(pieces), ranges(0 * pieces, pieces) * _PASSAGE_TERMS
    bounds = bounds[parts]
    bounds[:, 1] = np.minimum(bounds[:, 1], bounds[:, 0] + offsets + _PASSAGE_TERMS)
    bounds[:, 0] += np.maximum(offsets - _OVERLAP_TERMS, 0)
    bounds[:, 3] = np.minimum(bounds[:, 3], bounds[:, 2] + _MOST_DIAGNOSIS_TERMS)
    lengths = bounds[:, 1::2] - bounds[:, ::2]
    places = ranges(bounds[:, ::2].ravel(), lengths.ravel())
    return Passages(terms[places], marks[places], lengths, sources[parts], mixed[parts])


class Sorter:
    """A patient's passages keep the order in which they were added. Close it to free the disk."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._files = directory, ExitStack()
        self._piles: dict[int, _Pile] = {}

    def add(self, passages: Passages) -> None:
        """Each goes to its patient's pile."""
        terms, marks, lengths, sources, patients = passages
        numbers, firsts = np.unique(patients // (2**32 // _PILES), return_index=True)
        starts, edges = np.append(0, lengths.sum(axis=1).cumsum()), [*firsts, len(patients)]
        for number, (first, last) in zip(numbers.tolist(), pairwise(edges), strict=True):
            if number not in self._piles:
                self._piles[number] = _Pile(self._new_file(), self._new_file(), [])
            pile, text = self._piles[number], slice(starts[first], starts[last])
            pile.terms.write(terms[text].data)
            pile.marks.write(marks[text].data)
            pile.rows.append((lengths[first:last], sources[first:last], patients[first:last]))

    def write(self) -> None:
        """Writes the files of passages, in which patients are numbered from 0."""
        paths = [self._directory / column.name for column in _COLUMNS]
        files = [self._files.enter_context(path.open("wb")) for path in paths]
        end, number, patient = 0, -1, -1
        for pile in sorted(self._piles):
            for block in self._piles.pop(pile).emptied():
                ends = end + block.lengths.cumsum()
                numbers = number + (np.diff(block.patients, prepend=patient) > 0).cumsum()
                end, number, patient = int(ends[-1]), int(numbers[-1]), int(block.patients[-1])
                arrays = block.terms, block.marks, ends, block.sources, numbers
                for file, column, array in zip(files, _COLUMNS, arrays, strict=True):
                    file.write(np.asarray(array, column.dtype).data)

    def close(self) -> None:
        """Also completes the files that were written."""
        self._files.close()

    def _new_file(self) -> IO[bytes]:
        return self._files.enter_context(tempfile.TemporaryFile(dir=self._directory))


class _Pile(NamedTuple):
    terms: IO[bytes]
    marks: IO[bytes]
    rows: list[tuple[Integers, Numbers, Numbers]]

    def emptied(self) -> Iterator[Passages]:
        """Its passages in order, a block at a time."""
        lengths, sources, patients = map(np.concatenate, zip(*self.rows, strict=True))
        with self.terms, self.marks:  # their space is free once the maps have gone too
            self.terms.flush()
            self.marks.flush()
            terms, marks = mapped(self.terms, layout.TERMS), mapped(self.marks, layout.MARKS)
        order, sizes = np.argsort(patients, kind="stable"), lengths.sum(axis=1)
        starts, blocks = sizes.cumsum() - sizes, sizes[order].cumsum() // _BLOCK_TERMS
        for rows in np.split(order, np.flatnonzero(np.diff(blocks)) + 1):
            text = ranges(starts[rows], sizes[rows])
            yield Passages(terms[text], marks[text], lengths[rows], sources[rows], patients[rows])
