"""Certified floors under the cutoffs, for sizes whose table doesn't fit.

Any floor under the cutoffs gives a superset of the exact set, so coverage survives. A floor is
raised only after the kernel has proved it for every group. Work is counted, never timed, so that
every replica stops at the same floor.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from concordance.merge.branching import BranchingProof
from concordance.merge.quadratic import QuadraticProof
from concordance.merge.slopes import cutoff, fit_slopes, sample_drops
from concordance.merge.workers import BuildThreads, side_by_side

WORK = 30_000_000_000  # for each floor and kind of proof: 2 to 9 core-seconds

Attempt = Callable[[int, int], tuple[bool, int]]  # (floor, work) -> (proved, work left)


def certify(
    votes: NDArray[np.uint16], budget: int, rank: int, workers: BuildThreads
) -> NDArray[np.int32]:
    """A row for each plane: its floor, and then its slopes."""

    def floor_under(slopes: NDArray[np.int32]) -> int:
        return certify_floor(votes, slopes, budget, rank, WORK, workers)

    planes = fit_slopes(sample_drops(votes, budget, rank), (0, 100))
    return np.column_stack([side_by_side(floor_under, list(planes)), planes]).astype(np.int32)


def certify_floor(
    support: NDArray[np.uint16],
    slopes: NDArray[np.int32],
    budget: int,
    rank: int,
    work: int,
    workers: BuildThreads,
) -> int:
    """Returns a c with cutoff(all but X) + slopes(X) >= c for every X of at most `budget` nodes.

    Unless the work runs out, it is the largest such c.
    """
    branching = BranchingProof(support, slopes, budget, rank, workers)
    floor = int(cutoff(branching.least_sums(), rank))  # which needs no search
    ceiling = int(cutoff(support.sum(axis=0, dtype=np.int32), rank))
    # Branching costs steeply more as the floor rises, and the last attempt is lost. So go gently.
    floor, left = _raise(floor, (ceiling - floor) // 32 + 1, 1, branching.attempt, work)
    if left < 0 and not slopes.any():
        room, proof = ceiling - floor, QuadraticProof(support, budget, rank)
        strides = room // 8 + 1, room // 200 + 1
        floor, _ = workers.submit(_raise, floor, *strides, proof.attempt, work).result()
    return floor


def _raise(floor: int, stride: int, finest: int, attempt: Attempt, work: int) -> tuple[int, int]:
    while stride >= finest and work >= 0:
        proved, work = attempt(floor + stride, work)
        if proved:
            floor += stride
        else:
            stride //= 2
    return floor, work
