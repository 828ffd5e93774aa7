"""Decides by planes under the cutoffs, where no table of them fits.

A *plane* is slopes a and a floor c, with cutoff(all but X) + a(X) >= c for every set X of at most
`budget` nodes. If the group without X keeps a candidate with votes v, then total - v(X) is at least
its cutoff, so total + (a - v)(X) >= c. A candidate is kept if the X that is best for it passes that
test on every plane. So each set contains the exact rule's.
"""

import numpy as np
from numpy.typing import NDArray


class Planes:
    """`planes` has a row for each: its floor, and then its slopes. The first is flat."""

    def __init__(self, planes: NDArray[np.int32], budget: int) -> None:
        self.floors, self.slopes, self._budget = planes[:, 0], planes[:, 1:], budget
        self.smallest = int(self.floors[0])

    def keep(self, votes: NDArray[np.uint16], is_left_out: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Whether each candidate passes every plane, if X must hold the nodes left out."""
        slopes, floors, places = self.slopes, self.floors, self._budget
        if is_left_out.any():
            floors = floors - slopes[:, is_left_out].sum(axis=1, dtype=np.int32)
            slopes, votes = slopes[:, ~is_left_out], votes[~is_left_out]
            places -= int(is_left_out.sum())
        totals = votes.sum(axis=0, dtype=np.int32)
        kept: NDArray[np.bool_] = totals >= floors[0]
        for slope, floor in zip(slopes[1:], floors[1:], strict=True):
            if len(unsure := (kept & (totals < floor)).nonzero()[0]):
                kept[unsure] = totals[unsure] + _gains(slope, votes[:, unsure], places) >= floor
        return kept

    def shortfalls(self, votes: NDArray[np.uint16]) -> NDArray[np.int32]:
        """How far each candidate is under the plane that it misses by most."""
        gains = np.array([_gains(slope, votes, self._budget) for slope in self.slopes])
        lacking = (self.floors[:, None] - gains).max(axis=0) - votes.sum(axis=0, dtype=np.int32)
        return np.array(lacking.clip(0), np.int32)


def _gains(slopes: NDArray[np.int32], votes: NDArray[np.uint16], places: int) -> NDArray[np.int32]:
    """The largest (a - v)(X) of each candidate."""
    best = np.sort(np.subtract(slopes, votes.T, order="C"))[:, len(slopes) - places :]
    gains: NDArray[np.int32] = np.maximum(best, 0).sum(axis=1, dtype=np.int32)
    return gains
