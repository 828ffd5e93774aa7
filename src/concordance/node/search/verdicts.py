"""Finds where notes give their verdict, by the headings alone, so no condition's name is needed."""

from functools import cache
from typing import NamedTuple

import numpy as np

from concordance.node.search.arithmetic import Integers, ranges
from concordance.node.search.index import Index
from concordance.node.search.layout import term_of
from concordance.reading.headings import VERDICT_TITLES
from concordance.reading.rules import BREAK, SENTENCE, Reader

_EARLIEST = 0.25  # as a share of the note. An earlier heading is its title, or a referral's.
_LONGEST = 12  # terms
_PASSAGES_AT_ONCE = 20_000


class Verdicts(NamedTuple):
    """Places in the index's terms. For a passage that has none, all three are its text's end."""

    headings: Integers
    starts: Integers  # of the first sentence under the heading
    stops: Integers


def find_verdicts(index: Index, passages: Integers) -> Verdicts:
    """Each passage's first, such as "Impression: gout" or "Diagnosis: 1. Gout"."""
    blocks = np.split(passages, range(_PASSAGES_AT_ONCE, len(passages), _PASSAGES_AT_ONCE))
    return Verdicts(*np.hstack([_verdicts(index, each) for each in blocks]))


def _verdicts(index: Index, passages: Integers) -> Integers:
    stops, lengths = index.ends[2 * passages], index.lengths(2 * passages)
    places, ends = ranges(stops - lengths, lengths), lengths.cumsum()
    marks = np.append(index.marks[places], np.uint8(0))
    marks[0] = marks[ends] = BREAK | SENTENCE
    clauses, sentences = np.flatnonzero(marks & BREAK), np.flatnonzero(marks & SENTENCE)
    sums = np.add.reduceat(np.append(index.terms[places], np.uint32(0)), clauses, dtype=np.int64)

    titled = np.flatnonzero(np.isin(sums, _titles()))
    headings, starts = clauses[titled], clauses[titled + 1 + (sums[titled + 1] == term_of("1"))]
    notes = ends.searchsorted(headings, "right")
    is_late = ends[notes] - headings < (1 - _EARLIEST) * lengths[notes]
    rows = np.flatnonzero(is_late & (starts < ends[notes]))
    notes, firsts = np.unique(notes[rows], return_index=True)
    headings, starts = headings[rows[firsts]], starts[rows[firsts]]
    lasts = np.minimum(sentences[sentences.searchsorted(starts, "right")], starts + _LONGEST)
    found = np.tile(stops, (3, 1))
    found[:, notes] += np.array([headings, starts, lasts]) - ends[notes]
    index.page_out()
    return found


@cache
def _titles() -> list[int]:
    """A clause is known by the sum of its terms."""
    read = Reader(term_of).read
    return [sum(read([title]).terms.tolist()) for title in VERDICT_TITLES]
