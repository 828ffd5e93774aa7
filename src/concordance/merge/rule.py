"""The rule as an epoch applies it: to raw replies, with muting, sharpening and an order."""

from collections.abc import Collection, Sequence
from operator import itemgetter

import numpy as np
from numpy.typing import NDArray

from concordance.merge.cutoffs import DEFAULT_THREADS, Cutoffs
from concordance.merge.errors import RuleError
from concordance.merge.inputs import as_nodes, as_support
from concordance.merge.limits import check_size
from concordance.merge.sharpening import check_power, sharpen


def answer_support(
    replies: Sequence[Sequence[bytes | None]], answers: Sequence[int], power: int
) -> NDArray[np.uint16]:
    """Each node's sharpened support for each answer, as (nodes, questions). Silence is zero.

    `replies` is indexed by question, then node.
    """
    support = np.zeros((len(replies[0]) if replies else 0, len(replies)), np.uint16)
    for question, (row, answer) in enumerate(zip(replies, answers, strict=True)):
        present = [node for node, reply in enumerate(row) if reply is not None]
        if present:
            whole = np.frombuffer(b"".join(filter(None, row)), "<u2").reshape(len(present), -1)
            support[present, question] = sharpen(whole, power)[:, answer]
    return support


class Rule:
    """Decides sets for one epoch. Building takes seconds and releases the GIL."""

    def __init__(
        self,
        answer_support: NDArray[np.uint16],
        *,
        budget: int,
        rank: int,
        power: int = 1,
        muted: Collection[int] = (),
        strict: bool = False,
        threads: int = DEFAULT_THREADS,
    ) -> None:
        support = as_support(answer_support, "calibration", "questions")
        self._members = len(support)
        check_size(self._members, budget, support.shape[1])
        check_power(power)
        muted = as_nodes(muted, self._members, "muted")
        self._unmuted = [node for node in range(self._members) if node not in muted]
        if len(self._unmuted) <= budget:
            raise RuleError(f"a budget of {budget} needs at least {budget + 1} unmuted nodes")
        self._power = power
        self._strict = strict
        self._cutoffs = Cutoffs(support[self._unmuted], budget, rank, threads)
        self.smallest_cutoff = self._cutoffs.smallest
        self.exact = self._cutoffs.exact
        self.checksum = self._cutoffs.checksum

    def decide(self, replies: Sequence[bytes | None], candidates: int) -> list[tuple[int, int]]:
        """Returns (candidate index, assured support) for the set, best first, ties by index.

        `replies` holds every member's raw reply, or None. Muted members' are not read.
        """
        if len(replies) != self._members:
            raise RuleError(f"expected replies of {self._members} members, not {len(replies)}")
        unmuted = [replies[node] for node in self._unmuted]
        kept = self._cutoffs.decide(unmuted, candidates, self._power, self._strict)
        kept.sort(key=itemgetter(1), reverse=True)  # stable, so ties stay in index order
        return kept
