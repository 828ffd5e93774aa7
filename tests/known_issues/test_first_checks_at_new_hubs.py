"""A hub's first replay check of a plug-in in an epoch that is already served, with no spare."""

import asyncio
from types import SimpleNamespace

import pytest

from concordance.hub.nodes.drift import replay_key
from concordance.hub.nodes.outcome import Panel
from tests.hub.benches import NAMES
from tests.hub.test_drift import faithful
from tests.hub.test_first_checks import start_checks
from tests.hub.test_slow_plug_ins import slowed


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it waits for only one deadline")
def test_a_new_hub_spends_no_budget_on_a_slower_plug_in(tmp_path):
    async def counted():
        bench = start_checks(tmp_path, 750)
        bench.links.shown = SimpleNamespace(number=bench.record.number)
        for name in NAMES[:3]:
            bench.connect(name, faithful, runs_plugin=False)
        slowed(bench.connect("d", faithful), 0.7)
        await bench.replays.include(bench.record, bench.calibration)
        panel = Panel(1, NAMES, ["fingerprint"] * 4, 1, 750, replay_key=replay_key(bench.record))
        await bench.links.wait_for_returning(panel)
        bench.running.cancel()
        return list(bench.links.present(panel))

    assert asyncio.run(counted()) == NAMES
