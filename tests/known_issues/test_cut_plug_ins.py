"""The questions that pass while a plug-in's node dials again count towards muting it."""

import asyncio
import math

import pytest

from concordance.hub.nodes.outcome import Panel
from tests.hub.benches import make_bench


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a liar that hangs up looks the same")
def test_z4_a_node_in_doubt_is_not_blamed_for_the_first_moments_of_a_cut(tmp_path):
    async def run():
        bench, names = make_bench(tmp_path), [*"abcdefg"]
        panel = Panel(1, names, ["fingerprint"] * 7, 2, 5_000, replay_key=b"key", spare=1)
        for name in names:
            bench.connect(name)
            bench.links.record_verdict(bench.links.by_name[name], b"key", None)
        bench.links.by_name["a"].channel.close()
        bench.fanout._doubts.add("a", 0)  # it held a question when its link broke
        return await bench.fanout.ask(panel, "why", ["flu"])

    assert math.inf not in asyncio.run(run()).costs_ms()
