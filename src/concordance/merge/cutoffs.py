"""The cutoffs of every group, built once for an epoch, and the decision that reads them."""

import hashlib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from concordance.merge import _kernel
from concordance.merge.errors import OverBudget, RuleError
from concordance.merge.limits import check_questions, count_cutoffs
from concordance.merge.slopes import cutoff, fit_slopes

DEFAULT_THREADS = 2  # a hub builds while it serves, and so may its neighbours on the machine
CUTOFFS_PER_TASK = 1 << 20


class Cutoffs:
    """Immutable once built, so any number of threads may call `decide`."""

    def __init__(
        self,
        support: NDArray[np.uint16],
        budget: int,
        rank: int,
        threads: int,
        table: NDArray[np.int16] | None = None,
    ) -> None:
        nodes, questions = support.shape
        check_questions(questions, rank)
        if threads < 1:
            raise RuleError(f"a build needs at least 1 thread, not {threads}")
        self.budget = budget
        self.exact = True
        slopes = fit_slopes(support, budget, rank)
        # The walk and the search settle the last nodes first, and those should matter most.
        order = np.argsort(slopes, kind="stable")
        self._order: list[int] = order.tolist()
        self.table = np.empty(count_cutoffs(nodes, budget), np.int16) if table is None else table
        base = int(cutoff(support.sum(axis=0, dtype=np.int32), rank))
        planes = np.stack([np.zeros_like(slopes), slopes[order]])
        self._tree = _kernel.tree(nodes, budget, base, planes.tobytes(), self.table)
        if table is None:
            self._fill(np.ascontiguousarray(support[order]), rank, threads)
        self.smallest = _kernel.summarise(self._tree)
        digest = hashlib.sha256(repr((budget, base, self._order)).encode())
        digest.update(self.table.data)
        self.checksum = digest.hexdigest()

    def _fill(self, support: NDArray[np.uint16], rank: int, threads: int) -> None:
        questions = _kernel.questions(self._tree, support, rank)

        def fill_from(first: int) -> None:
            _kernel.fill(questions, first, first + CUTOFFS_PER_TASK)

        with ThreadPoolExecutor(threads, "cutoffs") as pool:
            list(pool.map(fill_from, range(0, len(self.table), CUTOFFS_PER_TASK)))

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
