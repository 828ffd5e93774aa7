"""Chooses the planes of planes.py, and proves their floors.

A floor is raised only once it is proved for every group, so a poor proof costs size and never
coverage. Work is counted, never timed, so that every replica stops at the same floor.
"""

import numpy as np
from numpy.typing import NDArray

from concordance.merge.branching import BranchingProof
from concordance.merge.quadratic import quadratic_floor
from concordance.merge.slopes import common_divisor, cutoff, fit_slopes, lowest_found, sample_drops
from concordance.merge.workers import BuildThreads, side_by_side

WORK = 20_000_000_000  # of branching, for each plane: 1 to 6 core-seconds
_SHARE_OF_FIRST_TRY = 100  # which is enough to settle a small case
_MOST_BUDGET_TO_BRANCH = 16  # past it, branching does not reach the quadratic proof's floor
_SLOPES = (0, 50, 100)  # in percent of how far each node's absence lowers a cutoff


def certify(
    votes: NDArray[np.uint16], budget: int, rank: int, workers: BuildThreads
) -> NDArray[np.int32]:
    """A row for each plane: its floor, and then its slopes."""

    def floor_under(slopes: NDArray[np.int32]) -> int:
        return certify_floor(votes, slopes, budget, rank, WORK, workers)

    planes = list(fit_slopes(sample_drops(votes, budget, rank), _SLOPES))
    return np.column_stack([side_by_side(floor_under, planes), planes]).astype(np.int32)


def certify_floor(
    votes: NDArray[np.uint16],
    slopes: NDArray[np.int32],
    budget: int,
    rank: int,
    work: int,
    workers: BuildThreads,
) -> int:
    """Returns a c with cutoff(all but X) + slopes(X) >= c for every X of at most `budget` nodes.

    Unless the work runs out, it is the largest such c.
    """
    proof = workers.submit(BranchingProof, votes, slopes, budget, rank, workers).result()
    least, ceiling = proof.least_sums(), lowest_found(votes, slopes, budget, rank)
    grain = common_divisor(votes, slopes)  # of every sum, and so of the largest floor
    top = int(cutoff(proof.sums, rank))

    def branch(floor: int, work: int) -> tuple[int, bool]:
        """It costs steeply more as the floor rises, and the last attempt is lost. So go gently."""
        stride = (top - floor) // (32 * grain) + 1
        while stride and work >= 0 and floor < ceiling:
            tried = min(floor + stride * grain, ceiling)
            is_proved, work = proof.attempt(tried, work)
            floor, stride = (tried, stride) if is_proved else (floor, stride // 2)
        return floor, work >= 0

    floor, is_largest = branch(int(cutoff(least, rank)), work // _SHARE_OF_FIRST_TRY)
    if is_largest:
        return floor
    found = workers.submit(quadratic_floor, proof.takes, proof.sums, least, budget, rank, ceiling)
    floor = max(floor, -(-found.result() // grain) * grain)
    return branch(floor, work)[0] if budget <= _MOST_BUDGET_TO_BRANCH else floor
