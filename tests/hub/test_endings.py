"""Revoked tokens and erased diagnoses among the nodes' pages of removals."""

import asyncio
import shutil
from pathlib import Path

from concordance.hub.ledger import erasure_witness
from concordance.hub.ledger.removed_cases import RemovedCases, has_only_pages
from concordance.hub.ledger.standing import StandingOrders
from concordance.node.memory import PAGE_FILE, Memory
from concordance.wire.messages import HIGHEST_VERSION, Order


def test_a_stored_page_gives_its_ending_which_no_calibration_need_heed(tmp_path):
    shutil.copy(Path(__file__).parents[1] / "samples/removed-cases-1-endings", tmp_path / PAGE_FILE)
    removed = RemovedCases(StandingOrders(tmp_path), b"sample")
    assert removed.take(Memory("test", tmp_path).sealed)
    assert removed.has_ended("a token") and not removed.has_ended("a case")
    assert removed.among(["a token", "a case"], 1) == {"a case"}
    assert removed.stamps == {1_800_000_000_000_001}


def test_what_a_hub_of_0_5_0_revoked_or_erased_reaches_the_nodes_pages(tmp_path, monkeypatch):
    """It wrote these entries, and no endings. So does a hub that stops just after an erasure."""
    monkeypatch.setattr(erasure_witness, "_NOTE_EVERY_S", 0)
    orders, confirmations = StandingOrders(tmp_path), StandingOrders(tmp_path)
    orders.merge({"token/leaked": Order(7, None), "revoked-token/ab12": Order(7, "leaked")})
    erased, early, kept = "confirmed/a", "confirmed/b erased by ward", "confirmed/c"
    confirmations.merge(dict.fromkeys([erased, early], Order(HIGHEST_VERSION, None)))
    confirmations.merge({kept: Order(9, "gout")})
    removed = RemovedCases(orders, b"secret")

    async def run():
        running = asyncio.create_task(erasure_witness.ErasureWitness(confirmations, removed).run())
        for _ in range(6):
            await asyncio.sleep(erasure_witness._LOOK_EVERY_S)
        running.cancel()

    asyncio.run(run())
    (restored := RemovedCases(StandingOrders(tmp_path), b"secret")).take(removed.sealed)
    assert [*map(restored.has_ended, ["ab12", erased, early, kept])] == [True, True, False, False]


def test_what_a_nodes_certificate_showed_does_not_pass_for_the_replicas_orders(tmp_path):
    (orders := StandingOrders(tmp_path)).merge({"outlived/north/1": Order(2, "ab/2")})
    assert has_only_pages(orders)
    orders.merge({"member/north": Order(3, "admin")})
    assert not has_only_pages(orders)
