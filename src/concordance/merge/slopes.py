"""Fits a plane to the cutoffs: about how far each node's absence lowers one.

A poor fit costs time and never a wrong set. It is still all integers, with no library's random
stream, so that every replica builds the same bytes.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

MOST_SAMPLES = 256
_FEWEST_NEAR = 16
_GREEDY_SETS = 4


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


def mean_near_rank(
    votes: NDArray[np.uint16], sums: NDArray[np.int32], rank: int
) -> NDArray[np.int32]:
    """Each node's mean vote on the questions whose sums come at about the rank."""
    near = np.argsort(sums, kind="stable")[rank // 2 :][: max(rank, _FEWEST_NEAR)]
    means: NDArray[np.int32] = votes[:, near].sum(axis=1, dtype=np.int32) // len(near)
    return means


def lowest_found(
    votes: NDArray[np.uint16], slopes: NDArray[np.int32], budget: int, rank: int
) -> int:
    """The least cutoff(all but X) + slopes(X) of a few greedy sets X. No true floor is higher."""
    sums = totals = votes.sum(axis=0, dtype=np.int32)
    lowest = int(cutoff(totals, rank))
    for _ in range(_GREEDY_SETS):
        gains = slopes - mean_near_rank(votes, sums, rank)
        chosen = np.argsort(gains, kind="stable")[:budget]
        sums = totals - votes[chosen].sum(axis=0, dtype=np.int32) + int(slopes[chosen].sum())
        lowest = min(lowest, int(cutoff(sums, rank)))
    return lowest


def common_divisor(votes: NDArray[np.uint16], slopes: NDArray[np.int32]) -> int:
    """The greatest that divides them all, or 1 if all are zero."""
    return int(np.gcd.reduce(np.append(np.unique(votes), slopes))) or 1
