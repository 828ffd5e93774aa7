"""Forty members, eight of them lying, and three or five hubs, under seeded faults of every kind.

The world checks P3 and P4 as it goes. A failure's seed is in the test's name.
"""

import asyncio
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.node.pin import Pin
from tests.epoch.world import simulate

LIARS = 8


class Faults:
    def __init__(self, world):
        self.world, self.random = world, world.random
        self.old_disks, self.tasks, self.labels = {}, [], 0

    def spawn(self, hub, coroutine):
        async def attempt():
            with suppress(ConcordanceError):
                await coroutine

        self.tasks.append(hub.spawn(attempt()))

    async def calibrate(self, hub):
        self.labels += 1
        if hub.up:
            self.spawn(hub, hub.calibrate(f"round {self.labels}"))

    async def race(self, hub):
        for each in self.world.hubs:
            await self.random.choice([self.calibrate, self.mute])(each)

    async def mute(self, hub):
        if hub.up and (saved := hub.epochs._loaded.get(hub.replication.saved)):
            self.spawn(hub, hub.derive(saved["default"]))

    async def change_members(self, hub):
        names = [node.name for node in self.world.nodes]
        self.world.members = names[:LIARS] + self.random.sample(names[LIARS:], 40 - LIARS)
        await self.calibrate(hub)

    async def kill(self, hub):
        await hub.kill()

    async def restart(self, hub):
        await hub.restart()

    async def copy_disk(self, hub):
        self.old_disks[hub] = hub.copy_disk()

    async def lose_disk(self, hub):
        lost = {hub, *(each for each in self.world.hubs if each.lost_writes)}
        if len(lost) < self.world.majority:
            await hub.restart(wipe=True, disk=self.random.choice([None, self.old_disks.get(hub)]))

    async def break_disk(self, hub):
        hub.disk_fails, hub.good_fsyncs = True, self.random.randrange(12)

    async def pause(self, hub):
        self.world.pause(hub)

    async def cut(self, hub):
        self.world.cut(hub, self.random.choice([self.world.hubs, None]))

    async def cut_one_way(self, hub):
        self.world.cuts.add((hub, self.random.choice(self.world.hubs)))

    async def strand(self, hub):
        """Leave a hub alone with nodes that have forgotten their pins."""
        nodes = self.random.sample(self.world.nodes, self.random.choice([16, 24, 48, 48]))
        others = [each for each in self.world.hubs if each is not hub]
        self.world.cut(hub)
        await self.calibrate(self.random.choice(others))
        await asyncio.sleep(1)
        for node in nodes:
            self.world.cuts -= self.world.pairs(node, [hub])
            self.world.cut(node, others)
            node.restart()

    async def restart_nodes(self, hub):
        for node in self.random.sample(self.world.nodes, self.random.choice([1, 9, 24, 48])):
            node.restart()

    async def heal(self, hub):
        for each in self.world.hubs:
            each.disk_fails = False
            if not each.up:
                each.start()
        self.world.heal()

    async def strike(self):
        kinds = [
            *(self.kill, self.restart, self.lose_disk, self.lose_disk, self.copy_disk),
            *(self.break_disk, self.pause, self.cut, self.cut_one_way, self.strand),
            *(self.calibrate, self.calibrate, self.race, self.mute, self.change_members),
            *(self.restart_nodes, *[self.heal] * 6),
        ]
        await self.random.choice(kinds)(self.random.choice(self.world.hubs))


async def endure(world, faults=60, kind=Faults):
    chaos = kind(world)
    world.members = world.members[:40]
    await world.hubs[0].calibrate("first")
    for _ in range(faults):
        await chaos.strike()
        await asyncio.sleep(world.random.choice([0.005, 0.05, 0.3, 2]) * world.random.random())
        chaos.tasks += [hub.spawn(hub.ask()) for hub in world.hubs if hub.up]
    await chaos.heal(None)
    for outcome in await asyncio.gather(*chaos.tasks, return_exceptions=True):
        if isinstance(outcome, Exception):
            raise outcome
    await asyncio.sleep(10)
    final = await world.agreed()
    assert [await hub.ask() for hub in world.hubs] == [final.number] * len(world.hubs)
    assert final.number >= world.highest_seen
    for record in world.acknowledged:
        assert (await world.hubs[0].epochs.load(record.number))[0] == record
    assert (await world.hubs[-1].calibrate("last")).acknowledged
    return world.answers, len(world.acknowledged), world.bytes_sent


def run(folder, hubs, seed):
    return simulate(endure, folder, seed, hubs=hubs, nodes=48, budget=8, liars=LIARS)


@pytest.mark.parametrize("hubs", [3, 5])
@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(1, 40))]
)
def test_p3_p4_hold_under_faults_and_service_returns_after_them(tmp_path, hubs, seed):
    answers, _, _ = run(tmp_path, hubs, seed)
    assert answers > hubs  # so some were given while the faults went on


@pytest.mark.long
def test_a_seed_gives_the_same_run_in_any_process(tmp_path):
    script = "import sys, pathlib, tests.epoch.test_simulation as t;"
    script += "print(t.run(pathlib.Path(sys.argv[1]), 5, 0))"
    first, second = (
        subprocess.check_output(
            [sys.executable, "-c", script, tmp_path / salt],
            cwd=Path(__file__).parents[2],
            env={**os.environ, "PYTHONHASHSEED": salt},
        )
        for salt in "12"
    )
    assert first == second


@pytest.mark.long
def test_the_simulation_notices_nodes_that_count_without_being_confirmed(tmp_path, monkeypatch):
    monkeypatch.setattr(Pin, "confirmed", True)
    with pytest.raises(AssertionError, match="P4"):
        for seed in range(20):
            run(tmp_path / str(seed), 3, seed)
