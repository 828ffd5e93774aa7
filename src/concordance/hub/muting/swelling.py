"""Finds the nodes that swell sets, by comparing live questions with the set-aside ones.

Harder questions make sets grow too, but then they grow whoever is muted. Liars are known by this:
the growth goes when they do. Comparing both samples under the same forecast cancels its errors.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from concordance.hub.muting.finding import Finding, Places
from concordance.hub.muting.forecast import LEVELS, Forecast, Level, Nodes, Sample
from concordance.hub.muting.search import Suspects

_WORTH_A_SEARCH = 1.2  # growth at which a search runs although nobody stands out


class Bar(NamedTuple):
    """How much evidence a muting needs."""

    questions: int  # distinct ones
    growth: float
    swelling: float
    gain: float
    standard_errors: float


ALL_QUESTIONS = Bar(questions=60, growth=1.06, swelling=1.09, gain=1.04, standard_errors=5)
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

    def find(self, places: Places, bar: Bar) -> Finding | None:
        muted = places.muted
        level, growth = self._worst_growth(muted)
        # Shorter lists give smaller sets, which must not pass for an absence of growth.
        growth /= min(1, self._live.lengths.mean() / self._forecast.set_aside.lengths.mean())
        if growth < bar.growth:
            return None
        suspects = self._suspects(muted, level)
        if growth < _WORTH_A_SEARCH and not suspects.standouts:
            return None
        if places.replaceable:
            at_it = self._suspects(muted - set(places.replaceable), level).standouts
            last_if_at_it = sorted(places.replaceable, key=lambda node: node in at_it)
            places = replace(places, replaceable=tuple(last_if_at_it))
        group = suspects.best_group(lambda each: self._cost(places.after(each), level), places.most)
        effect = self.effect(muted, places.after(group), level)
        if (
            effect.swelling < bar.swelling
            or effect.gain < bar.gain
            or effect.standard_errors < bar.standard_errors
        ):
            return None
        return Finding(
            group,
            f"on {len(self._live)} live questions, forecast sets hold {effect.size_before:.1f} "
            f"candidates, and {effect.size_after:.1f} with {len(group)} more muted",
            replaced=muted - places.after(group),
        )

    def harmless(self, muted: Nodes, nodes: Nodes, bar: Bar) -> Nodes:
        """Those of the muted `nodes` that could be heard again, going by what they send now."""
        level, _ = self._worst_growth(muted - nodes)
        if self.effect(muted - nodes, muted, level).swelling < bar.swelling**0.5:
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

    def _worst_growth(self, muted: Nodes) -> tuple[Level, float]:
        """A flood piles candidates up at the true cutoff, so growth is greatest just under it."""
        live = self._forecast.sizes(self._live, muted, LEVELS).mean(axis=1)
        growth = live / self._forecast.sizes(self._forecast.set_aside, muted, LEVELS).mean(axis=1)
        return LEVELS[int(growth.argmax())], float(growth.max())

    def _suspects(self, muted: Nodes, level: Level) -> Suspects:
        now = self._forecast.habits(self._live, muted, level)
        then = self._forecast.habits(self._forecast.set_aside, muted, level)
        signs = [now.aim - then.aim, now.blame - then.blame, -self._forecast.worth(muted)]
        return Suspects(signs, muted)

    def _cost(self, muted: Nodes, level: Level) -> float:
        """Half size, half growth. Growth alone would mute the victims of a framing as readily."""
        live = self._forecast.mean_size(self._live, muted, level.widened())
        usual = self._forecast.mean_size(self._forecast.set_aside, muted, level.widened())
        return live / float(np.sqrt(usual))
