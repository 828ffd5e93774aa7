"""What a hub tells nodes about who asked."""

import asyncio
from types import SimpleNamespace

from concordance.hub.nodes import callers
from concordance.wire.messages import Callers


def test_names_follow_later_and_go_to_no_old_or_quarantined_node(monkeypatch):
    monkeypatch.setattr(callers, "_EVERY_S", 0.01)

    async def run():
        told = asyncio.Queue()

        def link(name):
            channel = SimpleNamespace(send=lambda message: told.put_nowait((name, message)))
            return SimpleNamespace(keeps_record=name != "old", channel=channel)

        by_name = {name: link(name) for name in ("old", "hacked", "new")}
        links = SimpleNamespace(by_name=by_name, quarantined={"hacked"})
        names = callers.CallerNames(links, asyncio.get_running_loop())
        for id, account in enumerate(["ehr", "", "spot check", "ehr"]):
            names.note(account, id)
        assert told.empty()
        assert await told.get() == ("new", Callers({"ehr": [0, 3], "spot check": [2]}))
        assert told.empty()

    asyncio.run(run())
