"""Liars in an open epoch, offline: their replies are legal, and their floods are the largest."""

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.lab.compare.rules import GroupRule
from concordance.lab.compare.trial import measure
from concordance.lab.first_epoch import first_epoch
from concordance.lab.liars.band import Band
from concordance.lab.liars.lies import CALIBRATIONS, STRATEGIES
from concordance.lab.liars.pricing import cast, cost
from concordance.lab.liars.spending import in_turns
from concordance.measure.support_table import UNKNOWN_ANSWER, SupportTable
from concordance.merge.levels import MOST_NAMED, entries, fits, reply_to
from concordance.merge.ramps import capped, sloped
from concordance.merge.rank import rank
from tests.lab.made_up_scores import BUDGET, CATALOGUE, LIARS, NODES, made_up_open

KNOWN, FEW = made_up_open(700), made_up_open(30, seed=1)
HARD = made_up_open(300, ease=0.5)  # its cutoffs are so low that a liar runs out of names
RECORD = first_epoch(Calibration(KNOWN.as_records(), catalogue=CATALOGUE), BUDGET, cap=1)


def epoch_after(band, known):
    """The rule of a real open epoch, which the band has then seen."""
    calibration = Calibration(band.calibrate(known).as_records(), catalogue=CATALOGUE)
    record = replace(RECORD, rank=rank(len(known)))
    band.see(record, calibration)
    return EpochRule(record, calibration, threads=1)


def sent(band, asked):
    return [
        each.replies
        for each in asked.with_rows(LIARS, band.reply(asked).levels[:, LIARS]).as_records()
    ]


@pytest.mark.parametrize("lie", [*STRATEGIES, *(f"flood:{way}" for way in CALIBRATIONS)])
def test_every_lie_is_a_legal_reply_and_is_the_same_alone_as_in_a_batch(lie):
    band = Band(lie, LIARS, HARD)
    band.aim_at(GroupRule(HARD, LIARS, BUDGET, capped(1 / 64)))
    together = sent(band, FEW)
    for replies in (*together, *(each.replies for each in band.calibrate(FEW).as_records())):
        assert all(fits(reply, len(CATALOGUE), MOST_NAMED) for reply in replies)
    alone = SupportTable.from_records(FEW.as_records()[7:8], NODES, CATALOGUE)
    assert sent(band, alone) == [together[7]]


@pytest.mark.parametrize(
    "known", [KNOWN, HARD, made_up_open(200, ease=-2)], ids=["easy", "hard", "zero"]
)
def test_working_lists_give_the_sizes_of_a_real_open_epoch(known):
    band = Band("flood", LIARS, known)
    rule = epoch_after(band, known)
    size = measure(GroupRule(known, LIARS, BUDGET, capped(1)), band, FEW)[1]
    assert size == np.mean([len(rule.decide(each, len(CATALOGUE))) for each in sent(band, FEW)])


def test_a_flood_takes_turns_to_lift_more_than_one_reply_can_name():
    band = Band("flood:zero", LIARS, HARD)
    rule = epoch_after(band, HARD)
    assert 0 < rule.smallest_cutoff < 40
    most = len(LIARS) * min(1024 // rule.smallest_cutoff, MOST_NAMED)  # of those nobody named
    sizes = [len(rule.decide(each, len(CATALOGUE))) for each in sent(band, FEW)]
    assert min(sizes) >= 0.9 * most > MOST_NAMED


@pytest.mark.parametrize("lie", ["plant", "flood"])
def test_liars_that_see_only_their_own_scores_still_choose_alike(lie):
    band = Band(lie, LIARS, KNOWN)
    epoch_after(band, KNOWN)
    choices = set()
    for liar in LIARS:
        own = reply_to(range(liar, len(CATALOGUE), 100), [1.0] * 20)
        replies = tuple(own if node == liar else None for node in range(NODES))
        record = ScoredQuestion(CalibrationQuestion("?", (), UNKNOWN_ANSWER), replies)
        choices.add(sent(band, SupportTable.from_records([record], NODES, CATALOGUE))[0][liar])
    assert len(choices) == 1 and choices != {b""}


def test_a_swamp_swells_not_excluded_more_than_a_flood_does():
    sizes = {}
    for lie in ("flood:stratum", "swamp"):
        band = Band(lie, LIARS, KNOWN)
        rule = epoch_after(band, KNOWN)
        assert rule.can_exclude("rare")
        sets = [(each, rule.decide(each, len(CATALOGUE))) for each in sent(band, FEW)]
        sizes[lie] = np.mean([len(rule.not_excluded(replies, kept)) for replies, kept in sets])
    assert sizes["swamp"] > 2 * sizes["flood:stratum"]


def test_an_alarm_gets_rare_conditions_shown_in_the_set_or_as_backed():
    band = Band("alarm", LIARS, KNOWN)
    rule = epoch_after(band, KNOWN)
    for replies in sent(band, FEW):
        kept = rule.decide(replies, len(CATALOGUE))
        flagged = {at for at, backed in rule.not_excluded(replies, kept) if backed}
        named = {place for liar in LIARS for place, _ in entries(replies[liar])}
        assert len(named) >= len(LIARS) - 1 and named <= {*CATALOGUE.strata["rare"]}
        assert named <= flagged | {place for place, _ in kept}


def test_liars_in_turns_give_each_condition_its_whole_price_in_the_fewest_votes():
    ramp = sloped(40, 8)  # in eighths of a vote
    prices = cost(128 * np.array([[5, np.inf, 0, 2, 3, 3, 8, 2]]), ramp)  # for each of four
    [paid] = cast(in_turns(prices, np.arange(8)[None] / 8, 4, 1024, most=3, ramp=ramp), ramp) // 128
    assert paid.sum(axis=0).tolist() == [21, 0, 0, 8, 12, 12, 0, 8]
    assert paid.max() == 8 and np.count_nonzero(paid, axis=1).tolist() == [3, 2, 2, 2]
