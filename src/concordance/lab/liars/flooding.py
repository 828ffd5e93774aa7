"""The flood, which lifts as many wrong candidates as the liars can pay for, and its disguises."""

from dataclasses import dataclass, replace

import numpy as np

from concordance.lab.liars.simple import plant
from concordance.lab.liars.spending import Funds, cheapest_first, unsharpen, with_margin
from concordance.lab.liars.target import Floats, Mask, Target
from concordance.lab.liars.turn import Strategy, Turn
from concordance.lab.scored import Integers, Support
from concordance.merge.scaling import UNIT
from concordance.merge.sharpening import sharpen


@dataclass(frozen=True)
class Flood:
    spend: float = 1.0  # the share of each liar's unit that may go to the flood
    backs_answer: bool = False  # what is left goes to the answer, not to the liar's true scores
    frames: int = 0  # lift only candidates that this many chosen honest nodes support

    def __call__(self, turn: Turn) -> Support:
        target = turn.target
        if target is None:
            return plant(turn)
        if not target.limits_totals:
            everything = self._is_wanted(turn) | (turn.asked.is_answer & self.backs_answer)
            return np.repeat(everything[:, None], len(turn.liars), 1) * np.uint16(UNIT)
        paid = purchases(turn, target, self.spend * UNIT, self._is_wanted(turn))[:, None, :]
        change = UNIT - paid.sum(axis=2, keepdims=True)
        if self.backs_answer:
            cover = turn.asked.is_answer[:, None, :].astype(float)
        elif self.spend < 1 or self.frames:
            cover = sharpen(turn.own, target.power) / UNIT
        else:
            cover = np.zeros((1, 1, 1))
        replies = unsharpen(paid + change * cover, target.power)
        return np.broadcast_to(replies, (len(paid), len(turn.liars), paid.shape[2])).copy()

    def _is_wanted(self, turn: Turn) -> Mask:
        wrong = turn.asked.is_wrong
        if not self.frames:
            return wrong
        victims = turn.asked.support[:, _strongest_honest(turn)[: self.frames]]
        return np.where(2 * victims.sum(axis=1, dtype=int) > turn.honest_total, wrong, False)


def purchases(turn: Turn, target: Target, funds: Funds, wanted: Mask | None = None) -> Floats:
    """What each liar pays for each candidate. By default it wants any wrong one."""
    wanted = turn.asked.is_wrong if wanted is None else wanted
    return cheapest_first(np.where(wanted, _prices(turn, target), np.inf), turn.asked.keys, funds)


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
