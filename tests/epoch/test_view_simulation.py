"""The hubs' real epochs, orders and views, under seeded faults, with old disks at hubs and nodes.

python -m tests.epoch.test_view_simulation 0 200    # those seeds
"""

import asyncio
import copy
import sys
import tempfile
from collections import Counter
from pathlib import Path

import pytest

from concordance.epoch.views import Views
from tests.epoch.test_orders import FaultsAndOrders
from tests.epoch.test_simulation import endure
from tests.epoch.world import holds, simulate

NODES, BUDGET = 48, 8


class FaultsAndViews(FaultsAndOrders):
    """The budget of nodes lie, and as many others go back to old disks that look sound."""

    def __init__(self, world):
        super().__init__(world)
        self.forgetful, self.counts = world.nodes[-BUDGET:], world.counts
        self.memories = [copy.deepcopy(node.memory) for node in self.forgetful]
        for hub in world.hubs:
            self.old_disks[hub] = hub.copy_disk()

    async def strike(self):
        own = self.miss_a_write, self.miss_a_write, self.cut_power
        if self.random.random() < 0.3:
            await self.random.choice(own)(self.random.choice(self.world.hubs))
        else:
            await super().strike()
        self.check()

    def check(self):
        world = self.world
        voters = [hub for hub in world.hubs if hub.up and hub.currency.voting]
        without = sum(not holds(hub.orders, world.saved_orders) for hub in voters)
        assert without < world.majority, "P3: a majority vote without a saved order"

    async def cut_power(self, hub):
        """All but this one come back."""
        for each in self.world.hubs:
            await each.kill()
        for node in self.world.nodes:
            node.restart(wipe=False)
        for each in self.world.hubs:
            if each is not hub:
                each.start()
        await asyncio.sleep(3)
        self.counts["went on without one"] += all(
            e.currency.voting for e in self.world.hubs if e.up
        )

    async def miss_a_write(self, hub):
        """Its only holder that stays goes back to an old disk, and no node has it."""
        world = self.world
        await self.heal(hub)
        await asyncio.sleep(self.random.choice([0.1, 3, 3]))
        others = [each for each in world.hubs if each is not hub]
        self.random.shuffle(others)
        missing, leaving = others[: len(others) // 2], others[len(others) // 2 :]
        await self.copy_disk(hub) if not hub.lost_writes else None
        for each in missing:
            await each.kill()
        for has_nodes in True, False:
            for each in () if has_nodes else world.hubs:
                world.cut(each, world.nodes)
            self.labels += 1
            self.spawn(hub, hub.give({f"member/missed-{self.labels}": "admin"}, at_once=True))
            await asyncio.sleep(self.random.choice([0.05, 3, 3, 3]))
        for each in leaving:
            await each.kill()
        for node, memory in zip(self.forgetful, self.memories, strict=True):
            node.memory = copy.deepcopy(memory)
            node.restart(wipe=False)
        await self.lose_disk(hub)
        for each in missing:
            each.start()
        world.heal()
        await asyncio.sleep(3)


def run(folder, hubs, seed):
    async def story(world):
        world.counts = Counter()
        await endure(world, faults=30, kind=FaultsAndViews)
        assert all(holds(hub.orders, world.saved_orders) for hub in world.hubs)
        views = max(hub.viewing.views.view.number for hub in world.hubs)
        return world.counts + Counter(views=views, orders=len(world.saved_orders))

    shape = {"hubs": hubs, "nodes": NODES, "budget": BUDGET, "liars": BUDGET, "views": True}
    return simulate(story, folder, seed, **shape)


@pytest.mark.long
@pytest.mark.parametrize("seed", [1, 2])
def test_p3_p4_and_orders_hold_and_service_returns(tmp_path, seed):
    counts = run(tmp_path, 3, seed)
    assert counts["views"] > 5


@pytest.mark.long
def test_the_simulation_notices_replicas_that_ignore_who_was_left_out(tmp_path, monkeypatch):
    monkeypatch.setattr(Views, "_hold_all", lambda *_: True)
    with pytest.raises(AssertionError, match="P3"):
        for seed in range(10):
            run(tmp_path / str(seed), 3, seed)


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:])):
        with tempfile.TemporaryDirectory() as folder:
            try:
                said = dict(run(Path(folder), 5 if seed % 4 == 3 else 3, seed))
            except Exception as error:
                said = f"FAILED: {error!r}"
        print(seed, said, flush=True)
