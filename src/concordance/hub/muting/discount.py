"""Chooses the nodes that a calibration *discounts*: those whose votes its table leaves out.

Nodes that give hard answers nothing lower every cutoff. That is most of what liars gain at
calibration, and it is how a weak scorer spoils the rest. Leaving them out is paid for in the rank,
as muting is, so this choice can cost only size.

A hub can't know who lies, and liars can make weak honest nodes look like the culprits. So it
supposes several *bands* of liars in turn. A band's *prize* is the size that it would get with no
discount, had it given every answer nothing. That rests only on the other nodes' replies, so the
true band can't move its own. An option is judged by the largest share of a prize that it leaves.
"""

import math
from collections.abc import Iterator, Mapping
from functools import cache

import numpy as np
from msgspec.structs import replace

from concordance.epoch.dragging import Dragging
from concordance.epoch.record import EpochRecord
from concordance.epoch.rule import rank_in
from concordance.epoch.size_bound import NEAR_MISSES, NearCutoff
from concordance.hub.muting.estimate import Estimate
from concordance.hub.muting.forecast import Forecast, Keeps, harm_of_stalls
from concordance.merge.limits import slack_of
from concordance.merge.scaling import UNIT

Band = tuple[int, ...]  # of rows, rising

_RAMPS, _DISCOUNTS = 4, 3  # of which every pair is tried
_THINNING = 4  # of the forecast's columns
_SEARCHES, _MOST_BUILDS = 4, 2
_LEAST_SAVING = 0.05
_SHARE_COUNTS = 6  # times, where an ordinary day's size and the largest count once
_CLEARLY = 1.2  # times less harm, which is 2% in each factor


def may_discount(draft: EpochRecord) -> bool:
    """A guide with no floor counts every node. And short lists say little about longer ones."""
    is_by_table = draft.guide == "off" or draft.floor > 0
    return is_by_table and len({each.longest_list for each in draft.cohorts}) <= 1


def with_discount(
    forecast: Forecast,
    chosen: EpochRecord,
    built: Keeps,
    ramps: Mapping[EpochRecord, float],
    threads: int,
) -> EpochRecord:
    """The `chosen` draft, whose table is `built`, or a clearly better ramp and discount.

    `ramps` has a draft for each ramp, with the part of its harm that no discount changes.
    """
    dearest = max(ramps, key=lambda each: each.risk_parts)
    budget, counts = chosen.budget, [*_affordable(forecast, dearest)]
    if not counts or not may_discount(chosen):
        return chosen
    half = float(forecast.table.weights.sum()) / 2
    first = min(counts, key=lambda count: abs(count - budget))
    if not _may_pay(own := _Cast(forecast, chosen), first, counts[-1], half):
        return chosen
    casts = [own if each == chosen else _Cast(forecast, each) for each in ramps]
    casts.sort(key=lambda each: each.promise(first))
    likely, order = dict.fromkeys([own, *casts[:_RAMPS]]), casts[0].dragging.order.tolist()
    bands = {tuple(sorted(order[at:][:budget])) for at in (0, budget, -budget)}
    bands |= {casts[0].loudest(budget), *(each.worst(budget) for each in likely)}

    @cache
    def prize(band: Band) -> float:
        return min(each.prize(band) for each in likely)

    @cache
    def can_be_stopped(band: Band) -> bool:
        """Sets of over half of the candidates are all equally useless."""
        return prize(band) < half or any(_Option(e, band).attacked(band) < half for e in likely)

    def largest(option: _Option) -> float:
        return min(max(map(option.attacked, bands)), half)

    def harm(option: _Option) -> float:
        shares = [option.attacked(band) / prize(band) for band in bands if can_be_stopped(band)]
        stalled = harm_of_stalls(option.attacked(()), half, slack_of(budget))
        sizes = math.sqrt(option.calm * stalled) * largest(option)
        return ramps[option.cast.draft] * sizes * max(shares, default=1) ** _SHARE_COUNTS

    outs = dict.fromkeys([*map(casts[0].worst, counts), casts[0].loudest(first), own.worst(first)])
    best = sorted(outs, key=lambda out: harm(_Option(casts[0], out)))[:_DISCOUNTS]
    options = [_Option(cast, out) for cast in likely for out in [(), *best]]
    for _ in range(_SEARCHES):  # for the band that would gain most by the leading option
        leader = min(options, key=harm)
        if not leader.out or (band := leader.worst_of_the_rest()) in bands:
            break
        bands.add(band)
        if len(both := tuple(sorted(leader.out + band))) <= counts[-1]:
            options += [_Option(each, both) for each in likely]
    winner, *rivals = options
    by_another_ramp = min(harm(each) for each in options if not each.out) / harm(winner)
    winner.measure(built)
    bar = harm(winner) / _CLEARLY
    if largest(winner) == half:  # the ramp was chosen to suit muting, so only a discount may win
        bar, rivals = bar * by_another_ramp, [each for each in rivals if each.out]
    for option in sorted(rivals, key=harm)[:_MOST_BUILDS]:
        bands.add(option.worst_of_the_rest())
        if harm(option) < bar:
            option.measure(forecast.rule(option.cast.draft, option.rank, option.out, threads).keeps)
            # With no useful bound, every answer would wait for the slowest node.
            if harm(option) < bar and not largest(options[0]) < half == largest(option):
                winner, bar = option, harm(option) / _CLEARLY
    return replace(winner.cast.draft, discounted=forecast.names(winner.out))


