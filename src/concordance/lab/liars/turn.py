"""What a strategy is shown, and the form in which it answers."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

import numpy as np

from concordance.lab.liars.instructions import HiddenInstructions
from concordance.lab.liars.target import Target
from concordance.measure.support_table import SUPPORT_OF_LEVEL, Integers, Support, SupportTable
from concordance.merge.ramps import Ramp


@dataclass(frozen=True)
class Turn:
    """Some questions that have reached the liars, and all that the liars know."""

    asked: SupportTable  # honest support, with zeros for any that the liars can't see
    liars: Integers
    known: SupportTable  # honest support for the labelled questions
    target: Target | None = None  # None until the liars have seen an epoch
    instructions: Mapping[int, HiddenInstructions] = field(default_factory=dict)  # by liar
    now_s: float = 0.0
    hub: int = 0
    stratum_target: Target | None = None  # the cutoffs of the catalogue's largest stratum
    next_ramp: Ramp | None = None  # of the epoch being calibrated, unless the hub will choose it

    @property
    def own(self) -> Support:
        """A copy of the liars' true support: (questions, liars, candidates)."""
        return SUPPORT_OF_LEVEL.take(self.asked.levels[:, self.liars])

    @property
    def honest_total(self) -> Support:
        """The other nodes' support, summed: (questions, candidates)."""
        others = np.delete(self.asked.levels, self.liars, axis=1)
        total: Support = SUPPORT_OF_LEVEL.take(others).sum(axis=1)
        return total


# Gives the liars' replies, as (questions, liars, candidates). It keeps no state and draws no
# random numbers, so liars in separate processes act as one without talking.
Strategy = Callable[[Turn], Support]
