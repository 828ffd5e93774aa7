"""Finds the nodes that swell sets, by comparing live questions with the set-aside ones.

Harder questions make sets grow too, but then they grow whoever is muted. Liars are known by this:
the growth goes when they do. Comparing both samples under the same forecast cancels its errors.
"""

import math
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np

from concordance.hub.muting.forecast import LEVELS, Forecast, Level, Nodes, Sample
from concordance.hub.muting.search import Suspects
from concordance.hub.muting.suspicion import Places, Suspicion

_LEAST_PART = 0.25  # in the swelling, as a share of the greatest part in the group
_WARY_MARGIN = 1.08
_GAIN_TO_REPLACE = 1.05
# A group that doesn't stand out may be framed. It needs this gain, and this gain times swelling.
_GAIN_WITHOUT_A_SIGN = 1.1
_CASE_WITHOUT_A_SIGN = 1.38
_LEVELS_SEARCHED = 2
_WORTH_A_SEARCH = 1.2  # growth at which a search runs although nobody stands out


class Bar(NamedTuple):
    """How much evidence a muting needs."""

    questions: int  # distinct ones
    growth: float
    swelling: float
    gain: float
    standard_errors: float


# The forecast of a gain errs by a tenth, and misses sly calibration, so a small loss will do.
ALL_QUESTIONS = Bar(questions=60, growth=1.06, swelling=1.09, gain=0.95, standard_errors=5)
# Some nodes always look bad on a few questions, so these must show a plain flood.
HOT_QUESTIONS = Bar(questions=12, growth=1.5, swelling=1.45, gain=1.4, standard_errors=5)


@dataclass(frozen=True)
class Effect:
    """What a change of muted nodes would do to live sets."""

    size_before: float
    size_after: float
    swelling: float  # the gain on live questions, over the gain on set-aside ones
    standard_errors: float  # how far that swelling is from none

    @property
    def gain(self) -> float:
        return self.size_before / self.size_after


