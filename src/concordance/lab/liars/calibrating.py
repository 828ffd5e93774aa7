"""How liars answer calibration questions, which sets the price of every later lie."""

from dataclasses import dataclass, replace
from functools import cached_property, lru_cache

import numpy as np
from numpy.typing import NDArray

from concordance.lab.first_epoch import first_epoch
from concordance.lab.liars.flooding import purchases, with_change_spent
from concordance.lab.liars.pricing import cost, most_within
from concordance.lab.liars.simple import all_on, hide, mimic, plant, truthful
from concordance.lab.liars.spending import whole_unit
from concordance.lab.liars.target import GroupTarget
from concordance.lab.liars.turn import Strategy, Turn
from concordance.measure.support_table import (
    SUPPORT_OF_LEVEL,
    UNKNOWN_ANSWER,
    Integers,
    Support,
    SupportTable,
    levels_of,
)
from concordance.merge.limits import default_budget
from concordance.merge.ramps import NO_CAP, Ramp, capped
from concordance.merge.rank import fewest_questions, rank
from concordance.merge.scaling import UNIT
from concordance.merge.votes import votes

_HARD_SHARE = 0.05


def high(turn: Turn) -> Support:
    """All support on the right answer, which raises the cutoffs. True scores if it is unknown."""
    answers = turn.asked.answers
    return np.where((answers == UNKNOWN_ANSWER)[:, None, None], turn.own, all_on(turn, answers))


@dataclass(frozen=True)
class Sly:
    """Hides the answer only where that lowers a cutoff: on the hardest share of the questions."""

    share: float = _HARD_SHARE

    def __call__(self, turn: Turn) -> Support:
        """Hides the answer on the hardest questions, and sends true scores on the rest."""
        if not len(turn.known):
            return turn.own
        study = _study_for(turn)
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

    def __call__(self, turn: Turn) -> Support:
        """Backs the answer strongly, but on hard questions only as far as the gap."""
        if not _knows_enough(turn.known):
            return turn.own
        gap = self.gap(study := _study_for(turn), turn.asked)
        given = np.where(gap >= 0, most_within(gap, study.ramp), self.elsewhere * UNIT)
        return whole_unit(_backing(turn, given, mimic))

    def gap(self, study: "_Study", asked: SupportTable) -> NDArray[np.float64]:
        """The vote from each liar that brings an answer up to the level. Negative if it's over."""
        counted = len(study.known)
        level = study.ease_at(rank(counted) / counted + self.margin)
        return (level - study.ease(asked)) / len(study.liars)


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
        study = _study_for(turn)
        gap = self.cliff.gap(study, turn.asked)
        funds = (UNIT - cost(UNIT + gap, study.ramp)).clip(0, self.spend * UNIT)
        paid = purchases(turn, _expected(study, self.cliff), funds[:, None], other_names=2)
        flood = whole_unit(with_change_spent(turn, paid, self.decoys))
        return np.where((gap >= 0)[:, None, None], self.cliff(turn), flood)


@dataclass(frozen=True)
class Steer:
    """Makes a ramp look costly, so that the hub chooses a shorter one, under which floods pay.

    It lifts the cheapest wrong candidates as that ramp would count them, and gives the others
    nothing. So the liars vote for near misses no more than honest nodes do, on the whole.
    """

    shorter: int = 8  # the ramp that it aims at, by so many levels than the likely one
    dearest: float = 0.6  # the most that a liar pays for a candidate, as a share of a vote
    answering: Strategy = truthful  # how it supports the right answer

    def __call__(self, turn: Turn) -> Support:
        """A small flood, with as much support for the answer as still fits."""
        if not _knows_enough(turn.known):
            return turn.own
        study = _study_for(turn)
        ramp = study.ramp[min(self.shorter, study.ramp.count(UNIT) - 1) :]
        study = _study(study.known, study.liars, ramp)
        target = _expected(study, self.answering)
        paid = purchases(turn, target, UNIT / 2, cost(self.dearest * UNIT, ramp), other_names=1)
        room = UNIT - paid.sum(axis=2, keepdims=True)
        own = self.answering(replace(turn, next_ramp=study.ramp))
        backed = np.minimum(own, room) * turn.asked.is_answer[:, None]
        support: Support = paid + backed
        return support


