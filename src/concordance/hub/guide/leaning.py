"""Searches for the few nodes without which the hardest answers would get least from a guide."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

_ROUNDS = 4
_HARDEST_SHARE = 0.05

Mask = NDArray[np.bool_]
# From some groups, as (groups, nodes), to what each gives each case's answer: (cases, groups).
Backing = Callable[[Mask], NDArray[np.floating]]


def leaned_on(backing: Backing, nodes: int, count: int) -> Mask:
    """Starts from each node's own cases, and goes back and forth between cases and nodes.

    Liars that repeat each other show by what each gives alone. Those that share out their work show
    by what is lost without each.
    """
    alone, found = np.eye(nodes, dtype=np.bool_), []
    whole = backing(np.ones((1, nodes), np.bool_))
    most = max(int(_HARDEST_SHARE * len(whole)), 1)
    for credits in (backing(alone) / whole, 1 - backing(~alone) / whole):
        cases = np.argsort(-credits, axis=0)[:most]
        for _ in range(_ROUNDS):
            suspects = np.argsort(np.argsort(-credits[cases].sum(axis=0))) < count
            cases = np.argsort(left := backing(~suspects), axis=0)[:most]
            totals = np.take_along_axis(left, cases, axis=0).sum(axis=0)
            found.append((totals.min(), suspects[totals.argmin()]))
    best: Mask = min(found, key=lambda each: each[0])[1]
    return best
