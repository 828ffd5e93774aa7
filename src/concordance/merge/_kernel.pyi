"""The native kernel. Arrays must be C-contiguous, of the types given here."""

from typing import NewType

import numpy as np
from numpy.typing import NDArray

Tree = NewType("Tree", object)
Questions = NewType("Questions", object)

def tree(nodes: int, budget: int, base: int, slopes: bytes, table: NDArray[np.int16], /) -> Tree:
    """Lays a tree over a table. `slopes` is int32 (slope, node), and the first slope is zero."""

def questions(tree: Tree, support: NDArray[np.uint16], rank: int, /) -> Questions:
    """Prepares calibration support of shape (nodes, questions) for `fill`."""

def fill(questions: Questions, first: int, last: int, /) -> None:
    """Fills a range of the table, without the GIL. Threads may fill separate ranges at once."""

def summarise(tree: Tree, /) -> int:
    """Finds each subtree's minima in a full table. Returns the smallest cutoff."""

def sharpen(support: NDArray[np.uint16], candidates: int, power: int, /) -> None:
    """Sharpens each run of `candidates` values in place."""

def decide(
    tree: Tree,
    replies: tuple[bytes | None, ...],
    candidates: int,
    power: int,
    strict: bool,
    everything: bool,
    /,
) -> list[tuple[int, int]]:
    """Returns (index, assured support) of the kept candidates, or with `everything` of all."""
