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
# For floors: each slope, with its percent of the most work. The witness starts from the last.
PLAIN_FLOORS = ((0, 100), (100, 100))
SPARE_FLOORS = ((0, 10), (30, 10), (60, 45), (100, 45))  # slopes tell how little the absent matter
MOST_HARD_QUESTIONS = 4096
MOST_SPARE_ENTRIES = 50_000_000  # 110 MB and 2 core-seconds, which is what floors would take

# In place of a missing node's reply: it stays in the groups, with a whole vote for every candidate.
# None leaves the node out of every group.
WHOLE_VOTE: Final = ...
Row = bytes | EllipsisType | None


class Cutoffs:
    """The exact table where it fits and `table` allows, and otherwise certified floors.

    `saved` is the `values` of an earlier build from the same arguments. `floors` gives the slope
    of each floor, and the effort spent on it. Support is capped here, at calibration and live.
    Cutoffs never change once built, so any number of threads may call `decide`.
    """

    def __init__(
        self,
        support: NDArray[np.uint16],
        budget: int,
        rank: int,
        workers: BuildThreads,
        table: bool = True,
        saved: NDArray[np.integer] | None = None,
        floors: Sequence[tuple[int, int]] = PLAIN_FLOORS,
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
        slopes, work_percents = zip(*floors, strict=True)
        planes = fit_slopes(drops[:, order], TABLE_SLOPES if self.exact else slopes)
        base = int(cutoff(support.sum(axis=0, dtype=np.int32), rank))
        self.values: NDArray[np.integer]
        if saved is not None:
            self.values = saved
        elif entries is None:
            work = [WORK * percent // 100 for percent in work_percents]
            self.values = _certify(support, planes, budget, rank, workers, work) - base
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
        depth: int,
        suspects: int,
        power: int = 1,
        everything: bool = False,
    ) -> tuple[list[tuple[int, int]], bool]:
        """Returns (index, assured support) of the kept candidates, and whether that is exact.

        Groups leave out at most `depth` nodes, which may be less than the budget that was built.
        Assured support does without the `suspects` strongest supporters. With `everything`, all
        candidates are listed.
        """
        ordered = tuple([replies[node] for node in self._order])
        return _kernel.decide(self._tree, ordered, candidates, power, depth, suspects, everything)

    def shortfalls(
        self, replies: Sequence[Row], candidates: int, *, depth: int, power: int
    ) -> list[tuple[int, int]]:
        """Returns each candidate's capped support, and how much more would have it kept."""
        ordered = tuple([replies[node] for node in self._order])
        found = _kernel.shortfalls(self._tree, ordered, candidates, power, depth)
        return [(total // self._scale, math.ceil(more / self._scale)) for total, more in found]


def cutoffs_by_spare_used(
    support: NDArray[np.uint16],
    budget: int,
    spare: int,
    rank: int,
    threads: int,
    table: bool,
    cap: float = NO_CAP,
) -> list[Cutoffs]:
    """The cutoffs to use when groups may leave out 0, 1, ... `spare` more nodes than the budget.

    At most three depths are built past the budget, each of which also serves those just short of
    it. Muting waits for this build, so their tables are kept small, and their floors get less work.
    """

    def build(places: int) -> Cutoffs:
        if not places:
            return Cutoffs(support, budget, rank, workers, table, cap=cap)
        entries = table_entries(len(support), budget + places)
        fits = table and entries is not None and entries <= MOST_SPARE_ENTRIES
        floors = [(slope, work if places == spare else work // 2) for slope, work in SPARE_FLOORS]
        return Cutoffs(support, budget + places, rank, workers, fits, floors=floors, cap=cap)

    depths = sorted({math.ceil(spare * third / 3) for third in range(4)})
    with BuildThreads(threads) as workers:
        built = dict(zip(depths, side_by_side(build, depths), strict=True))
    return [built[min(each for each in depths if each >= used)] for used in range(spare + 1)]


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
    work: Sequence[int],
) -> NDArray[np.int32]:
    def floor_under(plane: int) -> int:
        return certify_floor(support, planes[plane], budget, rank, work[plane], workers)

    return np.array(side_by_side(floor_under, range(len(planes))), np.int32)
