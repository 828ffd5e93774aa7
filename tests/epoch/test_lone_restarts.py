"""How many of 40 nodes may restart while only one replica is up, as the operator's manual says."""

import asyncio

import pytest

from tests.epoch.test_orders import calibrated
from tests.epoch.world import simulate


@pytest.mark.parametrize(
    ("restarts", "hub_too", "epoch"),
    [(23, False, 1), (24, False, None), (8, True, 1), (9, True, None)],
)
def test_p4_a_lone_replica_answers_while_enough_nodes_remember(tmp_path, restarts, hub_too, epoch):
    async def main(world):
        a, b, lone = await calibrated(world)
        await a.kill()
        await b.kill()
        for node in world.nodes[:restarts]:
            node.restart()
        if hub_too:
            await lone.restart()
        await asyncio.sleep(5)
        assert await lone.ask_as("admin") == epoch

    simulate(main, tmp_path, nodes=40, budget=8, liars=0)
