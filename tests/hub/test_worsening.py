"""What the guard against a bad night holds back. The sizes of 375 are from a real upgrade."""

import asyncio
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration
from concordance.epoch.rule import EpochRule
from concordance.hub.calibration import worsening
from concordance.hub.calibration.worsening import Past, Sizes
from concordance.hub.consensus.archive import Epoch
from concordance.hub.muting.ramps import choices
from concordance.hub.muting.terms import Mutes
from concordance.wire.api import NodeCalibration
from tests.hub.made_up_epochs import CATALOGUE, open_question, record_for


def objection(was, now, *, mends, support=0.2, **terms):
    before, after = ([NodeCalibration("north", 1, each, None)] for each in (0.2, support))
    past = Past(nodes=before, limit=Sizes(*was))
    with mock.patch.object(worsening, "_sizes_of", return_value=Sizes(*now)):
        return asyncio.run(past.objection(None, None, after, mends=mends, **terms))


@pytest.mark.parametrize("mends", [True, False])
def test_a_sound_node_is_taken_back_when_calm_sets_are_traded_for_a_useful_bound(mends):
    assert not objection((12.5, 375), (24.8, 124.2), mends=mends)


@pytest.mark.parametrize("now", [(24.8, 375), (100, 124.2)])
def test_larger_sets_stop_a_night_but_not_a_missing_node_that_has_nothing_to_put_right(now):
    assert objection((12.5, 375), now, mends=False)
    assert not objection((12.5, 375), now, mends=True)
    assert "north" in str(objection((12.5, 375), now, mends=True, support=0.1))


@pytest.mark.parametrize(
    ("rank", "now", "support", "is_held_back"),
    [
        (3, (8.2, 10.9), 0.2, False),
        (4, (8.2, 10.9), 0.2, True),
        (3, (8.2, 18), 0.2, True),
        (3, (8.2, 10.9), 0.1, True),
    ],
)
def test_a_night_is_not_held_back_for_the_cautious_ramp_that_its_own_try_forces(
    rank, now, support, is_held_back
):
    before, after = ([NodeCalibration("north", 1, each, None)] for each in (0.2, support))
    past, draft = (
        Past(mock.Mock(rank=4), before, limit=Sizes(2.9, 17.4)),
        Epoch(mock.Mock(rank=rank), None),
    )
    with mock.patch.object(worsening, "_sizes_of", return_value=Sizes(*now)):
        assert bool(asyncio.run(past.objection(None, draft, after, mends=False))) == is_held_back


@pytest.mark.parametrize(
    ("last", "now", "is_held_back"),
    [
        ((8.2, 10.9), (8.3, 11), False),
        ((8.2, 10.9), (15, 16), True),
        ((8.2, 10.9), (8.3, 17.5), True),
        ((5, 12), (8.3, 12), True),  # small steps still can't add up
    ],
)
def test_nor_is_the_next_night_which_has_the_same_rank_and_ramp(last, now, is_held_back):
    nodes = [NodeCalibration("north", 1, 0.2, None)]
    epochs = mock.Mock(tables=mock.Mock(study=mock.AsyncMock(return_value=nodes)))
    epoch = Epoch(mock.Mock(rank=3, muted=(), suspended=(), accepted=(2.9, 17.4)), None)
    with mock.patch.object(worsening, "_sizes_of", side_effect=[Sizes(*last), Sizes(*now)]):
        past = asyncio.run(Past.of(epochs, epoch, is_unattended=True))
        assert bool(asyncio.run(past.objection(epochs, epoch, nodes, mends=False))) == is_held_back


def test_sound_notes_are_not_blamed_for_the_replies_that_the_hub_left_out():
    told = str(objection((12, 30), (375, 375), mends=False, support=0.1, silenced={"north"}))
    assert "--lag-days" in told and "mend" not in told and "much less" not in told


def test_no_node_is_taken_back_at_the_price_of_every_set():
    assert objection((12.5, 375), (375, 375), mends=True)


