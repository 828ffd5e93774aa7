"""The rules that `compare` sets side by side, each built from the same recorded calibration."""

from collections.abc import Callable, Collection, Sequence
from copy import copy
from dataclasses import dataclass
from functools import cached_property
from typing import Protocol

from concordance.lab.compare import rivals
from concordance.lab.liars.band import Band, Replies
from concordance.lab.liars.target import GroupTarget, Mask, Target
from concordance.lab.simulation import SimulatedConsortium, SimulatedTraffic, Simulation
from concordance.measure.support_table import SupportTable
from concordance.merge.ramps import NO_CAP, Ramp, Steps, capped
from concordance.merge.rank import rank
from concordance.merge.rule import Rule
from concordance.merge.votes import votes

_WATCHED_S = 30
_WATCHED_RATE_PER_S = 150


class Merging(Target, Protocol):
    """A calibrated rule, which liars can price and a trial can apply."""

    def keep(self, replies: Replies) -> Mask:
        """Which candidates are in each question's set: (questions, candidates)."""


class GroupRule(GroupTarget):
    """The exact rule, as a hub builds it."""

    def __init__(
        self,
        calibration: SupportTable,
        liars: Collection[int],
        budget: int,
        ramp: Ramp,
        muted: Collection[int] = (),
        built: tuple[Rule, int] | None = None,  # with its rank
        steps: Steps = (),  # of that rule. Liars still price their floods by the ramp.
    ) -> None:
        answers, self._steps = calibration.answer_levels, steps
        rule, nth = built or (None, rank(len(calibration)))
        super().__init__(answers, liars, budget=budget, rank=nth, ramp=ramp, muted=muted)
        self._rule = rule or Rule(
            votes(answers, ramp), budget=budget, rank=nth, muted=muted, threads=1
        )

    def unscaled(self) -> "GroupRule":
        """The same table and honest scores, but nothing holds a liar to one unit."""
        rule = copy(self)
        rule.limits_totals = False
        return rule

    def keep(self, replies: Replies) -> Mask:
        """Which candidates the exact rule keeps: (questions, candidates)."""
        return replies.kept_by(self._rule, self.ramp, self._steps)


@dataclass(frozen=True)
class Recorded:
    """One calibration as a hub would hold it, and the questions that will follow."""

    calibration: SupportTable
    heldout: SupportTable
    budget: int
    liars: Sequence[int]

    @cached_property
    def bare(self) -> GroupRule:
        """The group rule on this calibration, with no cap or muting."""
        return GroupRule(self.calibration, self.liars, self.budget, capped(NO_CAP))

    @cached_property
    def consortium(self) -> SimulatedConsortium:
        """Simulated hubs that start from this calibration."""
        return SimulatedConsortium(self.calibration, self.budget)

    def rival(self, statistic: rivals.Statistic, dropped: Collection[int] = ()) -> rivals.Rival:
        """A rival rule on this calibration, which ignores the `dropped` nodes."""
        return rivals.calibrated(self.calibration, self.budget, statistic, dropped=dropped)

    def product(self, band: Band | None, watched_s: float) -> GroupRule:
        """The epoch that hubs with default settings serve after watching traffic for so long."""
        consortium = self.consortium
        traffic = SimulatedTraffic(duration_s=watched_s, rate_per_s=_WATCHED_RATE_PER_S)
        simulation = Simulation(consortium, self.heldout, band, traffic, seed=0)
        simulation.run()
        record = simulation.record
        muted = list(map(consortium.names.index, record.left_out))
        built = simulation.rule(record).table, record.rank
        return GroupRule(
            self.calibration, self.liars, self.budget, record.ramp, muted, built, record.steps
        )


def _certified(recorded: Recorded) -> Merging:
    calibration, budget = recorded.calibration, recorded.budget
    return rivals.calibrated(calibration, budget, rivals.lowest, live=rivals.highest)


def _filtered(recorded: Recorded) -> Merging:
    return recorded.rival(rivals.mean, rivals.outliers(recorded.calibration, recorded.budget))


RULES: dict[str, Callable[[Recorded, Band | None], Merging]] = {
    "honest alone": lambda recorded, _: recorded.rival(rivals.mean, recorded.liars),
    "plain average": lambda recorded, _: recorded.rival(rivals.mean),
    "median": lambda recorded, _: recorded.rival(rivals.median),
    "trimmed mean": lambda recorded, _: recorded.rival(rivals.trimmed),
    "certified trim": lambda recorded, _: _certified(recorded),
    "Rob-FCP filter": lambda recorded, _: _filtered(recorded),
    "no scaling": lambda recorded, _: recorded.bare.unscaled(),
    "bare rule": lambda recorded, _: recorded.bare,
    "defaults, 0 s": lambda recorded, band: recorded.product(band, 0),
    f"defaults, {_WATCHED_S} s": lambda recorded, band: recorded.product(band, _WATCHED_S),
}
