"""Decides by planes under the cutoffs, where no table of them fits.

A *plane* is slopes a and a floor c, with cutoff(all but X) + a(X) >= c for every set X of at most
`budget` nodes. If the group without X keeps a candidate with votes v, then total - v(X) is at least
its cutoff, so total + (a - v)(X) >= c. A candidate is kept if the X that is best for it passes that
test on every plane. So each set contains the exact rule's.
"""

import numpy as np
from numpy.typing import NDArray

from concordance.merge import _planes


class Planes:
    """`planes` has a row for each: its floor, and then its slopes. The first is flat."""

    def __init__(self, planes: NDArray[np.int32], budget: int) -> None:
        self._planes, self._budget = np.ascontiguousarray(planes, np.int32), budget
        self.smallest = int(planes[0, 0])

    def keep(self, votes: NDArray[np.uint16], is_left_out: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Whether each candidate passes every plane, if X must hold the nodes left out."""
        lacking = _planes.shortfalls(self._planes, votes, is_left_out, self._budget, False)
        return np.logical_not(np.frombuffer(lacking, np.int32))

    def shortfalls(self, votes: NDArray[np.uint16]) -> NDArray[np.int32]:
        """How far each candidate is under the plane that it misses by most."""
        nobody = np.zeros(len(votes), np.bool_)
        lacking = _planes.shortfalls(self._planes, votes, nobody, self._budget, True)
        return np.frombuffer(lacking, np.int32)
