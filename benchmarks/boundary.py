"""Candidates one unit of support either side of the rule's boundary: its slowest, surest test."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from concordance.merge.merger import Merger
from concordance.merge.scaling import UNIT


def straddle(
    merger: Merger, shapes: NDArray[np.floating], missing: Sequence[int] = ()
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Scales each column of positive `shapes` (nodes, candidates) up until the rule keeps it.

    Returns the last support that is dropped and the first that is kept.
    """
    nodes, candidates = shapes.shape
    # The path adds one unit at a time, each to the node that is furthest behind its share.
    times = np.arange(1, UNIT + 1)[:, None] / shapes.T[:, None, :]
    paths = np.argsort(times.reshape(candidates, -1), axis=1, kind="stable") % nodes

    def after(steps: NDArray[np.int64]) -> NDArray[np.int64]:
        walked = zip(paths, steps, strict=True)
        return np.stack([np.bincount(path[:step], minlength=nodes) for path, step in walked], 1)

    dropped, kept = np.zeros(candidates, np.int64), np.full(candidates, nodes * UNIT, np.int64)
    while (kept - dropped > 1).any():
        middle = (dropped + kept) // 2
        keeps = merger.keep(after(middle), missing)
        dropped, kept = np.where(keeps, dropped, middle), np.where(keeps, middle, kept)
    return after(dropped), after(kept)
