"""The cutoffs of every group, built once for an epoch, and the decision that reads them.

Everything here is in votes, from 0 to 1024, with a row for each node.
"""

import hashlib
from collections.abc import Collection
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.merge.certify import certify
from concordance.merge.errors import RuleError
from concordance.merge.limits import check_missing, table_entries
from concordance.merge.planes import Planes
from concordance.merge.slopes import lowest_found
from concordance.merge.table import Table
from concordance.merge.workers import BuildThreads, usable_cores

DEFAULT_THREADS = min(max(usable_cores() // 2, 2), 4)


class Saved(NamedTuple):
    """What is slow to build."""

    order: NDArray[np.intp]  # of the nodes
    values: NDArray[Any]  # a table's entries, or a row for each plane: its floor, then its slopes


class Cutoffs:
    """The exact table where it fits and `table` allows, and otherwise certified planes.

    `saved` is that of an earlier build from the same arguments. Cutoffs never change once
    built, so any threads may share them.
    """

    def __init__(
        self,
        votes: NDArray[np.uint16],
        budget: int,
        rank: int,
        workers: BuildThreads,
        table: bool = True,
        saved: Saved | None = None,
    ) -> None:
        nodes, questions = votes.shape
        if not 1 <= rank <= questions:
            raise RuleError(f"the rank must be from 1 to the {questions} questions, not {rank}")
        self.budget = budget
        entries = table_entries(nodes, budget) if table else None
        self.exact = entries is not None
        self._method: Table | Planes
        if entries is None:
            self.saved = saved or Saved(np.arange(nodes), certify(votes, budget, rank, workers))
            self._method = Planes(self.saved.values, budget)
        else:
            self._method = Table(votes, budget, rank, entries, workers, saved)
            self.saved = Saved(self._method.order, self._method.values)
        self.smallest = self._method.smallest
        self.lowest_found = self.smallest  # the cutoff of a real group
        if not self.exact:
            self.lowest_found = lowest_found(votes, np.zeros(nodes, np.int32), budget, rank)
        self.checksum = checksum_of(votes, budget, rank, self.saved)

    def keep(self, votes: NDArray[np.uint16], left_out: Collection[int] = ()) -> NDArray[np.bool_]:
        """One bool for each candidate. The nodes `left_out` are in no group, and use the budget."""
        is_left_out = np.zeros(len(votes), np.bool_)
        if len(left_out):
            check_missing(len(left_out), self.budget)
            is_left_out[list(left_out)] = True
        return self._method.keep(np.ascontiguousarray(votes, np.uint16), is_left_out)

    def shortfalls(self, votes: NDArray[np.uint16]) -> NDArray[np.int32]:
        """How many more votes would have each candidate kept. Zero if it is."""
        return self._method.shortfalls(np.ascontiguousarray(votes, np.uint16))


def checksum_of(votes: NDArray[np.uint16], budget: int, rank: int, saved: Saved) -> str:
    """Covers all that decides a set."""
    digest = hashlib.sha256(repr((budget, rank, saved.order.tolist())).encode())
    digest.update(np.ascontiguousarray(votes[saved.order]).data)
    digest.update(np.ascontiguousarray(saved.values).data)
    return digest.hexdigest()
