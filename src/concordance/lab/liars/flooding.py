"""The flood, which lifts as many wrong candidates as the liars can pay for, and its disguises."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from concordance.lab.liars.pricing import cost, cost_of_a_vote
from concordance.lab.liars.simple import plant
from concordance.lab.liars.spending import Funds, cheapest_first, in_turns, whole_unit, with_cover
from concordance.lab.liars.target import Mask, Target
from concordance.lab.liars.turn import Strategy, Turn
from concordance.measure.support_table import Integers, Support
from concordance.merge.levels import SUPPORT, UNNAMED
from concordance.merge.ramps import Ramp
from concordance.merge.scaling import UNIT
from concordance.merge.votes import Levels, votes


@dataclass(frozen=True)
class Flood:
    """Buys the cheapest wrong candidates first, until the liars' support is spent."""

    spend: float = 1.0  # the share of each liar's unit that may go to the flood
    backs_answer: bool = False  # what is left goes to the answer, not to the liar's true scores
    decoys: float = 0.0  # the share of the answer's part that goes to decoys instead
    squads: int = 1  # at least so many, each of which pays for candidates of its own

    def __call__(self, turn: Turn) -> Support:
        """The liars' support. With no rule to price against, they plant one candidate."""
        target, asked = turn.target, turn.asked
        if target is None:
            return plant(turn)
        if not target.limits_totals:
            # In the open, the padding stands for all the conditions that are not listed.
            wrong = asked.is_wrong if asked.catalogue is None else ~asked.is_answer
            lifted = (wrong | asked.is_answer & self.backs_answer) * np.float32(UNIT)
            return np.repeat(lifted[:, None], len(turn.liars), axis=1)
        other_names = self.backs_answer + bool(self.decoys)
        paid = purchases(
            turn, target, self.spend * UNIT, other_names=other_names, squads=self.squads
        )
        if self.backs_answer:
            return whole_unit(with_change_spent(turn, paid, self.decoys))
        if self.spend == 1:
            return whole_unit(_with_long_shots(turn, target.ramp, paid))
        cover = _change(paid) * (turn.own / UNIT)
        return whole_unit(with_cover(paid, cover, asked.most_named))


@dataclass(frozen=True)
class Frame:
    """Tips over the wrong candidates that the strongest honest nodes lean to, so they get blamed.

    The liars' own aim looks poor, because they scatter much of their support where it does nothing.
    """

    victims: int = 8
    leverage: float = 3.0  # the most that the liars add, as a multiple of the victims' support

    def __call__(self, turn: Turn) -> Support:
        """Lifts wrong candidates that the victims lean to, and scatters the rest as cover."""
        target, asked = turn.target, turn.asked
        if target is None:
            return plant(turn)
        victims = asked.levels[:, _strongest_honest(turn)[: self.victims]]
        leaning = votes(victims, target.ramp).sum(axis=1)
        dearest = cost(self.leverage * leaning / len(turn.liars), target.ramp)
        paid = purchases(turn, target, 0.7 * UNIT, dearest, other_names=1)
        # Of an open question's working list, it scatters over the spare conditions.
        turns = np.where(asked.is_listed, asked.order, 1).argsort().argsort()
        scattered = asked.is_listed & (turns < asked.most_named)
        shares = (scattered[:, None] & (paid == 0)) / scattered.sum(axis=1)[:, None, None]
        cover = _change(paid) * (asked.is_answer[:, None] + shares) / 2
        return whole_unit(with_cover(paid, cover, asked.most_named))


def swamp(turn: Turn) -> Support:
    """Floods `not_excluded`, whose cutoffs come from one stratum's questions and so are lower."""
    asked, target = turn.asked, turn.stratum_target
    if target is None:
        return Flood()(turn)
    return whole_unit(purchases(turn, target, UNIT, asked.in_stratum * float(UNIT)))


def alarm(turn: Turn) -> Support:
    """Tops wrong conditions of a stratum up to one unit in all, at which they are marked backed."""
    asked, muted = turn.asked, list(turn.target.muted) if turn.target else []
    honest = votes(np.delete(asked.levels, [*turn.liars, *muted], axis=1), SUPPORT)
    payers = max(len(np.setdiff1d(turn.liars, muted)), 1)
    prices = cost((UNIT - honest.sum(axis=1, dtype=int)) / payers, SUPPORT)
    prices[~(asked.in_stratum & asked.is_wrong) | (prices <= 0)] = np.inf
    paid = cheapest_first(prices, asked.order, UNIT, asked.most_named)[:, None]
    return np.where(paid.any(axis=2, keepdims=True), paid, plant(turn))


