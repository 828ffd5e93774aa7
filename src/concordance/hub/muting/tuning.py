"""The choices that a calibration makes: the power, and the nodes to mute. No I/O and no clock.

They read the set-aside questions only. A choice steered by the cutoff questions' scores would
favour cutoffs that are high by luck, and so break coverage.
"""

import itertools
import math
from collections.abc import Collection, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.record import EpochRecord, Mute, ScoredQuestion
from concordance.hub.muting.forecast import LEVELS, Floats, Forecast, Level, Nodes
from concordance.hub.muting.search import Suspects
from concordance.hub.muting.terms import Mutes
from concordance.merge.scaling import UNIT

# Forecasts of different powers differ by a few percent by chance, so a higher one must win clearly.
_HANDICAP_OF_POWER = {1: 1.0, 2: 1.04, 4: 1.08}
_SHARE_FLOODED = 0.1
_USELESS_UNDER = 0.15  # of the median node's support for hard answers
_SURPRISE = 6.5  # minus the logarithm of the chance that an honest node does as badly
_A_FEW = 2  # so many nodes can harm little, and may just be unusual
_SURPRISE_FOR_A_FEW = 20.0
_SLY_SHARES = (0.5, 0.65, 0.8, 1.0, 1.25, 1.6)  # of the hard questions
_CLEAR_GAIN = 1.15
_WARY_GAIN_FOR_A_FEW = 1.45  # in that forecast, muting any node seems to gain a little
# Times the budget's share of the nodes. Muting the best honest nodes gains up to about 1.
_WARY_GAIN_OF_THE_BEST = 1.5
_TOLERABLE_LOSS = 1.08

_DOWN = "it answered under half of the calibration questions"
_TOO_FEW = (
    "too few questions to set some aside, so support is not sharpened and hubs mute no node by "
    "themselves; calibrate on more questions to turn both on"
)


class Choice(NamedTuple):
    power: int
    muted: tuple[Mute, ...]
    released: tuple[Mute, ...]
    notes: list[str]


def choose(
    set_aside: Sequence[ScoredQuestion],
    members: Sequence[str],
    budget: int,
    alpha: float,
    down: Collection[int],
    previous: EpochRecord | None,
    now_s: float,
) -> Choice:
    """`down` holds indices into `members`."""
    mutes, notes = _carried_over(previous, members, budget)
    # An operator's muting outlasts a node's absence.
    absent = {members[node] for node in down} - {mute.name for mute in mutes.muted}
    mutes = mutes.muting(absent, "down", _DOWN, now_s)
    if not set_aside:
        return Choice(1, mutes.muted, mutes.released, [*notes, _TOO_FEW])

    forecasts = {
        power: Forecast(set_aside, budget=budget, alpha=alpha, power=power)
        for power in _HANDICAP_OF_POWER
    }
    mild = [forecasts[1], forecasts[2]]
    for find in (partial(_find_useless, forecasts[2]), partial(_find_flooding, mild)):
        found = find(_nodes(mutes, members), mutes.free_places(budget))
        for node, detail in found.items():
            mutes = mutes.muting([members[node]], "useless", detail, now_s)
    power = _best_power(forecasts, _nodes(mutes, members))
    return Choice(power, mutes.muted, mutes.released, notes)


def _carried_over(
    previous: EpochRecord | None, members: Sequence[str], budget: int
) -> tuple[Mutes, list[str]]:
    """Operators' mutings and all strikes. A calibration follows a clean-up, so terms end."""
    if previous is None:
        return Mutes(), []
    mutes = Mutes.of(previous).among(members)
    ordered = [mute.name for mute in mutes.muted if mute.cause == "operator"]
    notes = [f"{name} is no longer muted: the budget is now {budget}" for name in ordered[budget:]]
    return mutes.releasing(set(members) - set(ordered[:budget])), notes


def _nodes(mutes: Mutes, members: Sequence[str]) -> Nodes:
    return frozenset(members.index(mute.name) for mute in mutes.muted)


def _best_power(forecasts: dict[int, Forecast], muted: Nodes) -> int:
    def size(power: int) -> float:
        forecast = forecasts[power]
        # Sharpening lowers cutoffs. With few nodes, it can leave a flood next to nothing to pay.
        flood = max(forecast.budget, 1) * UNIT / forecast.cutoff(muted)
        return forecast.usual_size(muted) + _SHARE_FLOODED * flood

    return min(forecasts, key=lambda power: size(power) * _HANDICAP_OF_POWER[power])


