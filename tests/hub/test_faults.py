"""An error in a duty that reads what nodes send must not end the hub."""

import asyncio

import pytest

from concordance.hub import faults
from concordance.hub.app import Hub
from concordance.hub.audit.collecting import Collector
from concordance.hub.audit.refills import Refills
from concordance.hub.http.status import status_of
from concordance.hub.muting.driver import Muting
from concordance.hub.muting.outages import Outages
from concordance.hub.nodes.drift import DriftCheck
from concordance.hub.nodes.enrolling import Enrolling
from concordance.hub.nodes.links import NodeLinks
from tests.hub.benches import until

PARTS = NodeLinks, DriftCheck, Muting, Outages, Collector, Refills, Enrolling


@pytest.mark.quick
def test_a_duty_that_fails_is_logged_alerted_and_started_again(make_cluster, monkeypatch, caplog):
    config, starts = make_cluster(start=False, hubs=1).config("hub-0"), []
    monkeypatch.setattr(faults, "_failed_s", {})

    async def fail_once(part, *arguments):
        starts.append(type(part))
        if starts.count(type(part)) == 1:
            raise TypeError("unforeseen")

    for part in PARTS:
        monkeypatch.setattr(part, "run", fail_once)

    async def main():
        hub, stopping = Hub(config), asyncio.Event()
        running = asyncio.create_task(hub.run(stopping))
        await until(lambda: running.done() or len(starts) == 2 * len(PARTS))
        assert not running.done()
        alerts = status_of(hub.parts).alerts
        stopping.set()
        await running
        return alerts

    (alert,) = (each for each in asyncio.run(main()) if each.startswith("internal_error"))
    assert "replaying cases" in alert
    assert caplog.text.count("TypeError: unforeseen") == len(PARTS)
    monkeypatch.setattr(faults, "_ALERT_S", 0)
    assert faults.alert() is None