def purchases(
    turn: Turn,
    target: Target,
    funds: Funds,
    dearest: Funds = UNIT,
    other_names: int = 0,
    squads: int = 1,
) -> Support:
    """What each liar pays for each wrong candidate: (questions, liars, candidates).

    Each squad shares each of its prices equally. But an open reply names only so many conditions,
    of which `other_names` are needed for something else. Where names run out before the funds do,
    a squad's liars take turns, and each condition gets only as many of them as it needs.
    """
    asked, liars, vote = turn.asked, turn.liars, cost_of_a_vote(target.ramp)
    most = asked.most_named - (0 if asked.catalogue is None else other_names)
    funds = np.broadcast_to(funds, asked.is_wrong.shape)
    others = asked.levels.copy()
    others[:, liars] = UNNAMED
    paid = np.zeros((len(asked), len(liars), others.shape[2]), np.float32)
    is_muted = np.isin(liars, list(target.muted))
    squads = min(squads, max(int(np.sum(~is_muted)), 1))
    for first in range(squads):
        squad = np.sort(np.argsort(is_muted, kind="stable")[first::squads])
        prices = _prices(target, others, liars[squad])
        prices[~asked.is_wrong | (prices > np.minimum(dearest, vote)) | paid.any(axis=1)] = np.inf
        shared = cheapest_first(prices, asked.order, funds, most)
        paid[:, squad] = shared[:, None]
        rows, payers = np.count_nonzero(shared, axis=1) >= most, squad[~is_muted[squad]]
        if rows.any() and len(payers) > 1:
            limits = funds[rows], most, target.ramp
            paid[np.ix_(rows, payers)] = in_turns(
                prices[rows], asked.order[rows], len(payers), *limits
            )
    return paid


def _with_long_shots(turn: Turn, ramp: Ramp, paid: Support) -> NDArray[np.float64]:
    """Spends what is left on whole votes for the likeliest of the other wrong candidates.

    They get in too if more nodes are missing than the liars priced for.
    """
    asked, vote = turn.asked, cost_of_a_vote(ramp)
    is_free = asked.is_wrong & ~paid.any(axis=1)
    hopes = votes(np.delete(asked.levels, turn.liars, axis=1), ramp).sum(axis=1)
    places = np.where(is_free, asked.order - hopes, np.inf).argsort().argsort()
    names_left = asked.most_named - np.count_nonzero(paid, axis=2, keepdims=True)
    backed = is_free[:, None] & (places[:, None] < np.minimum(names_left, _change(paid) // vote))
    return np.where(backed, np.float64(vote), paid)


def with_change_spent(turn: Turn, paid: Support, decoys: float) -> NDArray[np.float64]:
    """Each liar's purchases, with the rest of its unit on the answer and on a decoy of its own.

    A decoy is a hopeless candidate. It makes a liar's aim look as poor as an honest node's.
    """
    asked, liars, change = turn.asked, np.arange(len(turn.liars)), _change(paid)
    replies: NDArray[np.float64] = paid + (1 - decoys) * change * asked.is_answer[:, None]
    if decoys:
        hopes = np.where(asked.is_wrong & ~paid.any(axis=1), turn.honest_total, np.inf)
        places = liars % asked.lengths[:, None]
        chosen = np.take_along_axis(np.argsort(hopes, axis=1, kind="stable"), places, axis=1)
        replies[np.arange(len(asked))[:, None], liars, chosen] += decoys * change[:, :, 0]
    return replies


def _change(paid: Support) -> NDArray[np.float64]:
    """What is left of each liar's unit."""
    change: NDArray[np.float64] = UNIT - paid.sum(axis=2, keepdims=True, dtype=np.float64)
    return change


def _prices(target: Target, others: Levels, squad: Integers) -> Support:
    counted = np.array([liar for liar in squad if liar not in target.muted], np.int64)
    if len(counted):
        return target.price(others, counted)
    # Liars that are all muted flood on, as if they still counted.
    return target.price(others, squad).clip(max=min(UNIT // 16, cost_of_a_vote(target.ramp)))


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
    """A flood on a fixed share of the questions, so that a hub's sample holds less of it."""

    share: float = 0.25
    flood: Strategy = Flood()

    def __call__(self, turn: Turn) -> Support:
        """Floods the chosen questions, and sends true scores on the rest."""
        chosen = np.flatnonzero(turn.asked.in_share(self.share))
        replies = turn.own
        if len(chosen):
            replies[chosen] = self.flood(replace(turn, asked=turn.asked.take(chosen)))
        return replies


@dataclass(frozen=True)
class Turns:
    """A flood by one squad of the liars at a time, in shifts."""

    squads: int = 2
    shift_s: float = 5.0
    flood: Strategy = Flood()

    def __call__(self, turn: Turn) -> Support:
        """The squad on duty floods, and the others send true scores."""
        on_duty = int(turn.now_s / self.shift_s) % self.squads
        return _only(np.arange(len(turn.liars)) % self.squads == on_duty, self.flood, turn)


@dataclass(frozen=True)
class Split:
    """A flood in which each hub sees a different squad behave, so that hubs disagree."""

    squads: int = 3
    flood: Strategy = Flood()

    def __call__(self, turn: Turn) -> Support:
        """This hub's resting squad sends true scores, and the others flood."""
        resting = np.arange(len(turn.liars)) % self.squads == turn.hub % self.squads
        return _only(~resting, self.flood, turn)


@dataclass(frozen=True)
class Bait:
    """Frames honest nodes until some are muted, and floods while those hold the places."""

    frame: Strategy = Frame()
    flood: Strategy = Flood(squads=8)

    def __call__(self, turn: Turn) -> Support:
        """Frames honest nodes until one is muted, and then floods."""
        framed = set(turn.target.muted if turn.target else ()) - set(turn.liars.tolist())
        return self.flood(turn) if framed else self.frame(turn)


@dataclass(frozen=True)
class Lurk:
    """A flood in which muted liars behave, so as to be released."""

    flood: Strategy = Flood()

    def __call__(self, turn: Turn) -> Support:
        """The unmuted liars flood, and the muted ones send true scores."""
        muted = list(turn.target.muted) if turn.target else []
        return _only(~np.isin(turn.liars, muted), self.flood, turn)
