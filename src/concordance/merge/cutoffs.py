"""The cutoffs of every group, built once for an epoch, and the decision that reads them."""

import hashlib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from concordance.merge import _kernel
from concordance.merge.certify import WORK, certify_floor
from concordance.merge.errors import OverBudget, RuleError
from concordance.merge.limits import table_entries
from concordance.merge.slopes import cutoff, fit_slopes, sample_drops

DEFAULT_THREADS = 2  # a hub builds while it serves, and so may its neighbours on the machine
CUTOFFS_PER_TASK = 1 << 20
# In percent of the fitted slope. A bound is tightest where its slope resembles the live support.
TABLE_SLOPES = (0, 30, 60, 100)
CERTIFIED_SLOPES = (0, 100)


class Cutoffs:
    """The exact table where it fits and `table` allows, and otherwise two certified floors.

    `saved` is the `values` of an earlier build from the same arguments. Cutoffs never change once
    built, so any number of threads may call `decide`.
    """

    def __init__(
        self,
        support: NDArray[np.uint16],
        budget: int,
        rank: int,
        threads: int,
        table: bool = True,
        saved: NDArray[np.integer] | None = None,
    ) -> None:
        nodes, questions = support.shape
        if not 1 <= rank <= questions:
            raise RuleError(f"the rank must be from 1 to the {questions} questions, not {rank}")
        if threads < 1:
            raise RuleError(f"a build needs at least 1 thread, not {threads}")
        self.budget = budget
        entries = table_entries(nodes, budget) if table else None
        self.exact = entries is not None
        drops = sample_drops(support, budget, rank)
        # The walk and the search settle the last nodes first. Those should be the ones that move
        # cutoffs most, or most unevenly, so that what is left is close to a plane.
        order = np.argsort((drops * drops).sum(axis=0), kind="stable")
        self._order: list[int] = order.tolist()
        support = support[order]
        planes = fit_slopes(drops[:, order], TABLE_SLOPES if self.exact else CERTIFIED_SLOPES)
        base = int(cutoff(support.sum(axis=0, dtype=np.int32), rank))
        self.values: NDArray[np.integer]
        if saved is not None:
            self.values = saved
        elif entries is None:
            self.values = _certify(support, planes, budget, rank, threads) - base
        else:
            self.values = np.empty(entries, np.int16)
        self._tree = _kernel.tree(nodes, budget, base, planes.tobytes(), self.exact, self.values)
        if self.exact and saved is None:
            _fill(_kernel.questions(self._tree, support, rank), len(self.values), threads)
        self.smallest = _kernel.summarise(self._tree)
        digest = hashlib.sha256(repr((budget, rank, self._order)).encode())
        digest.update(support.data)
        digest.update(self.values.data)
        self.checksum = digest.hexdigest()

    def decide(
        self,
        replies: Sequence[bytes | None],
        candidates: int,
        power: int = 1,
        strict: bool = False,
        everything: bool = False,
    ) -> list[tuple[int, int]]:
        """Returns (index, assured support) of the kept candidates, or with `everything` of all."""
        ordered = tuple([replies[node] for node in self._order])
        missing = ordered.count(None)
        if missing > self.budget:
            raise OverBudget(f"{missing} nodes are missing, and the budget is {self.budget}")
        return _kernel.decide(self._tree, ordered, candidates, power, strict, everything)


def _fill(questions: "_kernel.Questions", entries: int, threads: int) -> None:
    def fill_from(first: int) -> None:
        _kernel.fill(questions, first, first + CUTOFFS_PER_TASK)

    with ThreadPoolExecutor(threads, "cutoffs") as pool:
        list(pool.map(fill_from, range(0, entries, CUTOFFS_PER_TASK)))


def _certify(
    support: NDArray[np.uint16], planes: NDArray[np.int32], budget: int, rank: int, threads: int
) -> NDArray[np.int32]:
    with ThreadPoolExecutor(threads, "cutoffs") as pool:
        floors = pool.map(lambda slopes: certify_floor(support, slopes, budget, rank, WORK), planes)
        return np.array(list(floors), np.int32)
