"""The rules that `compare` sets side by side, each built from the same recorded calibration."""

from collections.abc import Callable, Collection, Sequence
from copy import copy
from dataclasses import dataclass
from functools import cached_property
from typing import Protocol

import numpy as np

from concordance.lab import rivals
from concordance.lab.liars.band import Replies
from concordance.lab.liars.target import GroupTarget, Mask, Target
from concordance.lab.scored import Scored
from concordance.merge.rank import rank
from concordance.merge.rule import Rule
from concordance.merge.sharpening import sharpen


class Merging(Target, Protocol):
    def keep(self, replies: Replies) -> Mask: ...


class GroupRule(GroupTarget):
    """The exact rule, as a hub builds it."""

    def __init__(
        self,
        calibration: Scored,
        liars: Collection[int],
        budget: int,
        power: int = 1,
        muted: Collection[int] = (),
    ) -> None:
        answers = calibration.of_answer(sharpen(calibration.support, power))
        nth = rank(len(calibration))
        super().__init__(answers, liars, budget=budget, rank=nth, power=power, muted=muted)
        self._rule = Rule(answers, budget=budget, rank=nth, power=power, muted=muted, threads=1)

    def keep(self, replies: Replies) -> Mask:
        questions, _, candidates = replies.support.shape
        kept = np.zeros((questions, candidates), np.bool_)
        for question, raw in enumerate(replies.on_the_wire()):
            kept[question, [index for index, _ in self._rule.decide(raw, candidates)]] = True
        return kept


@dataclass(frozen=True)
class Recorded:
    """One calibration, as a hub would hold it."""

    calibration: Scored
    budget: int
    liars: Sequence[int]

    @cached_property
    def bare(self) -> GroupRule:
        return GroupRule(self.calibration, self.liars, self.budget)

    def rival(self, statistic: rivals.Statistic, dropped: Collection[int] = ()) -> rivals.Rival:
        return rivals.calibrated(self.calibration, self.budget, statistic, dropped=dropped)


def _unscaled(recorded: Recorded) -> Merging:
    """The same table and honest scores, but nothing holds a liar to one unit."""
    rule = copy(recorded.bare)
    rule.limits_totals = False
    return rule


def _certified(recorded: Recorded) -> Merging:
    calibration, budget = recorded.calibration, recorded.budget
    return rivals.calibrated(calibration, budget, rivals.lowest, live=rivals.highest)


def _filtered(recorded: Recorded) -> Merging:
    return recorded.rival(rivals.mean, rivals.outliers(recorded.calibration, recorded.budget))


RULES: dict[str, Callable[[Recorded], Merging]] = {
    "honest alone": lambda recorded: recorded.rival(rivals.mean, recorded.liars),
    "plain average": lambda recorded: recorded.rival(rivals.mean),
    "median": lambda recorded: recorded.rival(rivals.median),
    "trimmed mean": lambda recorded: recorded.rival(rivals.trimmed),
    "certified trim": _certified,
    "Rob-FCP filter": _filtered,
    "no scaling": _unscaled,
    "bare rule": lambda recorded: recorded.bare,
}