@dataclass(frozen=True)
class Ledge:
    """Floods just past the likely ramp's reach, so that only the longer ramps look costly.

    Those are the ones that a hub needs, once `answering` has lowered the cutoffs.
    """

    answering: Strategy = hide
    names: int = 200

    def __call__(self, turn: Turn) -> Support:
        """The same small chance for each of the likeliest wrong candidates."""
        if not _knows_enough(turn.known):
            return turn.own
        asked, each = turn.asked, SUPPORT_OF_LEVEL[len(_study_for(turn).ramp)]
        places = np.where(asked.is_wrong, -turn.honest_total + asked.order / UNIT**2, np.inf)
        flooded = asked.is_wrong & (places.argsort().argsort() < min(self.names, UNIT // 2 // each))
        backed = np.minimum(self.answering(turn), UNIT / 2) * asked.is_answer[:, None]
        return np.where(flooded[:, None], each, backed)


@dataclass(frozen=True)
class Rota:
    """Liars take turns to hide the answer, so that each looks only like a weak hospital."""

    share: float  # of the liars, on each question

    def __call__(self, turn: Turn) -> Support:
        """Some hide the answer, and the others send true scores."""
        hides = _turns(turn) < self.share * len(turn.liars)
        return np.where(hides[:, :, None], hide(turn), turn.own)


@dataclass(frozen=True)
class Scapegoat:
    """Hides the answer only where the weakest honest nodes miss it, and backs it elsewhere.

    The cutoffs fall, and those nodes seem to be why. A hub that discounts them does worse still.
    """

    scapegoats: float = 0.2  # their share of the nodes
    tops_up: bool = False  # as a cliff does, but in whole votes, which every ramp counts alike

    def __call__(self, turn: Turn) -> Support:
        """Each liar gives the answer nothing or everything."""
        if not _knows_enough(turn.known):
            return turn.own
        study, known = _study_for(turn), turn.known
        weak = study.weakest[: max(round(self.scapegoats * known.nodes), 1)]
        usual, now = (
            votes(each.answer_levels[weak], study.ramp).sum(axis=0, dtype=np.int64)
            for each in (known, turn.asked)
        )
        gap = np.sort(usual)[int(0.9 * _HARD_SHARE * len(usual))] - now[:, None]
        hides = (gap >= 0) & (_turns(turn) >= self.tops_up * gap // UNIT)
        return np.where(hides[:, :, None], hide(turn), high(turn))


def _turns(turn: Turn) -> Integers:
    """Each liar's place in a queue, which differs from question to question."""
    count = len(turn.liars)
    places: Integers = (turn.asked.keys[:, None] % count + np.arange(count)) % count
    return places


def hide_in_stratum(turn: Turn) -> Support:
    """Lowers a stratum's own cutoffs, and leaves nearly all the other questions as they were."""
    is_in = (turn.asked.is_answer & turn.asked.in_stratum).any(axis=1).reshape(-1, 1, 1)
    return np.where(is_in, hide(turn), turn.own)


def blend(turn: Turn) -> Support:
    """Raises the cutoffs, while each liar's histogram stays that of the average honest node."""
    if not len(turn.known) or len(turn.liars) == turn.known.nodes:
        return turn.own
    study = _study(turn.known, tuple(turn.liars), capped(NO_CAP))  # as a rule of histograms has
    places = np.searchsorted(study.eases, study.ease(turn.asked), side="right")
    given = study.usual_support[::-1][np.maximum(places - 1, 0)]
    return _backing(turn, given, plant)


@dataclass(frozen=True)
class Rehearsed:
    """Lies as it will later, against the epoch that it expects. So nothing seems to change."""

    strategy: Strategy

    def __call__(self, turn: Turn) -> Support:
        """Plays a live strategy against the cutoffs that the liars expect."""
        target = _expected(_study_for(turn), hide) if _knows_enough(turn.known) else None
        return self.strategy(replace(turn, target=target))


def _backing(turn: Turn, given: NDArray[np.number], decoy: Strategy) -> NDArray[np.float64]:
    """Each liar gives the answer this much, and the rest to the candidate that `decoy` picks."""
    amounts = given.astype(np.float64)[:, None, None]
    return np.where(turn.asked.is_answer[:, None], amounts, (decoy(turn) > 0) * (UNIT - amounts))


@dataclass(frozen=True)
class _Study:
    """What liars work out from the labelled questions, for the ramp that they expect."""

    known: SupportTable
    liars: tuple[int, ...]
    ramp: Ramp

    @cached_property
    def _honest(self) -> Integers:
        return np.delete(np.arange(self.known.nodes), self.liars)

    @cached_property
    def weakest(self) -> Integers:
        """The honest nodes in the group with the lowest cutoff, roughly."""
        support = votes(self.known.answer_levels, self.ramp)
        weakest = honest = self._honest
        for _ in range(3):  # the group and its hard questions depend on each other
            hard = np.argsort(support[weakest].sum(axis=0), kind="stable")
            worth = support[honest][:, hard[: 1 + int(_HARD_SHARE * len(hard))]].sum(axis=1)
            weakest = honest[np.argsort(worth, kind="stable")[: len(honest) - len(support) // 5]]
        return weakest

    @cached_property
    def eases(self) -> Integers:
        """Of the known questions, rising."""
        return np.sort(self.ease(self.known))

    @cached_property
    def usual_support(self) -> Support:
        """An average honest node's for as many answers, rising."""
        return np.sort(self.known.answer_support[self._honest], axis=None)[:: len(self._honest)]

    def ease(self, table: SupportTable) -> Integers:
        """The weakest group's votes for each answer."""
        support = votes(table.answer_levels[self.weakest], self.ramp)
        totals: Integers = support.sum(axis=0, dtype=np.int64)
        return totals

    def ease_at(self, share: float) -> int:
        return int(self.eases[int(share * len(self.eases))])


def _study_for(turn: Turn) -> _Study:
    return _study(turn.known, tuple(turn.liars), turn.next_ramp or _likely_ramp(turn.known))


_study = lru_cache(maxsize=4)(_Study)


@lru_cache(maxsize=2)
def _likely_ramp(known: SupportTable) -> Ramp:
    """A hub chooses the ramp once the replies are in. This is its choice if nobody lies."""
    if not _knows_enough(known):
        return capped(NO_CAP)
    return first_epoch(known.as_calibration(), default_budget(known.nodes)).ramp


def _knows_enough(known: SupportTable) -> bool:
    return len(known) >= fewest_questions()


@lru_cache(maxsize=2)
def _expected(study: _Study, way: Strategy) -> GroupTarget:
    """The epoch that will follow if the liars support the right answers in this way."""
    known, liars = study.known, np.array(study.liars)
    backing = [
        way(Turn(each, liars, known, next_ramp=study.ramp))[np.arange(len(each)), :, each.answers]
        for each in known.pieces()
    ]
    answers = known.answer_levels.copy()
    answers[liars] = levels_of(np.concatenate(backing).T)
    budget, nth = default_budget(known.nodes), rank(len(known))
    return GroupTarget(answers, study.liars, budget=budget, rank=nth, ramp=study.ramp)
