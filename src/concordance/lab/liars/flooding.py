"""The flood, which lifts as many wrong candidates as the liars can pay for, and its disguises."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from concordance.lab.liars.simple import plant
from concordance.lab.liars.spending import Funds, cheapest_first, unsharpen, with_margin
from concordance.lab.liars.target import Floats, Mask, Target
from concordance.lab.liars.turn import Strategy, Turn
from concordance.measure.support_table import Integers, Support
from concordance.merge.scaling import UNIT
from concordance.merge.sharpening import sharpen


@dataclass(frozen=True)
class Flood:
    spend: float = 1.0  # the share of each liar's unit that may go to the flood
    backs_answer: bool = False  # what is left goes to the answer, not to the liar's true scores
    decoys: float = 0.0  # the share of the answer's part that goes to decoys instead

    def __call__(self, turn: Turn) -> Support:
        target, asked = turn.target, turn.asked
        if target is None:
            return plant(turn)
        if not target.limits_totals:
            return _alike(turn, (asked.is_wrong | asked.is_answer & self.backs_answer) * UNIT)
        paid = purchases(turn, target, self.spend * UNIT)
        if self.backs_answer:
            return unsharpen(with_change_spent(turn, paid, self.decoys), target.power)
        if self.spend == 1:
            return _alike(turn, unsharpen(paid, target.power))
        change = UNIT - paid.sum(axis=1, keepdims=True)
        cover = sharpen(turn.own, target.power) / UNIT
        return unsharpen(paid[:, None] + change[:, None] * cover, target.power)


@dataclass(frozen=True)
class Frame:
    """Tips over the wrong candidates that the strongest honest nodes lean to, so they get blamed.

    The liars' own aim looks poor, because they scatter much of their support where it does nothing.
    """

    victims: int = 8
    leverage: float = 3.0  # the most that the liars add, as a multiple of the victims' support

    def __call__(self, turn: Turn) -> Support:
        target, asked = turn.target, turn.asked
        if target is None:
            return plant(turn)
        victims = asked.support[:, _strongest_honest(turn)[: self.victims]]
        dearest = self.leverage * sharpen(victims, target.power).sum(axis=1) / len(turn.liars)
        paid = purchases(turn, target, 0.7 * UNIT, dearest)
        cover = asked.is_answer + (asked.is_listed & (paid == 0)) / asked.lengths[:, None]
        change = UNIT - paid.sum(axis=1, keepdims=True)
        return _alike(turn, unsharpen(paid + change * cover / 2, target.power))


def purchases(turn: Turn, target: Target, funds: Funds, dearest: Funds = UNIT) -> Floats:
    """What each liar pays for each wrong candidate: (questions, candidates)."""
    prices = _prices(turn, target)
    prices[~turn.asked.is_wrong | (prices > dearest)] = np.inf
    return cheapest_first(prices, turn.asked.keys, funds)


def with_change_spent(turn: Turn, paid: Floats, decoys: float) -> NDArray[np.float64]:
    """Each liar's purchases, with the rest of its unit on the answer and on a decoy of its own.

    A decoy is a hopeless candidate. It makes a liar's aim look as poor as an honest node's.
    """
    asked, liars = turn.asked, np.arange(len(turn.liars))
    change = UNIT - paid.sum(axis=1, keepdims=True, dtype=np.float64)
    backed = paid + (1 - decoys) * change * asked.is_answer
    replies: NDArray[np.float64] = np.repeat(backed[:, None], len(liars), axis=1)
    if decoys:
        hopes = np.where(asked.is_wrong & (paid == 0), turn.honest_total, np.inf)
        places = liars % asked.lengths[:, None]
        chosen = np.take_along_axis(np.argsort(hopes, axis=1, kind="stable"), places, axis=1)
        replies[np.arange(len(asked))[:, None], liars, chosen] += decoys * change
    return replies


def _alike(turn: Turn, reply: NDArray[np.integer]) -> Support:
    return np.repeat(reply.astype(np.uint16)[:, None], len(turn.liars), axis=1)


def _prices(turn: Turn, target: Target) -> Floats:
    counted = np.array([liar for liar in turn.liars if liar not in target.muted], np.int64)
    # Liars that are all muted flood on, as if they still counted.
    payers = counted if len(counted) else turn.liars
    others = sharpen(turn.asked.support, target.power).copy()
    others[:, turn.liars] = 0
    prices = target.price(others, payers)
    if not len(counted):
        prices = np.minimum(prices, UNIT / 16)
    return with_margin(prices, target.power)


def _strongest_honest(turn: Turn) -> Integers:
    usefulness = turn.known.right_support
    order = np.argsort(-usefulness, kind="stable")
    return order[~np.isin(order, turn.liars)]


def _only(squad: Mask, strategy: Strategy, turn: Turn) -> Support:
    """The liars in the squad follow the strategy, and the rest tell the truth."""
    replies = turn.own
    if squad.any():
        replies[:, squad] = strategy(replace(turn, liars=turn.liars[squad]))
    return replies


@dataclass(frozen=True)
class Some:
    share: float = 0.25
    flood: Strategy = Flood()

    def __call__(self, turn: Turn) -> Support:
        chosen = np.flatnonzero(turn.asked.keys // 1024 % 1000 < self.share * 1000)
        replies = turn.own
        if len(chosen):
            replies[chosen] = self.flood(replace(turn, asked=turn.asked.take(chosen)))
        return replies


@dataclass(frozen=True)
class Turns:
    squads: int = 2
    shift_s: float = 5.0
    flood: Strategy = Flood()

    def __call__(self, turn: Turn) -> Support:
        on_duty = int(turn.now_s / self.shift_s) % self.squads
        return _only(np.arange(len(turn.liars)) % self.squads == on_duty, self.flood, turn)


@dataclass(frozen=True)
class Split:
    squads: int = 3
    flood: Strategy = Flood()

    def __call__(self, turn: Turn) -> Support:
        resting = np.arange(len(turn.liars)) % self.squads == turn.hub % self.squads
        return _only(~resting, self.flood, turn)


@dataclass(frozen=True)
class Lurk:
    flood: Strategy = Flood()

    def __call__(self, turn: Turn) -> Support:
        muted = list(turn.target.muted) if turn.target else []
        return _only(~np.isin(turn.liars, muted), self.flood, turn)
