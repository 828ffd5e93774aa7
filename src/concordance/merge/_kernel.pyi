"""The native kernel. Arrays must be C-contiguous, of the types given here."""

from types import EllipsisType
from typing import NewType

import numpy as np
from numpy.typing import NDArray

Tree = NewType("Tree", object)
Questions = NewType("Questions", object)

def measure(nodes: int, budget: int, /) -> tuple[int, int] | None:
    """Returns a table's entries and its bytes with the minima, or None if it can't be indexed."""

def tree(
    nodes: int,
    budget: int,
    cap: int,
    base: int,
    slopes: bytes,
    exact: bool,
    cutoffs: NDArray[np.integer],
    hard: NDArray[np.uint16],
    rank: int,
    /,
) -> Tree:
    """Lays a tree over an int16 table or, unless `exact`, over an int32 floor for each slope.

    Both are less `base`. `slopes` is int32 (slope, node), and the first slope is zero. A table
    needs exactly four. Floors need `hard`, the (nodes, questions) on which witnesses are sought.
    All are in votes, as merge/votes.py makes them. Replies are not: the kernel caps those itself.
    """

def questions(tree: Tree, support: NDArray[np.uint16], rank: int, /) -> Questions:
    """Prepares capped support, not yet scaled to votes, of shape (nodes, questions) for `fill`."""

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

def sharpen(support: NDArray[np.uint16], candidates: int, power: int, /) -> None:
    """Sharpens each run of `candidates` values in place."""

def decide(
    tree: Tree,
    replies: tuple[bytes | EllipsisType | None, ...],
    candidates: int,
    power: int,
    depth: int,
    suspects: int,
    everything: bool,
    /,
) -> tuple[list[tuple[int, int]], bool]:
    """Returns (index, assured support) of the kept candidates, and whether that is proved exact.

    A node whose reply is None is left out of every group, and one with `...` gets a whole vote for
    every candidate. Groups leave out at most `depth` nodes. Assured support does without the
    `suspects` strongest supporters. With `everything`, all candidates are listed, undecided.
    """

def shortfalls(
    tree: Tree,
    replies: tuple[bytes | EllipsisType | None, ...],
    candidates: int,
    power: int,
    depth: int,
    /,
) -> list[tuple[int, int]]:
    """Returns each candidate's total in votes, and the least more with which `decide` keeps it."""
