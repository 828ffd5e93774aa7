"""The muting policy against adaptive liars, over simulated time."""

import numpy as np
import pytest

from concordance.lab.liars.band import Band
from concordance.lab.simulation import SimulatedConsortium, SimulatedTraffic, Simulation
from tests.hub.muting.stage import (
    calibrated_on,
    each_setting,  # noqa: F401
    fixed_cap,
    heldout,
    honest_consortium,
    labelled,
    large_heldout,
    large_labelled,
)
from tests.lab.made_up_scores import BUDGET, LIARS

ADAPTIVE = ["back", "creep", "turns", "frame", "split", "lurk:cliff", "nudge:haze", "feint"]


def play(lie, duration_s, aim=1 / 8):
    band = Band(lie, LIARS, labelled(), next_cap=fixed_cap() or aim)
    consortium = calibrated_on(band.calibrate(labelled()))
    simulation = Simulation(consortium, heldout(), band, SimulatedTraffic(duration_s, 60), seed=0)
    return simulation.run(), consortium


@pytest.mark.parametrize("lie", ["flood", "flood:cliff"])
def test_within_20_s_a_flood_costs_no_more_than_muting_exactly_the_liars(lie):
    timeline, consortium = play(lie, 30)
    ideal = consortium.mean_size(heldout(), frozenset(LIARS))
    assert timeline.sizes[0] > 1.5 * ideal
    assert np.mean(timeline.sizes[timeline.times_s.index(20) :]) <= 1.1 * ideal


def test_a_flood_that_forecast_the_ramp_ends_as_small():
    timeline, consortium = play("flood:cliff", 30, aim=None)
    ideal = consortium.mean_size(heldout(), frozenset(LIARS))
    assert np.mean(timeline.sizes[timeline.times_s.index(20) :]) <= 1.1 * ideal


def test_within_20_s_late_liars_stop_setting_the_wait_where_the_cap_holds():
    band, traffic = Band("late", LIARS, large_labelled()), SimulatedTraffic(30, 60)
    consortium = SimulatedConsortium(large_labelled(), BUDGET)
    timeline = Simulation(consortium, large_heldout(), band, traffic, seed=0).run()
    assert min(timeline.waits_ms) >= 20
    assert max(timeline.waits_ms[timeline.times_s.index(20) :]) < 20.1  # it gives them 20


@pytest.mark.long
@pytest.mark.parametrize("lie", ADAPTIVE)
def test_p1_adaptive_liars_neither_break_coverage_nor_double_the_size(lie):
    timeline, _ = play(lie, 300, aim=None)
    assert np.mean(timeline.coverages) >= 0.95
    assert np.mean(timeline.sizes) <= 2 * honest_consortium().mean_size(heldout(), frozenset())