def _may_pay(own: "_Cast", count: int, most: int, half: float) -> bool:
    """A quick look at the chosen ramp alone, which spares most honest calibrations the search."""
    plain, worst, weak = _Option(own, ()), own.worst(count), _Option(own, own.worst(most))
    others = (loud := _Option(own, own.loudest(count))).worst_of_the_rest()
    left = min(
        _Option(own, worst).attacked(worst) / plain.attacked(worst),
        loud.attacked(others) / plain.attacked(others),
        weak.calm / plain.calm,
    )
    return left <= 1 - _LEAST_SAVING or plain.attacked(worst) > half  # full sets show no difference


def _affordable(forecast: Forecast, draft: EpochRecord) -> Iterator[int]:
    """Numbers of nodes to discount. Each leaves enough nodes, and rank, to mute a budget too."""
    budget, nodes = draft.budget, len(forecast.candidates)
    most = min(nodes // 2, nodes - 2 * budget - 1)
    for count in sorted({min(-(-budget * each // 4), most) for each in (1, 2, 3, 4, 5, 6, 8, 40)}):
        discounting = replace(draft, discounted=forecast.names(range(count)))
        if count > 0 and rank_in(discounting, forecast.questions, budget):
            yield count


class _Cast:
    """The votes under one ramp."""

    def __init__(self, forecast: Forecast, draft: EpochRecord) -> None:
        self.forecast, self.draft = forecast, draft
        self.answers, candidates = forecast.cast(draft, forecast.table)
        starts = np.arange(0, candidates.shape[1] - 1, _THINNING)
        starts = np.append(starts, candidates.shape[1] - 1)  # the last has all that nobody named
        self._candidates = candidates.take(starts, axis=1)
        self._weights = np.add.reduceat(forecast.table.weights, starts)
        self._rank = rank = rank_in(draft, forecast.questions)
        self.dragging = Dragging(self.answers, rank)
        near = NearCutoff(self.answers, [self._candidates], rank, NEAR_MISSES)
        self._held, self._lifted = near.held, near.lifted

    def worst(self, count: int) -> Band:
        return tuple(self.dragging.worst(count).tolist())

    def loudest(self, count: int) -> Band:
        """Those that vote most for near misses, beside what they give hard answers."""
        return tuple(sorted(np.argsort(self._held - self._lifted, kind="stable")[:count].tolist()))

    def promise(self, count: int) -> float:
        """How small its sets would be without the worst nodes, calm and under others' attack."""
        option = _Option(self, self.worst(count))
        return option.calm * option.attacked(option.worst_of_the_rest())

    def prize(self, band: Band) -> float:
        answers, budget = self.answers.copy(), self.draft.budget
        answers[list(band)] = 0
        return self.size(Estimate(answers, budget, self._rank).keeps, band, slack_of(budget), ())

    def size(self, keeps: Keeps, liars: Band, stalled: int, out: Band) -> float:
        """Those that vote least are stalled."""
        weakest = np.argsort(self._held + self._lifted, kind="stable").tolist()
        votes = self._candidates.copy()
        votes[[*liars, *[row for row in weakest if row not in liars + out][:stalled]]] = UNIT
        return max(float(self._weights @ keeps(votes)), 1)


class _Option:
    """One ramp with some nodes left `out`, and its sizes."""

    def __init__(self, cast: _Cast, out: Band) -> None:
        self.cast, self.out, forecast = cast, out, cast.forecast
        draft = replace(cast.draft, discounted=forecast.names(out))
        self.rank = max(rank_in(draft, forecast.questions), 1)
        self.measure(forecast.estimate(cast.draft, self.rank, out))

    def measure(self, keeps: Keeps) -> None:
        size, slack, out = self.cast.size, slack_of(self.cast.draft.budget), self.out
        self.calm = size(keeps, (), 0, out)
        self.attacked = cache(lambda band: size(keeps, band, slack, out))

    def worst_of_the_rest(self) -> Band:
        rest = np.delete(np.arange(len(self.cast.answers)), self.out)
        found = Dragging(self.cast.answers[rest], self.rank).worst(self.cast.draft.budget)
        return tuple(rest[found].tolist())
