"""How liars answer calibration questions, which sets the price of every later lie."""

from dataclasses import dataclass, replace
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.lab.liars.flooding import purchases, with_change_spent
from concordance.lab.liars.simple import all_on, hide, mimic, plant
from concordance.lab.liars.spending import unsharpen
from concordance.lab.liars.target import GroupTarget
from concordance.lab.liars.turn import Strategy, Turn
from concordance.measure.support_table import UNKNOWN_ANSWER, Integers, Support, SupportTable
from concordance.merge.rank import fewest_questions, rank
from concordance.merge.scaling import UNIT
from concordance.merge.sharpening import sharpen

# The hub chooses the power after the replies are in, so liars can only guess it. It is mostly 1.
_LIKELY_POWER = 1
_HARD_SHARE = 0.05


def high(turn: Turn) -> Support:
    """All support on the right answer, which raises the cutoffs. True scores if it is unknown."""
    answers = turn.asked.answers
    return np.where((answers == UNKNOWN_ANSWER)[:, None, None], turn.own, all_on(turn, answers))


@dataclass(frozen=True)
class Sly:
    """Hides the answer only where that lowers a cutoff: on the hardest share of the questions."""

    share: float = _HARD_SHARE
    power: int = _LIKELY_POWER

    def __call__(self, turn: Turn) -> Support:
        """Hides the answer on the hardest questions, and sends true scores on the rest."""
        if not len(turn.known):
            return turn.own
        study = _study(turn.known, tuple(turn.liars), self.power)
        is_hard = study.ease(turn.asked) <= study.ease_at(self.share)
        return np.where(is_hard[:, None, None], hide(turn), turn.own)


@dataclass(frozen=True)
class Cliff:
    """Sets a cutoff as low as zero calibration does, while looking like the most useful nodes.

    Only the number of totals at or under a cutoff matters. So the liars top the hardest questions
    up to the level that they want, and back the answer to every other question.
    """

    margin: float = 0.001  # on top of the rank's share of the questions
    elsewhere: float = 1.0  # the share of a unit that the other answers get
    power: int = _LIKELY_POWER

    def __call__(self, turn: Turn) -> Support:
        """Backs the answer strongly, but on hard questions only as far as the gap."""
        if not _knows_enough(turn.known):
            return turn.own
        gap = self.gap(turn.known, tuple(turn.liars), turn.asked)
        given = np.where(gap >= 0, np.minimum(gap, UNIT), self.elsewhere * UNIT)
        return unsharpen(_backing(turn, given, mimic), self.power)

    def gap(
        self, known: SupportTable, liars: tuple[int, ...], asked: SupportTable
    ) -> NDArray[np.float64]:
        """What each liar must give an answer to bring it up to the level. Negative if it's over."""
        study, counted = _study(known, liars, self.power), len(known)
        level = study.ease_at(rank(counted) / counted + self.margin)
        return (level - study.ease(asked)) / len(liars)


@dataclass(frozen=True)
class Veil:
    """A cliff that backs only the answers near its edge, and floods with what that saves.

    The flood then becomes the usual size, which the `sets_large` alert compares live sets with.
    """

    spend: float = 1.0  # the share of each liar's unit that may go to the flood
    decoys: float = 0.0  # as in a Flood
    cliff: Cliff = Cliff()

    def __call__(self, turn: Turn) -> Support:
        """Plays the cliff on hard questions, and floods on the rest."""
        if not _knows_enough(turn.known):
            return turn.own
        liars = tuple(turn.liars)
        gap = self.cliff.gap(turn.known, liars, turn.asked)
        target = _expected(turn.known, liars, self.cliff.power, self.cliff)
        paid = purchases(turn, target, (-gap).clip(0, self.spend * UNIT)[:, None], other_names=2)
        flood = unsharpen(with_change_spent(turn, paid, self.decoys), self.cliff.power)
        return np.where((gap >= 0)[:, None, None], self.cliff(turn), flood)