@pytest.mark.parametrize(
    ("was", "own", "keeps_the_ramp"),
    [
        ((12.5, 130), (24.8, 124), True),
        ((24.8, 124), (12.5, 375), True),
        ((12.5, 375), (24.8, 124), False),
    ],
)
@pytest.mark.parametrize("by_discount", [False, True])
def test_a_flip_of_the_ramp_is_undone_unless_it_gains(was, own, keeps_the_ramp, by_discount):
    dice = np.random.default_rng(0)
    calibration = Calibration((open_question(dice, 0),) * 500, catalogue=CATALOGUE)
    old, new = (
        replace(record_for(calibration), cap=cap, slope=slope, risk_parts=parts)
        for cap, slope, parts in choices(500)[:2]
    )
    new = replace(old, discounted=("node-0",)) if by_discount else new

    def choice(record):
        return record.ramp, record.discounted

    async def sizes_of(_, epoch):
        return Sizes(*(was if choice(epoch.record) == choice(old) else own))

    with mock.patch.object(worsening, "_sizes_of", sizes_of):
        past = Past(old, limit=Sizes(*was), bound=was[1])
        chosen = asyncio.run(past.steadied(None, Epoch(new, calibration)))
        assert not asyncio.run(past.objection(None, Epoch(chosen, calibration), [], mends=False))
    assert choice(chosen) == choice(old if keeps_the_ramp else new)


@pytest.mark.parametrize(("cause", "is_kept"), [("operator", True), ("down", False)])
def test_a_discount_is_kept_only_if_every_place_of_muting_can_still_be_used(cause, is_kept):
    """An operator's muting is saved unbuilt, so it could become an epoch that no hub can serve."""
    dice = np.random.default_rng(0)
    calibration = Calibration((open_question(dice, 0),) * 900, catalogue=CATALOGUE)
    plain = record_for(calibration, risk_parts=choices(900)[0][2])
    old = replace(plain, discounted=("node-0", "node-1"))
    new = Mutes().muting(["node-2"], cause, "", 0).applied_to(plain, 900)

    async def sizes_of(_, epoch):
        return Sizes(3, 10 if epoch.record.discounted else 14)

    with mock.patch.object(worsening, "_sizes_of", sizes_of):
        past = Past(old, limit=Sizes(3, 10), bound=10)
        chosen = asyncio.run(past.steadied(None, Epoch(new, calibration)))
    mutes = Mutes.of(chosen)
    mutes = mutes.muting(["node-3", "node-4"][: mutes.free_places(2)], "operator", "", 0)
    assert EpochRule(mutes.applied_to(chosen, 900), calibration).smallest_cutoff > 0
    assert bool(chosen.discounted) == is_kept


def nights_taken(sizes, muted):
    """An operator accepted (2, 3). A muting then made that `muted`, and each night has a size."""
    dice, nodes = np.random.default_rng(0), [NodeCalibration("north", 1, 0.2, None)]
    calibration = Calibration((open_question(dice, 0),) * 500, catalogue=CATALOGUE)
    record = replace(record_for(calibration), suspended=("south",))
    epochs = mock.AsyncMock(tables=mock.Mock(study=mock.AsyncMock(return_value=nodes)))
    now, made = Sizes(*muted), Sizes(2, 3)
    for size in sizes:
        epoch, draft = Epoch(record, calibration), Sizes(size, 1.5 * size)
        with mock.patch.object(worsening, "_sizes_of", side_effect=[now, made, draft]):
            past = asyncio.run(Past.of(epochs, epoch, is_unattended=True))
            if asyncio.run(past.objection(epochs, epoch, nodes, mends=False)):
                return
        record, now, made = past.noted_in(record, nodes), draft, draft
        yield size


def test_a_muting_excuses_what_it_costs_on_every_night_and_no_more():
    assert [*nights_taken([2.5, 3, 3.5, 4.5, 5.5], muted=(2, 3))] == [2.5, 3, 3.5]
    assert [*nights_taken([8, 8, 8, 11, 15], muted=(8, 12))] == [8, 8, 8, 11]
