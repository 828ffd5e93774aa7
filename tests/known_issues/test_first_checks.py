"""A plug-in's first replay check, where there is no spare place to cover it."""

import asyncio

import pytest
from msgspec.structs import replace

from concordance.hub.nodes.drift import DriftCheck, replay_key
from tests.hub.benches import NAMES, make_bench
from tests.hub.test_drift import faithful, make_epoch
from tests.hub.test_slow_plug_ins import slowed


@pytest.mark.xfail(raises=AssertionError, reason="a hub serves once a quorum has passed")
def test_a_first_calibration_spends_no_budget_on_a_slower_plug_in(tmp_path):
    async def counted():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "first", 9)
        record = replace(record, deadline_ms=750, spare=0)
        same = (replace(e, replies=e.replies[:1] * len(NAMES)) for e in calibration.cutoff)
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        for name, delay_s in zip(NAMES, (0, 0, 0, 0.5), strict=True):
            slowed(bench.connect(name, faithful), delay_s)
        await replays.include(record, replace(calibration, cutoff=tuple(same)))
        running.cancel()
        return [e for e in NAMES if not bench.links.absence(e, "fingerprint", replay_key(record))]

    assert asyncio.run(counted()) == NAMES
