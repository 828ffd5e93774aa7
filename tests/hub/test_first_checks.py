"""A plug-in's first replay check, where a whole vote may fill the sets."""

import asyncio
from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.hub.muting import outages
from concordance.hub.nodes import drift
from concordance.hub.nodes.drift import DriftCheck, replay_key
from concordance.hub.nodes.links import UNCHECKED
from concordance.hub.nodes.outcome import NodeState, Panel
from concordance.merge.rule import Rule
from tests.hub.benches import NAMES, make_bench
from tests.hub.test_drift import faithful, make_epoch
from tests.hub.test_slow_plug_ins import slowed


def start_checks(folder, deadline_ms):
    bench, (record, calibration) = make_bench(folder), make_epoch(1, "first", 9)
    record = replace(record, deadline_ms=deadline_ms)
    same = (replace(e, replies=e.replies[:1] * len(NAMES)) for e in calibration.cutoff)
    bench.record, bench.calibration = record, replace(calibration, cutoff=tuple(same))
    bench.replays = DriftCheck(bench.links, bench.fanout)
    bench.running = asyncio.create_task(bench.replays.run())

    async def prepare():
        await bench.replays.include(bench.record, bench.calibration)
        await bench.replays.wait_for_all(bench.record)

    bench.prepare = prepare
    bench.absence = lambda name: bench.links.absence(name, "fingerprint", replay_key(record))
    return bench


def test_a_first_calibration_waits_for_a_slower_plug_in(tmp_path):
    async def counted():
        bench = start_checks(tmp_path, 750)
        for name, delay_s in zip(NAMES, (0, 0, 0, 0.5), strict=True):
            slowed(bench.connect(name, faithful), delay_s)
        await bench.prepare()
        bench.running.cancel()
        return [name for name in NAMES if not bench.absence(name)]

    assert asyncio.run(counted()) == NAMES


def test_p1_a_new_hub_gives_a_slower_plug_in_a_whole_vote_during_its_first_replays(tmp_path):
    """At a budget of 1, in an epoch that other hubs already serve."""

    async def outcome():
        bench = start_checks(tmp_path, 750)
        bench.links.shown = SimpleNamespace(number=bench.record.number)
        for name in NAMES[:3]:
            bench.connect(name, faithful, runs_plugin=False)
        slowed(bench.connect("d", faithful), 0.7)
        await bench.prepare()
        panel = Panel(1, NAMES, ["fingerprint"] * 4, 1, 750, replay_key=replay_key(bench.record))
        await bench.links.wait_for_returning(panel)
        bench.running.cancel()
        asked = bench.calibration.cutoff[0].asked
        return await bench.fanout.ask(panel, asked.question, list(asked.candidates))

    served = asyncio.run(outcome())
    assert (served.answerable, served.named(NodeState.AWAY)) == (True, {"d"})
    # The first node hides the answer, so the plain rule would keep nothing.
    rule = Rule(np.full((4, 9), 1024, np.uint16), budget=1, rank=1)
    hidden = np.array([[0, 0], [1024, 0], [1024, 0], [0, 0]], np.uint16)
    kept, firm = rule.judge(hidden, [served.counted.index(None)])
    assert (kept & ~firm).tolist() == [True, False]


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
        including = asyncio.create_task(bench.prepare())
        if ending == "activation":
            assert not (await asyncio.wait([including], timeout=1))[0]
            bench.links.shown = SimpleNamespace(number=bench.record.number)
            bench.links.changes.notify()
        await asyncio.wait_for(including, 30)
        bench.running.cancel()
        return list(map(bench.absence, NAMES))

    assert asyncio.run(absences()) == [None, None, None, UNCHECKED]


def test_a_plug_in_in_its_first_replays_is_excused_for_a_while(tmp_path, monkeypatch):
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
        watch = outages.Outages(None, bench.links, SimpleNamespace(linked=list, majority=1))
        clock = SimpleNamespace(monotonic=iter([0, 115, 125, 3_000]).__next__)
        monkeypatch.setattr(outages, "time", clock)
        return [watch.away(panel) for _ in range(4)]

    assert asyncio.run(down()) == [[], [], [3], [3]]