def hide_in_stratum(turn: Turn) -> Support:
    """Lowers a stratum's own cutoffs, and leaves nearly all the other questions as they were."""
    is_in = (turn.asked.is_answer & turn.asked.in_stratum).any(axis=1).reshape(-1, 1, 1)
    return np.where(is_in, hide(turn), turn.own)


def blend(turn: Turn) -> Support:
    """Raises the cutoffs, while each liar's histogram stays that of the average honest node."""
    if not len(turn.known) or len(turn.liars) == turn.known.support.shape[1]:
        return turn.own
    study = _study(turn.known, tuple(turn.liars), _LIKELY_POWER)
    places = np.searchsorted(study.eases, study.ease(turn.asked), side="right")
    given = study.usual_support[::-1][np.maximum(places - 1, 0)]
    return _backing(turn, given, plant).astype(np.uint16)


@dataclass(frozen=True)
class Rehearsed:
    """Lies as it will later, against the epoch that it expects. So nothing seems to change."""

    strategy: Strategy
    power: int = _LIKELY_POWER

    def __call__(self, turn: Turn) -> Support:
        """Plays a live strategy against the cutoffs that the liars expect."""
        known, liars = turn.known, tuple(turn.liars)
        target = _expected(known, liars, self.power) if _knows_enough(known) else None
        return self.strategy(replace(turn, target=target))


def _backing(turn: Turn, given: NDArray[np.number], decoy: Strategy) -> NDArray[np.float64]:
    """Each liar gives the answer this much, and the rest to the candidate that `decoy` picks."""
    amounts = given.astype(np.float64)[:, None, None]
    return np.where(turn.asked.is_answer[:, None], amounts, (decoy(turn) > 0) * (UNIT - amounts))


class _Study(NamedTuple):
    weakest: Integers  # the honest nodes in the group with the lowest cutoff, roughly
    eases: Integers  # of the known questions, rising
    usual_support: Support  # an average honest node's for as many answers, rising
    power: int

    def ease(self, table: SupportTable) -> Integers:
        return _totals(table, self.weakest, self.power)

    def ease_at(self, share: float) -> int:
        return int(self.eases[int(share * len(self.eases))])


@lru_cache(maxsize=2)
def _study(known: SupportTable, liars: tuple[int, ...], power: int) -> _Study:
    support = known.of_answer(sharpen(known.support, power))
    weakest = honest = np.delete(np.arange(len(support)), liars)
    for _ in range(3):  # the group and its hard questions depend on each other
        hard = np.argsort(support[weakest].sum(axis=0), kind="stable")
        worth = support[honest][:, hard[: 1 + int(_HARD_SHARE * len(known))]].sum(axis=1)
        weakest = honest[np.argsort(worth, kind="stable")[: len(honest) - len(support) // 5]]
    usual = np.sort(known.answer_support[honest], axis=None)[:: max(len(honest), 1)]
    return _Study(weakest, np.sort(_totals(known, weakest, power)), usual, power)


def _totals(table: SupportTable, nodes: Integers, power: int) -> Integers:
    support = table.of_answer(sharpen(table.support[:, nodes], power))
    totals: Integers = support.sum(axis=0, dtype=np.int64)
    return totals


def _knows_enough(known: SupportTable) -> bool:
    return len(known) >= fewest_questions()


@lru_cache(maxsize=2)
def _expected(
    known: SupportTable, liars: tuple[int, ...], power: int, cliff: Cliff | None = None
) -> GroupTarget:
    """The epoch that will follow if the liars calibrate with this cliff, or else with zeros."""
    support = known.of_answer(sharpen(known.support, power))
    support[list(liars)] = 0
    if cliff:
        gap = cliff.gap(known, liars, known)
        support[list(liars)] = np.where(gap >= 0, gap, UNIT + gap).clip(0, UNIT)
    nth = rank(len(known))
    return GroupTarget(support, liars, budget=len(support) // 5, rank=nth, power=power)
