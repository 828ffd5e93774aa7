"""Fits a plane to the cutoffs: about how far each node's absence lowers one.

A poor fit costs time and never a wrong set. It is still all integers, with no library's random
stream, so that every replica builds the same bytes.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

SAMPLES = 32


def cutoff(sums: NDArray[np.int32], rank: int) -> NDArray[np.int32]:
    """The rank-th smallest along the last axis."""
    return np.partition(sums, rank - 1, axis=-1)[..., rank - 1]


def fit_slopes(support: NDArray[np.uint16], budget: int, rank: int) -> NDArray[np.int32]:
    """Averages what each node adds to the cutoff of some groups that spend the budget."""
    nodes = len(support)
    draws = np.frombuffer(hashlib.shake_128(b"groups").digest(4 * SAMPLES * nodes), "<u4")
    wide = support.astype(np.int32)
    total = np.zeros(nodes, np.int32)
    for draw in draws.reshape(SAMPLES, nodes):
        left_out = np.argsort(draw, kind="stable")[:budget]
        signs = np.ones(nodes, np.int32)
        signs[left_out] = -1
        sums = wide[signs > 0].sum(axis=0, dtype=np.int32)
        total += signs * (cutoff(sums, rank) - cutoff(sums - signs[:, None] * wide, rank))
    return total // SAMPLES
