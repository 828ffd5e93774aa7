"""Fits a plane to the cutoffs: about how far each node's absence lowers one.

A poor fit costs time and never a wrong set. It is still all integers, with no library's random
stream, so that every replica builds the same bytes.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

MOST_SAMPLES = 256


def cutoff(sums: NDArray[np.int32], rank: int) -> NDArray[np.int32]:
    """The rank-th smallest along the last axis."""
    return np.partition(sums, rank - 1, axis=-1)[..., rank - 1]


def sample_drops(support: NDArray[np.uint16], budget: int, rank: int) -> NDArray[np.int32]:
    """What each node adds to the cutoff of some groups that spend the budget: (groups, nodes)."""
    nodes = len(support)
    samples = min(MOST_SAMPLES, 6 * nodes)
    draws = np.frombuffer(hashlib.shake_128(b"groups").digest(4 * samples * nodes), "<u4")
    # Most questions are so easy that they set no group's cutoff.
    least = np.sort(support, axis=0)[: max(nodes - budget - 1, 0)].sum(axis=0)
    in_reach = least <= cutoff(support.sum(axis=0, dtype=np.int32), rank)
    hard = np.ascontiguousarray(support[:, in_reach], np.int32)
    drops = np.empty((samples, nodes), np.int32)
    for drop, draw in zip(drops, draws.reshape(samples, nodes), strict=True):
        signs = np.ones(nodes, np.int32)
        signs[np.argsort(draw, kind="stable")[:budget]] = -1
        sums = hard[signs > 0].sum(axis=0, dtype=np.int32)
        drop[:] = signs * (cutoff(sums, rank) - cutoff(sums - signs[:, None] * hard, rank))
    return drops


def fit_slopes(drops: NDArray[np.int32], percents: tuple[int, ...]) -> NDArray[np.int32]:
    """Percentages of each node's mean drop, as (percents, nodes)."""
    return (np.outer(percents, drops.sum(axis=0)) // (100 * len(drops))).astype(np.int32)
