"""Finds the mentions of conditions in notes that have been read."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.reading.rules import _loops
from concordance.reading.rules.marks import Context

# How far a mention shows that a note is about the condition. In other contexts it shows nothing.
_WEIGHTS = {Context.PRESENT: 1.0, Context.POSSIBLE: 0.5, Context.HISTORY: 0.25}

_PACKED_WEIGHTS = np.array([_WEIGHTS.get(each, 0) for each in Context], np.float32).tobytes()
_ROW = np.dtype([("note", np.int64), ("name", np.int32), ("weight", np.float32)])


class Mentions(NamedTuple):
    """One row for each note and each name that it supports, with the weight of its best mention."""

    notes: NDArray[np.int64]
    names: NDArray[np.int32]
    weights: NDArray[np.float32]


class Names:
    """Names to look for, each as `Reader.spell` gives it.

    Of two that overlap in a note, only the longer is mentioned if it covers the other.
    """

    def __init__(self, spelled: Sequence[bytes]) -> None:
        self._trie = _loops.trie(spelled)

    def find(
        self,
        terms: NDArray[np.uint32],
        marks: NDArray[np.uint8],
        ends: NDArray[np.int64],
        notes: NDArray[np.int64] | None = None,
    ) -> Mentions:
        """Searches a `Reading`: all of its notes, or the chosen ones in the order given."""
        chosen = () if notes is None else (np.ascontiguousarray(notes, np.int64),)
        found = _loops.find(self._trie, _PACKED_WEIGHTS, terms, marks, ends, *chosen)
        rows = np.frombuffer(found, _ROW)
        return Mentions(rows["note"], rows["name"], rows["weight"])
