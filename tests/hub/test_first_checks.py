"""A plug-in's first replay check, where there is no spare place to cover it."""

import asyncio
from itertools import count
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from concordance.hub.nodes import drift
from concordance.hub.nodes.drift import DriftCheck, replay_key
from concordance.hub.nodes.links import UNCHECKED
from tests.hub.benches import NAMES, make_bench
from tests.hub.test_drift import faithful, make_epoch
from tests.hub.test_slow_plug_ins import slowed


def start_checks(folder, deadline_ms):
    bench, (record, calibration) = make_bench(folder), make_epoch(1, "first", 9)
    record = replace(record, deadline_ms=deadline_ms, spare=0)
    same = (replace(e, replies=e.replies[:1] * len(NAMES)) for e in calibration.cutoff)
    bench.record, bench.calibration = record, replace(calibration, cutoff=tuple(same))
    bench.replays = DriftCheck(bench.links, bench.fanout)
    bench.running = asyncio.create_task(bench.replays.run())
    bench.absence = lambda name: bench.links.absence(name, "fingerprint", replay_key(record))
    return bench


def test_p1_a_first_calibration_spends_no_budget_on_a_slower_plug_in(tmp_path):
    async def counted():
        bench = start_checks(tmp_path, 750)
        for name, delay_s in zip(NAMES, (0, 0, 0, 0.5), strict=True):
            slowed(bench.connect(name, faithful), delay_s)
        await bench.replays.include(bench.record, bench.calibration)
        bench.running.cancel()
        return [name for name in NAMES if not bench.absence(name)]

    assert asyncio.run(counted()) == NAMES


@pytest.mark.parametrize("ending", ["16 deadlines", "the longest wait", "activation"])
def test_a_node_that_never_finishes_blocks_no_epoch(tmp_path, monkeypatch, ending):
    """Once nodes have pinned the epoch, a hub that still waited could answer in none."""
    deadline_ms = 100 if ending == "16 deadlines" else 10_000
    if ending == "the longest wait":
        monkeypatch.setattr(drift, "_LONGEST_WAIT_S", 0.2)
    monkeypatch.setattr(drift, "_FEWEST_OWED", 10**9)
    calls = count()

    async def absences():
        bench = start_checks(tmp_path, deadline_ms)
        for name in NAMES[:3]:
            bench.connect(name, faithful, runs_plugin=False)
        bench.connect("d", lambda question: "failed" if next(calls) % 4 else faithful(question))
        including = asyncio.create_task(bench.replays.include(bench.record, bench.calibration))
        if ending == "activation":
            assert not (await asyncio.wait([including], timeout=1))[0]
            bench.links.shown = SimpleNamespace(number=bench.record.number)
            bench.links.changes.notify()
        await asyncio.wait_for(including, 30)
        bench.running.cancel()
        return list(map(bench.absence, NAMES))

    assert asyncio.run(absences()) == [None, None, None, UNCHECKED]
