"""Certified floors under the cutoffs, for sizes whose table doesn't fit.

Any floor under the cutoffs gives a superset of the exact set, so coverage survives. A floor is
raised only after the kernel has proved it for every group. Work is counted, never timed, so that
every replica stops at the same floor.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from concordance.merge import _kernel
from concordance.merge.quadratic import QuadraticProof
from concordance.merge.slopes import cutoff

WORK = 30_000_000_000  # for each floor and kind of proof: 2 to 9 core-seconds

Attempt = Callable[[int, int], tuple[bool, int]]  # (floor, work) -> (proved, work left)


def certify_floor(
    support: NDArray[np.uint16], slopes: NDArray[np.int32], budget: int, rank: int, work: int
) -> int:
    """Returns a c with cutoff(all but X) + slopes(X) >= c for every X of at most `budget` nodes.

    Unless the work runs out, it is the largest such c.
    """
    sums = support.sum(axis=0, dtype=np.int32)
    takes = np.ascontiguousarray(support.T - slopes, np.int16)
    by_take = np.argsort(-takes, axis=1, kind="stable").astype(np.uint16)

    def branch(floor: int, work: int) -> tuple[bool, int]:
        return _kernel.prove(takes, by_take, sums - floor + 1, budget, rank, work)

    # The first floor needs no search: each question loses its own strongest supporters.
    strongest = np.take_along_axis(takes, by_take[:, :budget], axis=1).clip(0)
    floor = int(cutoff(sums - strongest.sum(axis=1, dtype=np.int32), rank))
    ceiling = int(cutoff(sums, rank))
    # Branching costs steeply more as the floor rises, and the last attempt is lost. So go gently.
    floor, left = _raise(floor, (ceiling - floor) // 32 + 1, 1, branch, work)
    if left < 0 and not slopes.any():
        room, proof = ceiling - floor, QuadraticProof(support, budget, rank)
        floor, _ = _raise(floor, room // 8 + 1, room // 200 + 1, proof.attempt, work)
    return floor


def _raise(floor: int, stride: int, finest: int, attempt: Attempt, work: int) -> tuple[int, int]:
    while stride >= finest and work >= 0:
        proved, work = attempt(floor + stride, work)
        if proved:
            floor += stride
        else:
            stride //= 2
    return floor, work
