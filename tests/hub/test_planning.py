"""What a plan must remember of the confirmed cases, beyond its parent's period."""

import asyncio
import hashlib
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.record import ScoredQuestion
from concordance.hub.calibration import planning
from concordance.hub.calibration.planning import Planner
from concordance.hub.cases.confirmed_cases import from_files
from concordance.hub.consensus.archive import Epoch
from concordance.hub.ledger.confirmations import Sample
from concordance.hub.ledger.gate import Draw
from concordance.hub.ledger.standing import StandingOrders, key_of
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import CalibrationRequest, ConfirmedRequest
from concordance.wire.messages import Order
from tests.hub.test_editions import drawn
from tests.hub.test_extra_cases import CATALOGUE, FILE, rare

SAMPLED = [drawn(f"toe {ms}", "gout")._replace(time_ms=ms) for ms in range(400)]


def then(epoch, sampled=SAMPLED, sample=None, promotes=False, **terms):
    """The epoch that the request would make."""
    request, nodes = (
        CalibrationRequest(**terms),
        Mock(newest="v1", snapshots=(), fingerprints=["v1"]),
    )
    links = Mock(by_name=dict.fromkeys("abcde", nodes), absence=lambda *_: None)
    links.pins.removed_cases = Mock(stamps=(), among=lambda *_: (), new_stamp=lambda us: us)
    store, epochs = AsyncMock(), Mock(service="default", others=AsyncMock(return_value=[]))
    store.sample.between = lambda since, end, _: [e for e in sampled if since <= e.time_ms < end]
    store.sample.answers = lambda service: []
    store.sample, store.every_draw.return_value = sample or store.sample, sampled
    epochs.tables.compute = AsyncMock(side_effect=lambda work, *parts: work(*parts))
    config, orders = Mock(alpha=0.05, budget=1, deadline_ms=500), Mock(roster=lambda _: [*"abcde"])
    planner = Planner(config, orders, epochs, links, store)
    planner._cases_from_files = AsyncMock(side_effect=lambda epoch, _: from_files(epoch))
    plan = asyncio.run(planner.plan(request, lambda: request, epoch, epoch, promotes=promotes))
    scored = [ScoredQuestion(each, ()) for each in plan.questions.everything]
    return Epoch(replace(plan.outline, number=1), plan.questions.with_replies(scored))


def since(ms):
    return ConfirmedRequest(since_ms=ms)


def test_p1_nights_cannot_lose_most_confirmed_cases_at_once_or_by_steps():
    first = then(None, questions=FILE, catalogue=CATALOGUE, confirmed=since(0))
    night = then(first, if_changed=True, confirmed=since(150))
    for epoch in first, night, then(night, if_changed=True):
        with pytest.raises(HubRefusal, match="most of the confirmed cases"):
            then(epoch, if_changed=True, confirmed=since(250))
    assert then(then(night), if_changed=True, confirmed=since(250)).record.confirmed.cases == 150


def test_a_night_cannot_lose_the_confirmed_cases_that_prove_a_guide(monkeypatch):
    monkeypatch.setattr(planning, "frozen_ms_of", lambda *_: 1)  # as with a guide
    record, cases = then(None, questions=FILE, catalogue=CATALOGUE, confirmed=since(0))
    proven = Epoch(replace(record, confirmed=replace(record.confirmed, until_ms=0)), cases)
    with pytest.raises(HubRefusal, match="most of the confirmed cases"):
        then(proven, sampled=[], if_changed=True)
    assert then(proven, sampled=[]).record.confirmed is None


@pytest.mark.parametrize("later_chance", [0.25, 1e-9], ids=["quiet", "before a busy day"])
def test_a_case_is_not_removed_while_a_later_period_could_bring_its_copy(tmp_path, later_chance):
    first = then(None, questions=rare("boy", 1) + FILE, catalogue=CATALOGUE)
    leaving = next(e.asked for e in first.calibration.cutoff if "boy" in e.asked.question)
    sample = Sample(entries := StandingOrders(tmp_path))
    for id, chance in ("hub-1-0", 0.25), ("hub-2-0", later_chance):
        sample.take(id, msgspec.json.encode(Draw(chance, "cases")).decode())
    assert len(then(first, sample=sample, remove=[leaving.id]).calibration.cutoff) == len(FILE)
    confirmation = msgspec.json.encode(drawn(leaving.question, "pox").confirmation).decode()
    entries.merge({key_of("confirmed", "hub-1-0"): Order(1, confirmation)})
    with pytest.raises(HubRefusal, match="confirm --erase") as refusal:
        then(first, sample=sample, remove=[leaving.id])
    assert later_chance < 0.25 or "hub-1-0" in str(refusal.value)


def test_p1_extra_cases_end_with_a_period_however_its_file_came():
    first = then(None, questions=FILE, catalogue=CATALOGUE)
    confirmed = then(first, confirmed=ConfirmedRequest(newest=len(SAMPLED)))
    added = then(then(confirmed, extra_questions=rare("boy")), questions=FILE, add=True)
    assert (len(added.calibration.extra), len(then(added, questions=FILE).calibration.extra)) == (
        10,
        0,
    )


def test_p1_a_few_cases_from_a_file_do_not_keep_extra_ones_past_their_period():
    later = [drawn(f"knee {ms}", "gout")._replace(time_ms=ms) for ms in range(400, 800)]
    first = then(None, questions=FILE, catalogue=CATALOGUE)
    mixed = then(first, confirmed=ConfirmedRequest(newest=420), extra_questions=rare("boy"))
    epochs = (then(mixed, SAMPLED + later, confirmed=since(ms)) for ms in (0, 100, 400))
    assert [len(each.calibration.extra) for each in epochs] == [10, 10, 0]


def test_a_calibration_that_has_lost_confirmed_cases_keeps_its_bytes():
    (path,) = (Path(__file__).parents[1] / "samples/calibration-3-most-confirmed").iterdir()
    stored = decode_calibration(path.read_bytes())
    assert path.name.endswith(hashlib.sha256(b"".join(encode_calibration(stored))).hexdigest())
    assert stored.history.most_confirmed == 400
