"""The byte of marks that each term carries. `marks.h` has the same layout, and indexes store it.

The low three bits are the context that earlier words give the term, and the next three are the
context that later words give it. A name takes the first from its first word and the second from
its last, so that a cue within it, as in "triple negative breast cancer", has no effect on it.
"""

from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

BREAK = 1 << 6  # the term starts a sentence, or follows a comma, a colon or a semicolon
CAPITALS = 1 << 7  # it is written as an acronym is


class Context(IntEnum):
    """What a text says about a term. Where several apply, the highest holds."""

    PRESENT = 0
    POSSIBLE = 1
    HISTORY = 2
    HYPOTHETICAL = 3
    FAMILY = 4
    NEGATED = 5


def contexts(marks: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Each term's `Context`."""
    highest: NDArray[np.uint8] = np.maximum(marks & 7, marks >> 3 & 7)
    return highest


def context_of_phrase(marks: NDArray[np.uint8]) -> Context:
    """The context of a run of terms, as `mentions.h` gives it to a name."""
    return Context(max(marks[0] & 7, marks[-1] >> 3 & 7))
