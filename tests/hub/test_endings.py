"""Revoked tokens and erased diagnoses among the nodes' pages of removals."""

import asyncio
import shutil
from pathlib import Path

from concordance.hub.ledger import erasure_witness
from concordance.hub.ledger.removed_cases import RemovedCases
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


def test_an_ending_marks_a_restored_draw_as_erased_so_that_it_is_not_excused(tmp_path):
    confirmations, removed = StandingOrders(tmp_path), RemovedCases(StandingOrders(tmp_path), b"")
    confirmations.merge(dict.fromkeys(["sampled/a", "sampled/b"], Order(0, '[0.25,""]')))
    removed.end(["confirmed/a"], 1)
    asyncio.run(erasure_witness.ErasureWitness(confirmations, removed).carry_out())
    assert confirmations.of("confirmed") == {"a": None}


def test_an_erasure_whose_hub_stopped_at_once_reaches_the_nodes_pages(tmp_path, monkeypatch):
    monkeypatch.setattr(erasure_witness, "_NOTE_EVERY_S", 0)
    orders, confirmations = StandingOrders(tmp_path), StandingOrders(tmp_path)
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
    assert [*map(restored.has_ended, [erased, early, kept])] == [True, False, False]
