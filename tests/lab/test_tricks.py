"""The chaos run's tricks with load reports reach a hub, though the liar runs no plug-in."""

import asyncio
from types import SimpleNamespace

from concordance.hub.nodes.outcome import NodeState, Panel
from concordance.lab.chaos.history import Script
from concordance.lab.chaos.tricks import TrickyLinks
from concordance.wire.messages import Standing
from tests.hub.benches import NAMES, make_bench


def test_a_liar_that_plays_busy_is_taken_for_busy(tmp_path):
    async def run():
        bench, panel = make_bench(tmp_path), Panel(1, NAMES, ["fingerprint"] * 4, 1, 20_000)
        *_, liar = (bench.connect(name, runs_plugin=False) for name in NAMES)

        def tell_hub(message):
            asyncio.get_running_loop().call_soon(bench.links.received, liar, [message])

        standing = Standing(None, True, ("fingerprint",), runs_plugin=False)
        script = Script("busy", frozenset(["why"]))
        tricky = TrickyLinks(SimpleNamespace(standing=lambda: standing), lambda: script)
        channel = SimpleNamespace(send=tell_hub, send_now=tell_hub)
        liar.send_now = lambda message: tricky.received(channel, [message])
        await bench.fanout.ask(panel, "why", ["x"])
        return await bench.fanout.ask(panel, "why", ["x"])

    assert asyncio.run(run()).named(NodeState.BUSY) == {"d"}
