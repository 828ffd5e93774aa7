"""The native kernel. Arrays must be C-contiguous, of the types given here."""

from typing import NewType

import numpy as np
from numpy.typing import NDArray

Tree = NewType("Tree", object)
Questions = NewType("Questions", object)

def measure(nodes: int, budget: int, /) -> tuple[int, int] | None:
    """Returns a table's entries and its bytes with the minima, or None if it can't be indexed."""

def tree(order: bytes, budget: int, base: int, slopes: bytes, table: NDArray[np.int16], /) -> Tree:
    """Lays a tree over a table of cutoffs, each less `base`.

    `order` is int32: the row of live votes that each of the tree's nodes reads. `slopes` is int32
    (4, nodes), and the first slope is zero.
    """

def questions(
    tree: Tree, support: NDArray[np.uint16], rank: int, scale: int, slopes: bytes, /
) -> Questions:
    """Prepares votes over `scale`, as (nodes, questions), for `fill`.

    `slopes` is int32, each from 0 to 1024 / `scale`. They change only how long filling takes.
    """

def fill(questions: Questions, first: int, last: int, /) -> None:
    """Fills a range of the table, without the GIL. Threads may fill separate ranges at once."""

def summarise(tree: Tree, /) -> int:
    """Finds each subtree's minima in a full table. Returns the smallest cutoff."""

def prove(
    takes: NDArray[np.int16],
    by_take: NDArray[np.uint16],
    case: tuple[bytes, bytes, int],
    rank: int,
    work: int,
    /,
) -> tuple[bool, int, list[tuple[bytes, bytes, int]]]:
    """Works on the claim that no k open nodes close `rank` gaps, until about `work` is spent.

    A case is int32 pairs of a question and its gap, a bool for each node that is open, and k.
    Returns whether the claim is refuted, the work spent, and the cases left, in search order.
    """

def keep(
    tree: Tree, votes: NDArray[np.uint16], is_left_out: bytes, kept: NDArray[np.bool_], /
) -> None:
    """Writes whether each candidate is kept. `votes` is (nodes, candidates)."""

def shortfalls(
    tree: Tree, votes: NDArray[np.uint16], is_left_out: bytes, found: NDArray[np.int32], /
) -> None:
    """Writes the least further votes with which `keep` would keep each candidate."""
