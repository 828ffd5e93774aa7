"""A large consortium's ramp asks for no long tail of slight votes."""

import asyncio
from functools import cache
from unittest import mock

import numpy as np
from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.hub.calibration import worsening
from concordance.hub.calibration.worsening import Past, Sizes
from concordance.hub.consensus.archive import Epoch
from concordance.hub.muting import ramps
from concordance.lab.first_epoch import first_epoch
from concordance.merge.levels import FULL_REACH, reply_to
from concordance.merge.ramps import NO_CAP, capped
from concordance.wire.catalogue import Catalogue, Condition

NODES, BUDGET, CONDITIONS, CAP = 64, 2, 256, 1 / 512
CHANCES = np.arange(2, CONDITIONS + 2) ** -2.0


def asked(seed, reach=FULL_REACH):
    dice = np.random.default_rng(seed)
    answer = int(dice.choice(96, p=CHANCES[:96] / CHANCES[:96].sum()))
    weights = CHANCES * dice.lognormal(0, 1, (NODES, CONDITIONS))
    replies = tuple(reply_to(range(CONDITIONS), row, reach) for row in weights.tolist())
    return ScoredQuestion(CalibrationQuestion(f"case {seed}", (), answer), replies)


@cache
def calibrated():
    """With only the lowest cap to choose."""
    cases = (asked(at).trimmed() if at % 10 else asked(at) for at in range(1000))
    catalogue = Catalogue(Condition(f"condition {at:03}") for at in range(CONDITIONS))
    calibration = Calibration(tuple(cases), catalogue=catalogue)
    with mock.patch.object(ramps, "_ALL_CHOICES", ((CAP, (), ramps.MOST_PARTS),)):
        return first_epoch(calibration, BUDGET), calibration


def test_replies_are_a_quarter_as_long_and_give_the_same_sets_as_whole_ones():
    record, calibration = calibrated()
    rule = EpochRule(record, calibration, threads=1)
    tailed = EpochRule(replace(record, cap=CAP, slope=()), calibration, threads=1)
    assert record.whole_from == CAP
    sent, sizes = np.zeros(2), np.zeros(2)
    for seed in range(1000, 1050):
        short, long = (asked(seed, each.reach).replies for each in (rule, tailed))
        kept = dict(rule.decide(short, CONDITIONS)).keys()
        assert kept == dict(rule.decide(asked(seed).replies, CONDITIONS)).keys()
        sent += [sum(map(len, each)) for each in (short, long)]
        sizes += len(kept), len(tailed.decide(long, CONDITIONS))
    assert sent[0] < sent[1] / 4 and sizes[0] < 1.05 * sizes[1] < 50 * CONDITIONS / 4


def test_p1_the_shorter_ramps_replace_others_and_so_take_no_more_of_the_risk():
    small, large = (ramps.choices(1000, 5000, members) for members in (NODES - 1, NODES))
    assert small == ramps.choices(1000, 5000) != large
    assert ramps.choices(999, 5000, NODES) == ramps.choices(999, 5000)
    for (cap, slope, parts), (own_cap, own_slope, own_parts) in zip(small, large, strict=True):
        ramp, own = slope or capped(cap), own_slope or capped(own_cap)
        assert own_parts == parts and own == ramp[: len(own)]
        assert len(own) >= min(len(ramp), len(capped(NO_CAP)))


def test_a_short_ramp_is_kept_if_the_next_choice_would_double_the_sets():
    old, calibration = calibrated()

    async def sizes_of(_, epoch):
        return Sizes(30, 40) if epoch.record.ramp == old.ramp else Sizes(60, 80)

    with mock.patch.object(worsening, "_sizes_of", sizes_of):
        past = Past(old, limit=Sizes(30, 40), bound=40)
        chosen = asyncio.run(past.steadied(None, Epoch(replace(old, slope=()), calibration)))
    assert chosen.ramp == old.ramp
