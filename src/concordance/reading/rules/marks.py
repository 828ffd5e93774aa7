"""The byte of marks that each term carries. `marks.h` has the same layout, and indexes store it.

The low five bits hold two contexts: the one that earlier words give the term, and the one that
later words give it. A name takes the first from its first word and the second from its last, so
that a cue within it, as in "triple negative breast cancer", has no effect on it.
"""

from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

SENTENCE = 1 << 5  # the term starts a sentence
BREAK = 1 << 6  # it starts one, or follows a comma, a colon, a semicolon or an abbreviation
CAPITALS = 1 << 7  # it is written as an acronym is
# A word's *role* in a question is its `Context` with `BREAK`, and with these bits.
SPENT = 1 << 3  # it is part of a cue or an answer, which gives other words their context
ANSWER = 1 << 4  # it fills a form's field


class Context(IntEnum):
    """What a text says about a term. Where several apply, the highest holds."""

    PRESENT = 0
    POSSIBLE = 1
    HISTORY = 2
    HYPOTHETICAL = 3
    FAMILY = 4
    NEGATED = 5


# Five bits hold 6 earlier contexts by 5 later ones, so a later FAMILY is stored as HYPOTHETICAL.
_LATER_CONTEXTS = np.array([0, 1, 2, 3, 5, 5], np.uint8)
FROM_EARLIER = (np.arange(256, dtype=np.uint8) & 31) % 6
FROM_LATER = _LATER_CONTEXTS[(np.arange(256) & 31) // 6]
_HIGHEST: NDArray[np.uint8] = np.maximum(FROM_EARLIER, FROM_LATER)


def contexts(marks: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Each term's `Context`."""
    return _HIGHEST[marks]
