"""The rule as an epoch applies it to votes: with muting, and a whole vote for a missing node."""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.merge.cutoffs import DEFAULT_THREADS, Cutoffs
from concordance.merge.errors import RuleError
from concordance.merge.inputs import as_nodes, as_support
from concordance.merge.limits import check_missing, check_size
from concordance.merge.scaling import UNIT
from concordance.merge.votes import Votes
from concordance.merge.workers import BuildThreads

Mask = NDArray[np.bool_]

_CANDIDATES_AT_ONCE = 8192  # so that no call holds the GIL for long


class Decision(NamedTuple):
    """A set, and what is known about it."""

    # Each candidate's index and assured support. Precautions come last. Each part has the most
    # assured support first, and ties by index, unless a guide leads it.
    kept: list[tuple[int, int]]
    precautions: frozenset[int]  # those that only missing nodes' whole votes keep, or a guide
    exact: bool  # whether it is the rule's own set, and not a superset

    def led_by(self, first: Sequence[int]) -> "Decision":
        """Each part has those of `first` at its head, in that order, and the rest as before."""
        places = {index: place for place, index in enumerate(first)}
        kept = sorted(
            self.kept, key=lambda e: (e[0] in self.precautions, places.get(e[0], len(first)))
        )
        return self._replace(kept=kept)


class Margin(NamedTuple):
    """How near a candidate came to the set."""

    votes: int  # from all the nodes that count
    shortfall: int  # what the group nearest to its cutoff lacked. 0: it is kept.


class Rule:
    """Decides sets for one epoch. Building takes seconds and releases the GIL.

    A missing node stays in every group, with a whole vote for every candidate. That is at least
    what it would have sent, so the set contains the one that the honest nodes would give with all
    of them replying. It doesn't matter why a node is missing, or who chose it.

    Every array of votes has a row for each member. Those of muted or missing ones are not read.
    `table=False` uses certified planes even where a table fits.
    """

    def __init__(
        self,
        answers: Votes,
        *,
        budget: int,
        rank: int,
        muted: Collection[int] = (),
        table: bool = True,
        threads: int = DEFAULT_THREADS,
    ) -> None:
        answers = as_support(answers, "calibration", "questions")
        self._members, self.budget = len(answers), budget
        check_size(self._members, budget, answers.shape[1])
        muted = as_nodes(muted, self._members, "muted")
        self.unmuted = np.delete(np.arange(self._members), list(muted))
        self._rows = {seat: row for row, seat in enumerate(self.unmuted.tolist())}
        if len(self.unmuted) <= budget:
            raise RuleError(f"a budget of {budget} needs at least {budget + 1} unmuted nodes")
        with BuildThreads(threads) as workers:
            self._cutoffs = Cutoffs(answers[self.unmuted], budget, rank, workers, table)
        self.smallest_cutoff = self._cutoffs.smallest
        # How much of a real group's cutoff is proved for them all. A failed proof shows only here.
        found = self._cutoffs.lowest_found
        self.share_proved = self.smallest_cutoff / found if found else 1.0
        # With fewer whole votes than this, a candidate needs some real support.
        self.votes_that_fill = math.ceil(self.smallest_cutoff / UNIT)
        self.exact = self._cutoffs.exact  # whether every set is
        self.checksum = self._cutoffs.checksum

    def judge(
        self, votes: Votes, missing: Collection[int] = (), *, past_budget: bool = False
    ) -> tuple[Mask, Mask]:
        """Which candidates are kept, and which of those the plain rule keeps too."""
        return self.judge_counted(*self._counted(votes, missing), past_budget)

    def judge_counted(
        self, cast: Votes, gone: Collection[int], past_budget: bool = False
    ) -> tuple[Mask, Mask]:
        """The same, from only the `unmuted` rows. Those that are `gone` have their whole votes.

        More than the budget may be gone only with `past_budget`. There is then no plain rule.
        """
        kept = self._cutoffs.keep(cast)
        if past_budget and len(gone) > self.budget:
            return kept, np.zeros_like(kept)
        check_missing(len(gone), self.budget)
        return kept, kept & self._cutoffs.keep(cast, gone) if gone else kept

    def margins(self, votes: Votes, missing: Collection[int] = ()) -> list[Margin]:
        """Each candidate's margin."""
        cast, _ = self._counted(votes, missing)
        return list(map(Margin, cast.sum(axis=0).tolist(), self._cutoffs.shortfalls(cast).tolist()))

    def keeps(self, votes: Votes) -> Mask:
        """Which of very many candidates are kept, with nobody missing."""
        found = np.empty(votes.shape[1], np.bool_)
        for first in range(0, len(found), _CANDIDATES_AT_ONCE):
            some = slice(first, first + _CANDIDATES_AT_ONCE)
            found[some] = self._cutoffs.keep(votes[self.unmuted, some])
        return found

    def _counted(self, votes: Votes, missing: Collection[int]) -> tuple[Votes, list[int]]:
        """The unmuted members' rows, with whole votes in those of the missing, and those rows."""
        if len(votes) != self._members:
            raise RuleError(f"expected replies of {self._members} members, not {len(votes)}")
        cast = votes.take(self.unmuted, axis=0)
        gone = [self._rows[seat] for seat in missing if seat in self._rows]
        cast[gone] = UNIT
        return cast, gone
