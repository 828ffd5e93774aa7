"""Callers' erasures of answers that are not on record, on a simulated clock and network."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from concordance.hub.config import TokenEntry
from concordance.hub.http.confirming import Confirming
from concordance.hub.ledger import early_erasures
from concordance.hub.refusal import HubRefusal
from concordance.wire.messages import Order
from tests.hub.test_confirmation_store import GOUT, run


@pytest.mark.parametrize(
    ("caller", "asker", "is_erased"),
    [
        ("ward", "ward", True),
        ("ward", "ward:nurse", True),
        ("clinic", "ward", False),
        ("north/nurse", "north/doctor", False),
    ],
)
def test_one_erases_only_its_own_callers_confirmation(tmp_path, caller, asker, is_erased):
    async def story(a, b, c):
        await a.store.read_majority()
        assert await a.store.erase_if_asked_by("first", caller)
        restored = msgspec.json.encode(replace(GOUT, asker=asker)).decode()
        b.store._entries.merge({"confirmed/first": Order(1, restored)})
        await asyncio.sleep(5)
        for hub in a, b, c:
            assert hub.store.is_erased("first") == is_erased
            assert hub.files_hold(GOUT.question.encode()) != is_erased

    run(tmp_path, 0, story)


def test_they_are_final_and_each_caller_has_only_so_many(tmp_path, monkeypatch):
    monkeypatch.setattr(early_erasures, "MOST_OF_AN_ACCOUNT", 2)

    async def story(a, b, c):
        await a.store.read_majority()
        ids = "first", "second erased by clinic:", "third", "first"
        kept = [await a.store.erase_if_asked_by(each, "ward") for each in ids]
        assert kept == [True, True, False, True]
        assert await a.store.erase_if_asked_by("third", "clinic")
        await b.confirm("third")
        with pytest.raises(HubRefusal, match="which is final"):
            await b.confirm("first")

    run(tmp_path, 0, story)


def test_an_admins_mistyped_id_is_known_as_such_past_that_limit_too(tmp_path, monkeypatch):
    monkeypatch.setattr(early_erasures, "MOST_OF_AN_ACCOUNT", 1)

    async def story(a, b, c):
        await a.store.read_majority()
        admin, confirming = TokenEntry("admin", "admin", "a" * 64), SimpleNamespace(_store=a.store)
        for each in "first", "second":
            assert await Confirming._erase_early(confirming, each, admin)
            assert a.store.is_erased(each) and a.store.was_erased_early(each)

    run(tmp_path, 0, story)
