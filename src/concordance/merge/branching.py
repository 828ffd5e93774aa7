"""The branching proof of certify.h, shared among threads.

The kernel works on a case for one slice of work, and hands back the cases that are left. Slices run
side by side, but their work is charged in the order in which one thread would have searched. So
the verdict and the work left are the same with any number of threads, however they are scheduled.
"""

from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from concordance.merge import _kernel
from concordance.merge.workers import BuildThreads

SLICE = 120_000_000  # about 30 ms, beside which handing it out costs little

Case = tuple[bytes, bytes, int]  # as `_kernel.prove` takes it


@dataclass
class _Slice:
    refuted: bool
    spent: int


_Running = Future[tuple[bool, int, list[Case]]]


class BranchingProof:
    """Proves floors under cutoff(all but X) + slopes(X), for every X of at most `budget` nodes."""

    def __init__(
        self,
        support: NDArray[np.uint16],
        slopes: NDArray[np.int32],
        budget: int,
        rank: int,
        workers: BuildThreads,
    ) -> None:
        self._budget, self._rank, self._workers = budget, rank, workers
        self.sums = support.sum(axis=0, dtype=np.int32)
        self.takes = support.T.astype(np.int16, order="C") - slopes.astype(np.int16)
        self._by_take = np.argsort(-self.takes, axis=1, kind="stable").astype(np.uint16)

    def least_sums(self) -> NDArray[np.int32]:
        """What each question keeps if it loses its own strongest supporters."""
        strongest = np.take_along_axis(self.takes, self._by_take[:, : self._budget], axis=1)
        least: NDArray[np.int32] = self.sums - strongest.clip(0).sum(axis=1, dtype=np.int32)
        return least

    def attempt(self, floor: int, work: int) -> tuple[bool, int]:
        """Tries to prove `floor`. Also returns the work that is left, which is negative if none."""
        questions, nodes = self.takes.shape
        gaps = np.column_stack([np.arange(questions, dtype=np.int32), self.sums - floor + 1])
        search: list[Case | _Running | _Slice] = [(gaps.tobytes(), b"\1" * nodes, self._budget)]
        while search:
            if isinstance(first := search[0], _Slice):
                work -= first.spent
                if first.refuted or work < 0:
                    return False, work
                del search[0]
            else:
                self._advance(search, min(SLICE, work + 1))
        return True, work

    def _advance(self, search: list[Case | _Running | _Slice], work: int) -> None:
        """Starts the first few cases, and puts what one finds in its place."""
        running: dict[_Running, int] = {}
        for place, item in enumerate(search):
            if len(running) == self._workers.count:
                break
            if isinstance(item, tuple):
                arguments = self.takes, self._by_take, item, self._rank, work
                item = search[place] = self._workers.submit(_kernel.prove, *arguments)
            if isinstance(item, Future):
                running[item] = place
        done = wait(running, return_when=FIRST_COMPLETED).done
        for place, future in sorted(((running[each], each) for each in done), reverse=True):
            refuted, spent, cases = future.result()
            search[place : place + 1] = [_Slice(refuted, spent), *cases]
