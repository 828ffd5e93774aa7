"""Certified floors under the cutoffs, for sizes whose table doesn't fit.

Any floor under the cutoffs gives a superset of the exact set, so coverage survives. A floor is
raised only after the kernel has proved it for every group. Work is counted, never timed, so that
every replica stops at the same floor.
"""

import numpy as np
from numpy.typing import NDArray

from concordance.merge import _kernel
from concordance.merge.slopes import cutoff

WORK = 30_000_000_000  # about 15 core-seconds for each floor
# A proof's cost grows steeply with the floor, and the last attempt's work is lost. So go gently.
STRIDES = 32


def certify_floor(
    support: NDArray[np.uint16], slopes: NDArray[np.int32], budget: int, rank: int, work: int
) -> int:
    """Returns a c with cutoff(all but X) + slopes(X) >= c for every X of at most `budget` nodes.

    Unless the work runs out, it is the largest such c.
    """
    sums = support.sum(axis=0, dtype=np.int32)
    takes = np.ascontiguousarray(support.T - slopes, np.int16)
    by_take = np.argsort(-takes, axis=1, kind="stable")
    # The first floor needs no search: each question loses its own strongest supporters.
    most = (
        np.take_along_axis(takes, by_take[:, :budget], axis=1).clip(0).sum(axis=1, dtype=np.int32)
    )
    floor = int(cutoff(sums - most, rank))
    stride = (int(cutoff(sums, rank)) - floor) // STRIDES + 1
    nodes_by_take = by_take.astype(np.uint16)
    while stride and work >= 0:
        gaps = sums - (floor + stride - 1)
        proved, work = _kernel.prove(takes, nodes_by_take, gaps, budget, rank, work)
        if proved:
            floor += stride
        else:
            stride //= 2
    return floor
