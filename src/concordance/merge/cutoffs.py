"""The cutoffs of every group, built once for an epoch, and the decision that reads them."""

import hashlib
import math
from collections.abc import Sequence
from types import EllipsisType
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from concordance.merge import _kernel
from concordance.merge.certify import WORK, certify_floor
from concordance.merge.errors import RuleError
from concordance.merge.limits import table_entries
from concordance.merge.slopes import cutoff, fit_slopes, sample_drops
from concordance.merge.votes import NO_CAP, cap_in_support, scale_of, votes
from concordance.merge.workers import BuildThreads, side_by_side, usable_cores

DEFAULT_THREADS = min(max(usable_cores() // 2, 2), 4)
CUTOFFS_PER_TASK = 1 << 20
# In percent of the fitted slope. A bound is tightest where its slope resembles the live support.
TABLE_SLOPES = (0, 30, 60, 100)
FLOOR_SLOPES = (0, 100)  # the witness starts from the last
MOST_HARD_QUESTIONS = 4096

# In place of a missing node's reply: it stays in the groups, with a whole vote for every candidate.
# None leaves the node out of every group.
WHOLE_VOTE: Final = ...
Row = bytes | EllipsisType | None


class Cutoffs:
    """The exact table where it fits and `table` allows, and otherwise certified floors.

    `saved` is the `values` of an earlier build from the same arguments. Support is capped here, at
    calibration and live. Cutoffs never change once built, so any threads may call `decide`.
    """

    def __init__(
        self,
        support: NDArray[np.uint16],
        budget: int,
        rank: int,
        workers: BuildThreads,
        table: bool = True,
        saved: NDArray[np.integer] | None = None,
        cap: float = NO_CAP,
    ) -> None:
        nodes, questions = support.shape
        if not 1 <= rank <= questions:
            raise RuleError(f"the rank must be from 1 to the {questions} questions, not {rank}")
        self.budget = budget
        support, self._scale = votes(support, cap), scale_of(cap)
        entries = table_entries(nodes, budget) if table else None
        self.exact = entries is not None
        drops = sample_drops(support, budget, rank)
        # The walk and the search settle the last nodes first. Those should be the ones that move
        # cutoffs most, or most unevenly, so that what is left is close to a plane.
        order = np.argsort((drops * drops).sum(axis=0), kind="stable")
        self._order: list[int] = order.tolist()
        support = support[order]
        planes = fit_slopes(drops[:, order], TABLE_SLOPES if self.exact else FLOOR_SLOPES)
        base = int(cutoff(support.sum(axis=0, dtype=np.int32), rank))
        self.values: NDArray[np.integer]
        if saved is not None:
            self.values = saved
        elif entries is None:
            self.values = _certify(support, planes, budget, rank, workers) - base
        else:
            self.values = np.empty(entries, np.int16)
        hard = np.empty((nodes, 0), np.uint16) if self.exact else _hardest(support, budget, rank)
        sizes = nodes, budget, cap_in_support(cap)
        self._layout = *sizes, base, planes.tobytes(), self.exact, self.values, hard, rank
        self._tree = _kernel.tree(*self._layout)
        if self.exact and saved is None:
            capped = support // np.uint16(self._scale)
            _fill(_kernel.questions(self._tree, capped, rank), len(self.values), workers)
        self.smallest = math.ceil(_kernel.summarise(self._tree) / self._scale)
        digest = hashlib.sha256(repr((budget, rank, self._order)).encode())
        digest.update(support.data)
        digest.update(self.values.data)
        self.checksum = digest.hexdigest()

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_tree": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._tree = _kernel.tree(*self._layout)
        _kernel.summarise(self._tree)

    def decide(
        self,
        replies: Sequence[Row],
        candidates: int,
        *,
        liars: int,
        power: int = 1,
        everything: bool = False,
    ) -> tuple[list[tuple[int, int]], bool]:
        """Returns (index, assured support) of the kept candidates, and whether that is exact.

        Assured support does without as many of the strongest supporters as there may be `liars`.
        With `everything`, all candidates are listed.
        """
        ordered = tuple([replies[node] for node in self._order])
        return _kernel.decide(
            self._tree, ordered, candidates, power, self.budget, liars, everything
        )

    def shortfalls(
        self, replies: Sequence[Row], candidates: int, *, power: int
    ) -> list[tuple[int, int]]:
        """Returns each candidate's capped support, and how much more would have it kept."""
        ordered = tuple([replies[node] for node in self._order])
        found = _kernel.shortfalls(self._tree, ordered, candidates, power, self.budget)
        return [(total // self._scale, math.ceil(more / self._scale)) for total, more in found]


def _hardest(support: NDArray[np.uint16], budget: int, rank: int) -> NDArray[np.uint16]:
    """The questions most likely to set a cutoff: low in all, and lower without their best nodes."""
    weakest = np.sort(support, axis=0)[: len(support) - budget].sum(axis=0)
    order = np.argsort(2 * weakest + support.sum(axis=0), kind="stable")
    return np.ascontiguousarray(support[:, order[: min(4 * rank + 36, MOST_HARD_QUESTIONS)]])


def _fill(questions: "_kernel.Questions", entries: int, workers: BuildThreads) -> None:
    firsts = iter(range(0, entries, CUTOFFS_PER_TASK))

    def fill_some(_: int) -> None:
        """One task at a time, so that the floors' steps, which depend on each other, get turns."""
        for first in firsts:
            workers.submit(_kernel.fill, questions, first, first + CUTOFFS_PER_TASK).result()

    side_by_side(fill_some, range(min(workers.count, entries // CUTOFFS_PER_TASK + 1)))


def _certify(
    support: NDArray[np.uint16],
    planes: NDArray[np.int32],
    budget: int,
    rank: int,
    workers: BuildThreads,
) -> NDArray[np.int32]:
    def floor_under(plane: int) -> int:
        return certify_floor(support, planes[plane], budget, rank, WORK, workers)

    return np.array(side_by_side(floor_under, range(len(planes))), np.int32)
