"""A finished index: its arrays, and the lookups that go with them."""

import mmap
import os
from collections.abc import Sequence
from itertools import product
from pathlib import Path
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from concordance.node.search import _features, layout
from concordance.node.search.arithmetic import Integers, places_among
from concordance.node.search.manifest import Manifest, digest_of
from concordance.node.search.seal import Seal

Features = NDArray[np.uint64]
Corpus = tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]  # terms, marks, ends and patients

MOST_PER_PATIENT = 4  # passages in any count of them, so that a long stay can't sway it

_NEGATED_PARTS = np.array(
    [layout.pair_of(*each) for each in product((0, layout.NEGATION), repeat=2)], np.uint64
)
_OF_A_WORD = _NEGATED_PARTS >> 32 == 0


class Index:
    """The arrays of layout.py, mapped into memory. Threads may share one."""

    def __init__(self, snapshot: Path, manifest: Manifest) -> None:
        self.snapshot, self.has_documents = snapshot, bool(manifest.documents_digest)
        self.reading, self.tests_cells = manifest.reading, manifest.tests_cells
        self._caps_patients, self.sets_recipe = manifest.caps_patients, manifest.sets_recipe
        files = [snapshot / column.name for column in layout.COLUMNS]
        self.seal = Seal(
            snapshot,
            [path.name for path in files],
            lambda: digest_of(files, manifest.without_patient) == manifest.digest,
        )

        def load(column: layout.Column) -> NDArray[Any]:
            with (snapshot / column.name).open("rb") as file:
                return mapped(file, column)

        self.terms, self.marks, self.ends = map(load, (layout.TERMS, layout.MARKS, layout.ENDS))
        self.patients, self.sources = load(layout.PATIENTS), load(layout.SOURCES)
        self._starts, self._postings = load(layout.STARTS), load(layout.POSTINGS)
        # Every profile reads these two, so they are copied out of reach of the disk.
        self._features = np.append(load(layout.FEATURES), np.uint64(2**64 - 1))
        self._users = np.append(load(layout.USERS), np.uint32(0))
        self.patient_count = int(self.patients[-1]) + 1 if len(self.patients) else 0
        self.has_every_pair = len(self._features) <= layout.FEATURES_WITH_PAIRS
        self.has_codes = not np.array_equal(self.ends[::2], self.ends[1::2])
        self.seal.check()

    def users(self, features: Features) -> NDArray[np.uint32]:
        """How many patients have each feature."""
        rows = self._features.searchsorted(features)
        found: NDArray[np.uint32] = self._users[rows] * (self._features[rows] == features)
        return found

    def users_as_written(self, keys: Sequence[int]) -> Integers:
        """At most how many patients have each word or pair, whether or not it is negated."""
        written = np.array(keys, np.uint64)[:, None]
        found = self.users(written ^ _NEGATED_PARTS) * ((written >> 32 > 0) | _OF_A_WORD)
        counts: Integers = found.sum(axis=1, dtype=np.int64)
        return counts

    def common(self, floor: int) -> tuple[Features, NDArray[np.uint32]]:
        """The features that at least `floor` patients have, rising, and how many have each."""
        kept = self._users >= floor
        return self._features[kept], self._users[kept]

    def postings(self, features: Sequence[int]) -> list[NDArray[np.uint32]]:
        """The first segments that have each word or pair, negated or not."""
        rows = self._features.searchsorted(np.array(features, np.uint64)).tolist()
        start, feature = self._starts.item, self._features.item
        return [
            self._postings[start(row) : start(row + (feature(row) == each))]
            for row, each in zip(rows, features, strict=True)
        ]

    def are_heard(self, kinds: Integers, passages: Integers) -> NDArray[np.bool_]:
        """Which of these to count: each patient's first few of each kind.

        A snapshot from before that rule counts them all, since it must keep its scores.
        """
        if not self._caps_patients:
            return np.ones(len(kinds), np.bool_)
        return places_among(kinds << 32 | self.patients[passages]) < MOST_PER_PATIENT

    def lengths(self, segments: Integers) -> Integers:
        """How many terms each segment has."""
        lengths: Integers = self.ends[segments] - self.ends[segments - 1] * (segments > 0)
        return lengths

    def page_out(self) -> None:
        """Takes the notes' pages out of this process's memory, until they are next read."""
        for array in (self.terms, self.marks, self.ends, self.patients, self._postings):
            if isinstance(array.base, memoryview) and isinstance(array.base.obj, mmap.mmap):
                array.base.obj.madvise(mmap.MADV_DONTNEED)


def tally(
    corpus: Corpus, segments: Integers, least: int, *lexicon: bytes
) -> tuple[Features, Integers]:
    """The features that `least` patients have in these segments, rising, and how many have each."""
    found, counts, _ = _features.tally(*corpus, segments, least, *lexicon)
    return np.frombuffer(found, np.uint64), np.frombuffer(counts, np.int64)


def mapped(file: IO[bytes], column: layout.Column) -> NDArray[Any]:
    """The file as a read-only array, which is mapped and not read in."""
    if not os.fstat(file.fileno()).st_size:
        return np.empty(0, column.dtype)
    return np.frombuffer(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ), column.dtype)
