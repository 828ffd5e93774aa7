"""What the recorded diagnoses show by themselves, so that no catalogue can change it.

In an index, each of a diagnosis's wordings, keys and signs is one sentence.
"""

import numpy as np
from numpy.typing import NDArray

from concordance.node.search.arithmetic import Integers, ranges
from concordance.node.search.index import Index
from concordance.node.search.labelling import OTHER_DIAGNOSES
from concordance.reading.rules import SENTENCE

LEADING = 0.4  # a diagnosis that is first less often than this is a comorbidity

_SENTENCE = np.dtype([("key", "i8"), ("start", "i8"), ("length", "i4"), ("span", "i4")])
_SPANS_AT_ONCE = 100_000


def first_diagnoses(index: Index, passages: Integers) -> tuple[Integers, Integers]:
    """Where each starts and stops among the index's terms, with its note's signs."""
    starts, stops = index.ends[2 * passages], index.ends[2 * passages + 1]
    found = sentences_in(index, starts, stops)
    others = found[found["key"] == OTHER_DIAGNOSES]
    stops[others["span"]] = others["start"]
    return starts, stops


def sentences_in(index: Index, starts: Integers, stops: Integers) -> np.ndarray:
    """Those of some spans of the index's terms. A sentence's key is the sum of its terms."""
    blocks = [np.empty(0, _SENTENCE)]
    for first in range(0, len(starts), _SPANS_AT_ONCE):
        spans = np.arange(first, min(first + _SPANS_AT_ONCE, len(starts)))
        lengths = stops[spans] - starts[spans]
        places, spans = ranges(starts[spans], lengths), spans.repeat(lengths)
        firsts = np.flatnonzero(index.marks[places] & SENTENCE | np.diff(spans, prepend=-1))
        blocks.append(found := np.empty(len(firsts), _SENTENCE))
        found["key"] = np.add.reduceat(index.terms[places], firsts, dtype=np.int64)
        found["start"], found["length"] = places[firsts], np.diff(firsts, append=len(places))
        found["span"] = spans[firsts]
        index.page_out()
    return np.concatenate(blocks)


def are_out_of_order(index: Index, count: int) -> NDArray[np.bool_]:
    """For each of the first passages, whether a comorbidity comes first, before one that is not."""
    found = sentences_in(index, index.ends[: 2 * count : 2], index.ends[1 : 2 * count : 2])
    is_divider, divides = found["key"] == OTHER_DIAGNOSES, np.full(count, len(index.terms))
    divides[found["span"][is_divider]] = found["start"][is_divider]
    is_first = found["start"] < divides[found["span"]]
    kinds = np.unique(found["key"], return_inverse=True)[1]
    heard = index.are_heard(kinds, found["span"])
    leads = (np.bincount(kinds, is_first & heard) + 1 >= LEADING * np.bincount(kinds, heard))[kinds]
    trailing, leading = np.zeros((2, count), np.bool_)
    trailing[found["span"][is_first & ~leads]] = leading[found["span"][leads & ~is_first]] = True
    both: NDArray[np.bool_] = trailing & leading
    return both
