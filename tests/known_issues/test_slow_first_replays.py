"""A plug-in that replies to every replay, but slowly, looks like a node that is down."""

import asyncio
from types import SimpleNamespace

import pytest

from concordance.hub.muting.outages import Outages
from concordance.hub.nodes.drift import replay_key
from concordance.hub.nodes.links import UNCHECKED
from concordance.hub.nodes.outcome import Panel
from tests.hub.benches import NAMES
from tests.hub.test_drift import faithful
from tests.hub.test_first_checks import start_checks
from tests.hub.test_slow_plug_ins import slowed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any excuse must have a bound")
def test_a_plug_in_that_is_busy_with_its_first_replays_is_not_counted_as_down(tmp_path):
    async def down():
        bench = start_checks(tmp_path, 750)
        bench.links.shown = SimpleNamespace(number=bench.record.number)
        for name in NAMES[:3]:
            bench.connect(name, faithful, runs_plugin=False)
        slowed(bench.connect("d", faithful), 0.7)
        await bench.prepare()
        bench.running.cancel()
        if [bench.absence(name) for name in NAMES] != [None, None, None, UNCHECKED]:
            pytest.fail("the plug-in alone should still be in its check")
        panel = Panel(1, NAMES, ["fingerprint"] * 4, 1, 750, replay_key=replay_key(bench.record))
        return Outages(None, bench.links, SimpleNamespace(linked=list, majority=1)).away(panel)

    assert asyncio.run(down()) == []