class Comparison:
    def __init__(self, forecast: Forecast, live: Sample) -> None:
        self._forecast = forecast
        self._live = live

    def find(self, places: Places, bar: Bar) -> Suspicion | None:
        # Liars can keep their habits ordinary at the level that grew most, so that's not the only
        # one tried. A wary forecast needs no search, and can afford them all.
        count = len(LEVELS) if self._forecast.is_wary else _LEVELS_SEARCHED
        for growth, level in self._growths(places.muted)[:count]:
            if finding := self._find_at(level, growth, places, bar):
                return finding
        return None

    def _find_at(self, level: Level, growth: float, places: Places, bar: Bar) -> Suspicion | None:
        muted = places.muted
        # Shorter lists give smaller sets, which must not pass for an absence of growth.
        growth /= min(1, self._live.lengths.mean() / self._forecast.set_aside.lengths.mean())
        if growth < bar.growth:
            return None
        suspects = self._suspects(muted, level)
        if growth < _WORTH_A_SEARCH and not suspects.standouts:
            return None
        group = self._group(suspects, places, level)
        # The evidence must stand without the muted nodes. Otherwise they could win their places
        # back by playing better than any honest node.
        evidence = self.effect(muted, muted | group, level)
        least = bar.swelling * (_WARY_MARGIN if self._forecast.is_wary else 1)
        if evidence.swelling < least or evidence.standard_errors < bar.standard_errors:
            return None
        after = self._making_room(places, group, level)
        effect = self.effect(muted, after, level)
        needed = bar.gain if after >= muted else max(bar.gain, _GAIN_TO_REPLACE)
        if not suspects.mostly_stand_out(group):
            needed = max(needed, _GAIN_WITHOUT_A_SIGN, _CASE_WITHOUT_A_SIGN / evidence.swelling)
        if effect.gain < needed:
            return None
        detail = (
            f"on {len(self._live)} live questions, forecast sets hold {effect.size_before:.1f} "
            f"candidates, and {effect.size_after:.1f} with this group of {len(group)} muted"
        )
        return Suspicion(group, detail, replaced=muted - after)

    def harmless(self, muted: Nodes, nodes: Nodes, bar: Bar) -> Nodes:
        """Those of the muted `nodes` that could be heard again, going by what they send now."""
        _, level = self._growths(muted - nodes)[0]
        effect = self.effect(muted - nodes, muted, level)
        if effect.swelling < bar.swelling**0.5 or effect.standard_errors < bar.standard_errors / 2:
            return nodes
        rest = nodes - self._suspects(muted - nodes, level).standouts
        return self.harmless(muted, rest, bar) if rest and rest != nodes else frozenset()

    def effect(self, before: Nodes, after: Nodes, level: Level) -> Effect:
        samples = (self._live, self._forecast.set_aside)
        means, variance = [], 0.0
        for sample in samples:
            old, new = (self._forecast.sizes(sample, each, [level])[0] for each in (before, after))
            means.append((float(old.mean()), float(new.mean())))
            # The delta method, for the logarithm of a ratio of paired means.
            variance += np.var(old / old.mean() - new / new.mean()) / max(len(sample) - 1, 1)
        (live_before, live_after), (usual_before, usual_after) = means
        swelling = live_before / live_after * usual_after / usual_before
        errors = float(np.log(swelling) / np.sqrt(variance + 1e-9))
        return Effect(live_before, live_after, swelling, errors)

    def _group(self, suspects: Suspects, places: Places, level: Level) -> Nodes:
        spare = self._live.missing.shape[1] - len(places.muted) - self._forecast.budget - 1
        most = min(places.most, spare)
        if (
            self._forecast.is_wary
        ):  # it puts no price on a muting, so a search would mute strong nodes
            return suspects.foremost(most)
        group = suspects.best_group(partial(self._cost, level=level), most)
        return suspects.with_accomplices(self._without_bystanders(places.muted, group, level), most)

    def _without_bystanders(self, muted: Nodes, group: Nodes, level: Level) -> Nodes:
        """Drops those that got in by an error of the forecast, which both samples share."""
        wide = level.widened()
        alone = {node: self.effect(muted, muted | {node}, wide).swelling for node in group}
        last = {
            node: self.effect(muted | group - {node}, muted | group, wide).swelling
            for node in group
        }
        parts = {node: math.log(alone[node] * last[node]) for node in group}
        least = _LEAST_PART * max(parts.values(), default=0)
        return frozenset(node for node in group if parts[node] > least)

    def _making_room(self, places: Places, group: Nodes, level: Level) -> Nodes:
        """Who is muted once `group` is. Nodes that are still at it keep their places."""
        if len(group) <= places.free:
            return places.muted | group
        at_it = self._suspects(places.muted - set(places.replaceable), level).standouts
        leaving = sorted(places.replaceable, key=lambda node: node in at_it)
        return places.muted.difference(leaving[: len(group) - places.free]) | group

    def _growths(self, muted: Nodes) -> list[tuple[float, Level]]:
        """Greatest first. A flood piles candidates up at the true cutoff, so that is just under."""
        live = self._forecast.sizes(self._live, muted, LEVELS).mean(axis=1)
        growth = live / self._forecast.sizes(self._forecast.set_aside, muted, LEVELS).mean(axis=1)
        return sorted(zip(growth.tolist(), LEVELS, strict=True), reverse=True)

    def _suspects(self, muted: Nodes, level: Level) -> Suspects:
        now = self._forecast.habits(self._live, muted, level)
        then = self._forecast.habits(self._forecast.set_aside, muted, level)
        rises = [after - before for after, before in zip(now, then, strict=True)]
        return Suspects([*rises, -self._forecast.worth(muted)], muted)

    def _cost(self, muted: Nodes, level: Level) -> float:
        """Half size, half growth. Growth alone would mute the victims of a framing as readily."""
        live = self._forecast.mean_size(self._live, muted, level.widened())
        usual = self._forecast.mean_size(self._forecast.set_aside, muted, level.widened())
        return live / float(np.sqrt(usual))
