"""A floor under every group's cutoff that takes no search, for the shorter list within a set.

No group gives a case's answer less than the weakest group does, so the r-th smallest of the weakest
totals is at most any group's cutoff. No group gives a live candidate more than the strongest does.
So this keeps all that the exact rule would keep at the same rank. See journal/shorter-list.md.
"""

import numpy as np

from concordance.merge.rule import Mask
from concordance.merge.votes import Votes


class Shortlist:
    """Every array of votes has a row for each node that counts."""

    def __init__(self, answers: Votes, budget: int, rank: int) -> None:
        """With a rank of 0 it keeps everything."""
        self._budget = budget
        weakest = np.sort(answers, axis=0)[: len(answers) - budget].sum(axis=0)
        self._floor = int(np.sort(weakest)[rank - 1]) if rank else 0

    def keeps(self, cast: Votes) -> Mask:
        """One bool for each candidate."""
        kept: Mask = np.sort(cast, axis=0)[self._budget :].sum(axis=0) >= self._floor
        return kept
