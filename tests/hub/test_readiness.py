"""How a hub takes the outcomes of its own questions."""

import asyncio
from unittest.mock import MagicMock

from concordance.hub.answering import readiness as module
from concordance.hub.answering.readiness import Readiness


def test_a_proven_outage_ends_only_when_a_question_is_answered(monkeypatch):
    """Plug-ins that are too slow for any question are late for some, and decline others as busy."""
    monkeypatch.setattr(module, "_EVERY_S", 0.001)
    monkeypatch.setattr(module, "_question_like", lambda *_: "fever")
    epochs, links, answerer = MagicMock(), MagicMock(), MagicMock()
    panel = epochs.answering().panel
    panel.quorum, panel.budget, links.pins.is_behind = 1, 0, False
    links.present.return_value = {"a": MagicMock(confirmed=True)}
    answerer.failing.last_s = answerer.failing.questions.return_value = 0
    readiness, verdicts = Readiness(MagicMock(), epochs, None, links, answerer), []
    outcomes = ["busy", "late", "busy", "answered"]

    async def ask(*_):
        outcome = outcomes.pop(0)
        answerer.failing.keeps_refusing = outcome != "answered"
        asyncio.get_running_loop().call_soon(lambda: verdicts.append(not readiness.obstacle()))
        return outcome == "late"

    async def run():
        answerer.finds_too_many_missing, epochs.tables.drift.silent = ask, set()
        task = asyncio.create_task(readiness.run())
        while len(verdicts) < 4 and not task.done():
            await asyncio.sleep(0.01)
        task.cancel()

    asyncio.run(run())
    assert verdicts == [True, False, False, True]
