"""Finds the cases that are stored ones in slightly other words, whatever an operator says.

To take a new patient for an old one only lowers a rank, so this errs on that side.
"""

import re
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from concordance.epoch.record import CalibrationQuestion
from concordance.wire.catalogue import fold

_SHARED = 0.7  # of the words that either has
_WORD = re.compile(r"[^\W_]+")


def retold(new: Sequence[CalibrationQuestion], stored: Sequence[str]) -> set[str]:
    """The ids of those that have most of their words in common with a stored question.

    Give those both as they were written, and as a vocabulary reworded them for the nodes.
    """
    users, lengths = defaultdict[str, list[int]](list), np.zeros(len(stored), np.intp)
    for at, words in enumerate(map(_words_of, stored)):
        lengths[at] = len(words)
        for word in words:
            users[word].append(at)
    rows = {word: np.array(each, np.intp) for word, each in users.items()}

    def is_retold(words: set[str]) -> bool:
        shared = np.zeros_like(lengths)
        for word in words.intersection(rows):
            shared[rows[word]] += 1
        return bool((shared >= _SHARED * (len(words) + lengths - shared)).any())

    return {e.id for e in new if any(map(is_retold, map(_words_of, {e.question, e.as_read})))}


def _words_of(text: str) -> set[str]:
    return set(_WORD.findall(fold(text)))
