"""How a hub takes the outcomes of its own questions."""

import asyncio
from collections import Counter
from unittest.mock import MagicMock

import pytest

from concordance.hub import faults
from concordance.hub.answering import readiness as module
from concordance.hub.answering.readiness import Readiness
from concordance.hub.refusal import HubRefusal

FAILURES = {
    "b": HubRefusal("overloaded", "busy"),
    "l": HubRefusal("too_many_missing", "late", missing=["a"]),
    "x": RuntimeError("a mistake"),
}


@pytest.mark.parametrize(
    ("outcomes", "verdicts"),
    [
        # Plug-ins that are too slow for any question are late for some, and too busy for others.
        ("blb.........", "+--+++++++++"),
        ("l.l.........", "-+--------++"),
        ("..........", "++++++++++"),
        ("xx.........", "----------+"),
    ],
    ids=["busy", "now and then", "a caller's fault", "an exception"],
)
def test_a_hub_goes_by_its_last_ten_rehearsals_and_then_stops(monkeypatch, outcomes, verdicts):
    monkeypatch.setattr(module, "_EVERY_S", 0.001)
    monkeypatch.setattr(module, "_question_like", lambda *_: "fever")
    monkeypatch.setattr(faults, "_failed_s", {})
    epochs, links, answerer = MagicMock(), MagicMock(), MagicMock()
    panel = epochs.answering().panel
    panel.quorum, panel.budget, links.pins.is_behind = 1, 0, False
    links.present.return_value = {"a": MagicMock(confirmed=True)}
    failing, epochs.tables.drift.silent = answerer.failing, set()
    failing.refusals, failing.last_s, failing.questions.return_value = Counter(), 0, 0
    readiness, seen = Readiness(MagicMock(), epochs, None, links, answerer), []
    left = iter(outcomes)

    async def answer(question):
        asyncio.get_running_loop().call_soon(lambda: seen.append("+-"[bool(readiness.obstacle())]))
        if failure := FAILURES.get(next(left, ".")):
            raise failure

    async def run():
        answerer.answer = answer
        readiness.note_failure()
        task = asyncio.create_task(readiness.run())
        while readiness._owed and not task.done():
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.05)
        task.cancel()

    asyncio.run(run())
    assert "".join(seen).startswith(verdicts) and len(seen) <= len(verdicts) + 1


def test_a_new_epoch_makes_no_hub_ready_before_a_rehearsal_is_answered(monkeypatch):
    monkeypatch.setattr(module, "_question_like", lambda *_: "fever")
    answerer, seen, failures = MagicMock(), [], [None, FAILURES["l"]]
    readiness = Readiness(MagicMock(), MagicMock(), None, MagicMock(), answerer)

    async def answer(question):
        seen.append(bool(readiness._failures()))
        if failure := failures.pop():
            raise failure

    answerer.answer = answer
    for _ in range(2):
        asyncio.run(readiness._rehearse(MagicMock()))
    assert seen == [False, True] and not readiness._failures()
