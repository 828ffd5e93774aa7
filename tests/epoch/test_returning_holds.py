"""An unsaved restriction that comes back with a copy of a lost disk takes its true place."""

import asyncio
import shutil
from collections import Counter
from contextlib import suppress
from itertools import count

import pytest

from concordance.hub.ledger.giving import Giving
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.refusal import HubRefusal
from tests.epoch.test_late_grants import BAR, KINDS, in_force
from tests.epoch.test_orders import calibrated, refusal
from tests.epoch.world import simulate, story

SOURCES = "an old disk", "a backup"


async def lose_disk(hub, label=""):
    """Returns a function that brings a copy of it back."""
    old_disk = hub.copy_disk()
    hub.back_up(backup := hub.folder.parent / f"backup{label}")
    await hub.restart(wipe=True)

    async def bring_back(source):
        await hub.kill()
        if source == "a backup":
            hub.restore(backup)
        await hub.restart(disk=old_disk if source == "an old disk" else None)

    return bring_back


@KINDS
@pytest.mark.parametrize("source", SOURCES)
def test_k3_a_refused_restriction_that_comes_back_undoes_no_later_grant(
    tmp_path, source, key, before, grant, restriction
):
    async def main(world):
        a, _, c = await calibrated(world)
        assert await a.give({key: grant})
        world.cut(c, world.hubs)
        assert await refusal(c.give({key: restriction}, at_once=True)) == "not_saved"
        for node in world.nodes:  # which may have stored it too, and would give it back at once
            world.cut(node, [c])
        await asyncio.sleep(1)
        for node in world.nodes:
            node.restart(wipe=True)
        bring_back = await lose_disk(c)
        assert await in_force(world, key) == grant
        assert await a.give({key: restriction}, at_once=True) and await a.give({key: grant})
        await bring_back(source)
        assert await in_force(world, key) == grant
        await c.giving.revision()
        assert await in_force(world, key) == grant and not a.orders.holds.open

    simulate(main, tmp_path)


@KINDS
def test_nor_does_one_that_a_late_node_brings_back(tmp_path, key, before, grant, restriction):
    async def main(world):
        a, b, c = await calibrated(world)
        late, *others = world.nodes
        assert await a.give({key: grant})
        kept = set(late.memory.names)
        world.cut(c, world.hubs)
        assert await refusal(c.give({key: restriction}, at_once=True)) == "not_saved"
        world.cut(late, [a, b])  # or they might read those pages at once
        late.restart(wipe=False)  # a new link gets the hub's pages, saved or not
        await asyncio.sleep(1)
        assert set(late.memory.names) != kept
        world.cut(late)
        await c.kill()
        await asyncio.sleep(1)
        for node in others:
            node.restart(wipe=True)
        await c.restart(wipe=True)
        world.cuts = world.pairs(late, world.hubs)
        await asyncio.sleep(5)
        assert a.orders.value_of(key) == grant
        assert await a.give({key: restriction}, at_once=True) and await a.give({key: grant})
        known = set(a.orders.entries)
        late.restart(wipe=False)
        assert await in_force(world, key) == grant
        assert any(each.startswith("held/") for each in a.orders.entries.keys() - known)
        await c.giving.revision()
        assert await in_force(world, key) == grant and not a.orders.holds.open

    simulate(main, tmp_path)


@pytest.mark.parametrize("source", SOURCES)
def test_a_restriction_that_comes_back_beats_a_grant_that_had_only_stalled(tmp_path, source):
    async def main(world):
        a, _, c = await calibrated(world)
        stalled = Attempt.new(await a.giving.revision())
        world.cut(c, world.hubs)
        assert await refusal(c.give({BAR: "admin"}, at_once=True)) == "not_saved"
        bring_back = await lose_disk(c)
        await a.give({BAR: None}, attempt=stalled)
        assert await in_force(world, BAR) is None
        await bring_back(source)
        assert await in_force(world, BAR) == "admin"

    simulate(main, tmp_path)


@story()
async def test_a_grant_is_not_acknowledged_if_the_nodes_missed_its_revision(world):
    a, _, _ = await calibrated(world)
    world.cut(a, world.nodes)
    attempt = Attempt.new(await a.giving.revision())
    world.heal()
    await asyncio.sleep(2)
    assert not await a.give({BAR: None}, attempt=attempt)
    assert await a.give({BAR: None})


@story()
async def test_an_equal_grant_that_lands_late_is_no_conflict_and_revives_no_hold(world):
    a, _, c = await calibrated(world)
    stalled = Attempt.new(await a.giving.revision())
    world.cut(c, world.hubs)
    assert await refusal(c.give({BAR: "admin"}, at_once=True)) == "not_saved"
    assert await a.give({BAR: None}) and await a.give({BAR: None}, attempt=stalled)
    assert await in_force(world, BAR) is None


