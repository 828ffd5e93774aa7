"""The pump's thread may be short of processor time, and no node is to blame for that."""

import asyncio
import time
from functools import partial
from random import Random

import pytest

from concordance.hub.nodes.outcome import Panel
from tests.epoch.clock import SimulatedLoop
from tests.hub.benches import NAMES, make_bench

DELAY_S = 0.05  # five timers, and too short to be taken for a standstill


@pytest.mark.parametrize(
    ("late_step", "pump_says", "missing"),
    [("send_now", "when_sent", []), ("reply", "when_read", []), ("reply", "carry", ["d"])],
    ids=["the last write is late", "the last read is late", "the node itself is late"],
)
def test_p1_a_node_is_passed_over_only_for_its_own_delay(
    tmp_path, monkeypatch, late_step, pump_says, missing
):
    async def main():
        loop, bench = asyncio.get_running_loop(), make_bench(tmp_path)
        monkeypatch.setattr(time, "monotonic", loop.time)
        panel = Panel(1, NAMES, [""] * 4, 1, 400, slack=1, has_useful_bound=True)
        *_, last = (bench.connect(name, runs_plugin=False) for name in NAMES)
        for _ in range(2):  # so that each node has a timer
            await bench.fanout.ask(panel, "why", ["x"])
            await asyncio.sleep(0.2)
        for owner, name in (last, late_step), (bench.fanout._pump, pump_says):
            setattr(owner, name, partial(loop.call_later, DELAY_S, getattr(owner, name)))
        return (await bench.fanout.ask(panel, "why", ["x"])).without_reply()

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
        assert runner.run(main()) == missing
