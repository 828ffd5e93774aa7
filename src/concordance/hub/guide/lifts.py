"""Reads one node's replies to single words: how far did each word lift each candidate?

A *lift* is in levels. It is measured from the candidate's usual level at that node, and from what
the word did to most candidates. So a node that backs a candidate for every word says nothing of it.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.merge.levels import ENTRY_BYTES, MOST_NAMED

_ENTRY = np.dtype([("place", "<u2"), ("level", "u1")])
_ROUNDING = 2  # levels, which a lift must pass
_MOST_LIFTS = 32  # for one word
_BELOW_THE_NAMED = 16  # levels, for what a reply had room for and left out
_WORDS_FOR_USUAL, _CANDIDATES_FOR_USUAL = 100, 128


class Replies(NamedTuple):
    """One node's, in arrays that cross to the child process without being copied."""

    entries: NDArray[np.uint8]
    counts: NDArray[np.int64]  # of each reply's entries

    @staticmethod
    def of(replies: Sequence[bytes | None]) -> "Replies":
        """From its reply to each word."""
        counts = np.array([len(each or b"") // ENTRY_BYTES for each in replies])
        return Replies(np.frombuffer(b"".join(filter(None, replies)), np.uint8), counts)


class Lifts(NamedTuple):
    """Three arrays of one length."""

    words: NDArray[np.intp]
    candidates: NDArray[np.intp]
    levels: NDArray[np.float64]


def lifts_in(replies: Replies, candidates: int) -> Lifts:
    """The largest lifts of each word."""
    words = np.flatnonzero(replies.counts)
    if not len(words):
        return Lifts(words, words, np.zeros(0))
    entries, counts = replies.entries.view(_ENTRY), replies.counts[words]
    rows = np.arange(len(words)).repeat(counts)
    places, named = entries["place"].astype(np.intp), entries["level"]
    unnamed = np.maximum.reduceat(named, counts.cumsum() - counts)
    unnamed[counts < MOST_NAMED] += _BELOW_THE_NAMED
    levels = unnamed[:, None].repeat(candidates, axis=1)
    levels[rows, places] = named
    usual = _median(levels[:: max(len(words) // _WORDS_FOR_USUAL, 1)].T)
    some = slice(None, None, max(candidates // _CANDIDATES_FOR_USUAL, 1))
    of_most = _median(usual[some] - levels[:, some])
    lifts = usual[places] - named - of_most[rows] - _ROUNDING
    lifted = np.flatnonzero(lifts > 0)
    best = lifted[largest_of_each(rows[lifted], lifts[lifted].astype(float), _MOST_LIFTS)[0]]
    return Lifts(words[rows[best]], places[best], lifts[best].astype(float))


def largest_of_each(
    groups: NDArray[np.intp], values: NDArray[np.float64], most: int
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """The indices of each group's largest values, and their ranks. A tie at the limit is out."""
    order = np.argsort(groups - values / (values.max(initial=0) + 1))
    groups, values = groups[order], values[order]
    firsts = np.searchsorted(groups, groups)
    past = np.minimum(firsts + most, len(order))
    limits = np.append(values, 0)[past] * (np.append(groups, -1)[past] == groups)
    kept = np.flatnonzero(values > limits)
    return order[kept], kept - firsts[kept]


def _median(rows: NDArray[np.integer]) -> NDArray[np.int16]:
    return np.sort(rows.astype(np.int16), kind="stable")[:, rows.shape[1] // 2]