def _find_useless(forecast: Forecast, muted: Nodes, most: int) -> dict[int, str]:
    """Nodes that give hard answers next to nothing. That lowers cutoffs, and cheapens a flood."""
    unmuted = np.delete(np.arange(forecast.answers.shape[1]), list(muted))
    support = forecast.answers[:, unmuted]
    support = support[np.argsort(support.sum(axis=1), kind="stable")]
    hard = forecast.hard_questions
    # A small hospital backs fewer answers everywhere. A sly liar does so only where it counts.
    counts = [(round(share * hard), support[2 * hard : 8 * hard]) for share in _SLY_SHARES]
    tests = [_withholding(support[:count], easier, most) for count, easier in counts]
    tests.append(_withholding(support[: 4 * hard], support[:0], most))
    surprise, details = max(tests, key=lambda test: test[0])
    found = {int(unmuted[place]): detail for place, detail in details.items()}
    before, after = forecast.usual_size(muted), forecast.usual_size(muted.union(found))
    needed = _SURPRISE if len(found) > _A_FEW else _SURPRISE_FOR_A_FEW
    return found if surprise > needed and after <= before * _TOLERABLE_LOSS else {}


def _withholding(hardest: Floats, easier: Floats, most: int) -> tuple[float, dict[int, str]]:
    """The group whose lack of support for the hardest answers is least likely to be chance.

    Both arrays are (questions, nodes). One node that misses a dozen answers proves little, and
    eight that miss the same dozen prove a lot.
    """
    seen, habit = _times_backing(hardest), _times_backing(easier) + 1
    usual = np.quantile(seen, 0.6)  # the median honest node, if a fifth are liars
    expected = usual * habit / np.median(habit) + 1e-9
    given = hardest.mean(axis=0)
    is_low = (given < _USELESS_UNDER * np.median(given)) & (seen < expected)
    surprises = is_low * (expected - seen + seen * np.log(np.maximum(seen, 1) / expected))
    order = np.argsort(-surprises, kind="stable")[: min(most, int(is_low.sum()))]
    # There are many groups to pick from, and the least likely of them is always somewhat so.
    joint = [
        surprises[order[:count]].sum() - math.log(math.comb(len(seen), count))
        for count in range(len(order) + 1)
    ]
    return max(joint), {
        int(place): f"it backed the answer to {seen[place]} of the {len(hardest)} hardest "
        f"set-aside questions, where {expected[place]:.0f} would be usual"
        for place in order[: int(np.argmax(joint))]
    }


def _times_backing(support: Floats) -> NDArray[np.int64]:
    """A token amount is no backing. The measure leaves out the top fifth, which liars may be."""
    rising = np.sort(support, axis=1)[:, : math.ceil(0.8 * support.shape[1])]
    times: NDArray[np.int64] = (support > rising.mean(axis=1, keepdims=True) / 2).sum(axis=0)
    return times


def _find_flooding(forecasts: Collection[Forecast], muted: Nodes, most: int) -> dict[int, str]:
    """Liars that flood already would set the size that the live watch takes as usual.

    A flood that is priced for one power may not show at another, so each forecast is searched.
    """
    best_margin, found = 1.0, {}
    views = [*forecasts, *(forecast.wary(muted) for forecast in forecasts)]
    for view, level in itertools.product(views, LEVELS[:-1]):
        for group, needed in _groups_to_try(view, level, muted, most):
            before, after = (
                view.mean_size(view.set_aside, each, level) for each in (muted, muted | group)
            )
            if (margin := before / after / needed) > best_margin:
                detail = (
                    f"on the set-aside questions, forecast sets hold {before:.1f} candidates, and "
                    f"{after:.1f} with this group of {len(group)} muted"
                )
                best_margin, found = margin, dict.fromkeys(group, detail)
    return found


def _groups_to_try(
    view: Forecast, level: Level, muted: Nodes, most: int
) -> Iterator[tuple[Nodes, float]]:
    """Each with the gain that its muting must bring."""
    # Decoys can make a flood's habits look ordinary, but behind a cliff its liars look the best.
    if 0 < len(view.distrusted) <= most:
        share = max(view.budget / view.answers.shape[1], 0.2)
        yield view.distrusted, 1 + _WARY_GAIN_OF_THE_BEST * share
    habits = view.habits(view.set_aside, muted, level)
    suspects = Suspects([habits.blame, habits.aim], muted)
    if not suspects.standouts:
        return
    if view.is_wary:
        group = suspects.foremost(most)
    else:
        size = partial(view.mean_size, view.set_aside, level=level.widened())
        group = suspects.with_accomplices(suspects.best_group(size, most), most)
    if suspects.mostly_stand_out(group):
        yield group, _WARY_GAIN_FOR_A_FEW if view.is_wary and len(group) <= _A_FEW else _CLEAR_GAIN