class History:
    """Bars and lifts among random faults, judged only by what their callers saw, and when."""

    def __init__(self, world, key):
        self.world, self.key, self.random, self.time = world, key, world.random, count(1)
        self.stalled, self.copies = [], []
        self.last_bar = self.last_revision = self.last_acknowledged = self.surviving_bar = 0

    async def settle(self):
        self.world.heal()
        await asyncio.sleep(5)

    def strike(self, hub):
        """Any link may be down, whether between hubs or to the nodes."""
        world = self.world
        world.heal()
        if self.random.random() < 0.4:
            world.cut(self.random.choice(world.hubs), self.random.choice([None, world.hubs]))
        if self.random.random() < 0.2:
            world.cut(hub, world.nodes)

    async def bar(self, hub):
        self.world.cuts -= self.world.pairs(hub, self.world.nodes)
        self.world.cut(hub, self.world.hubs)
        self.last_bar, taken = next(self.time), 0
        try:
            await hub.give({self.key: "admin"}, at_once=True)
        except HubRefusal as unsaved:
            taken = self.last_bar * ("is in force" in str(unsaved))
        if taken and self.random.random() < 0.7:
            self.copies.append(await lose_disk(hub, f"-{self.key[-1]}-{taken}"))
        self.surviving_bar = max(self.surviving_bar, taken)  # each copy comes back in the end
        await self.settle()

    async def bar_unaware(self, hub):
        """At a hub that was cut off before a lift began, perhaps together with the nodes."""
        others = [each for each in self.world.hubs if each is not hub]

        def part(_):
            for each in (hub, *self.random.choice([(), self.world.nodes])):
                self.world.cut(each, others)

        await self.settle()
        await self.begin_lift(self.random.choice(others), part)
        await self.bar(hub)

    async def begin_lift(self, hub, strike=None):
        (strike or self.strike)(hub)
        with suppress(HubRefusal):
            attempt = Attempt.new(await hub.giving.revision())
            self.last_revision = next(self.time)
            self.stalled.append((self.last_revision, attempt))

    async def land_lift(self, hub):
        if self.stalled:
            self.strike(hub)
            began, attempt = self.stalled.pop(self.random.randrange(len(self.stalled)))
            with suppress(HubRefusal):
                if await hub.give({self.key: None}, attempt=attempt):
                    self.last_acknowledged = max(self.last_acknowledged, began)

    async def lift(self, hub):
        await self.begin_lift(hub)
        await self.land_lift(hub)

    async def bring_back(self, _):
        if self.copies:
            await self.settle()
            await self.copies.pop(0)(self.random.choice(SOURCES))
            await self.settle()

    async def play(self):
        steps = self.bar, self.bar_unaware, self.begin_lift, self.land_lift, self.lift
        for step in self.random.choices((*steps, self.bring_back), (2, 2, 1, 1, 2, 1), k=5):
            await step(self.random.choice(self.world.hubs))
        while self.stalled or self.copies:
            await (self.land_lift if self.stalled else self.bring_back)(self.world.hubs[0])
        await self.settle()
        if self.last_acknowledged > self.last_bar > 0:
            assert await in_force(self.world, self.key) is None, "undone: a later lift"
            return "lifted"
        if self.surviving_bar > self.last_revision > 0:
            assert await in_force(self.world, self.key) == "admin", "undone: a later bar"
            return "barred"
        return "either"


def histories(folder, seeds):
    async def main(world):
        await calibrated(world)
        return [await History(world, f"{BAR}{index}").play() for index in range(4)]

    outcomes = Counter()
    for seed in seeds:
        outcomes.update(simulate(main, folder / str(seed), seed))
        shutil.rmtree(folder / str(seed))
    return outcomes


@pytest.mark.long
def test_the_later_of_a_bar_and_a_lift_stands_in_random_histories(tmp_path):
    outcomes = histories(tmp_path, range(10))
    assert min(outcomes["lifted"], outcomes["barred"]) >= 3, outcomes


async def unheard_by_nodes(giving):
    await giving.plain_revision()
    return await giving._keeper.tick() - 1


@pytest.mark.long
@pytest.mark.parametrize("undone", ["lift", "bar"])
def test_the_histories_notice_a_revision_that_is_not_witnessed(tmp_path, monkeypatch, undone):
    if undone == "bar":
        monkeypatch.setattr(Giving, "revision", unheard_by_nodes)
    else:
        monkeypatch.setattr(Giving, "revision", Giving.plain_revision)
        monkeypatch.setattr("concordance.hub.ledger.giving.is_witnessed", bool)
    with pytest.raises(AssertionError, match=f"undone: a later {undone}"):
        histories(tmp_path, range(20))
