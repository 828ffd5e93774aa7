"""Real `Epochs` and `Pin`s on a simulated clock and network, with real files for disks.

The world checks P3, P4 and the invariant of orders by itself, at every answer and acknowledgement.
"""

import asyncio
import errno
import os
import random
from collections import deque
from unittest import mock

from concordance.epoch.state import entry_of
from concordance.hub.ledger.standing import StandingOrders
from tests import unsynced
from tests.epoch.actors import Hub, Node
from tests.epoch.builders import make_consortium
from tests.epoch.clock import SimulatedLoop


def simulate(story, folder, seed=0, **shape):
    """Run `story(world)` to its end, with every hub started."""
    world = World(folder, seed, **shape)

    async def main():
        asyncio.get_running_loop().set_exception_handler(world.note_exception)
        for hub in world.every_hub:
            hub.start()
        result = await story(world)
        for hub in world.every_hub:
            await hub.kill()
        assert not world.exceptions, f"seed {seed}: {world.exceptions}"
        return result

    with (
        mock.patch("os.fsync", world.fsync),
        mock.patch("sqlite3.connect", unsynced.open_database),
        mock.patch("secrets.token_hex", lambda size: world.random.randbytes(size).hex()),
        asyncio.Runner(loop_factory=lambda: SimulatedLoop(world.random)) as runner,
    ):
        return runner.run(main())


def story(**shape):
    """Turn `async def test(world)` into a test."""

    def decorate(function):
        def test(tmp_path):
            simulate(function, tmp_path, **shape)

        return test

    return decorate


def holds(orders, entries):
    held = orders.entries
    return all(key in held and held[key].version >= each.version for key, each in entries.items())


class World:
    def __init__(
        self, folder, seed, hubs=3, nodes=4, budget=1, liars=0, answering=0, bridge_s=0, views=False
    ):
        self.has_views = views
        self.random = random.Random(seed)
        self.consortium, keys = make_consortium(hubs)
        self.hubs = [Hub(self, name, key, folder / name) for name, key in keys.items()]
        names = [f"answering-{index}" for index in range(answering)]
        self.answering = [Hub(self, name, None, folder / name) for name in names]
        self.every_hub = self.hubs + self.answering
        self.nodes = [Node(self, f"node-{index}", index < liars) for index in range(nodes)]
        self.members, self.budget = [node.name for node in self.nodes], budget
        self.bridge_s = bridge_s
        self.majority = hubs // 2 + 1
        self.cuts = set()  # (sender, receiver): messages are lost, and the sender can tell
        self.stalls = set()  # (sender, receiver): messages wait, and the sender cannot tell
        self.highest_seen = 0
        self.digests = {}
        self.acknowledged = []
        self.orders = {}  # the acknowledged ones
        self.saved_orders = {}
        self.given = {}  # each key's highest version, even if that write then failed
        self.answers = 0
        self.bytes_sent = 0
        self.exceptions = []
        self._queues = {}

    def note_exception(self, loop, context):
        self.exceptions.append(context.get("exception") or context)

    def fsync(self, descriptor):
        inode = os.fstat(descriptor).st_ino
        for hub in self.every_hub:
            if hub.disk_fails and inode in {path.stat().st_ino for path in hub.folder.rglob("*")}:
                hub.good_fsyncs -= 1
                if hub.good_fsyncs < 0:
                    raise OSError(errno.EIO, os.strerror(errno.EIO))

    def linked(self, sender, receiver):
        return sender.up and receiver.up and (sender, receiver) not in self.cuts

    def post(self, sender, receiver, deliver):
        """In order on one link. What a hub sent may still arrive after it has died."""
        if self.linked(sender, receiver):
            queue = self._queues.setdefault((sender, receiver), deque())
            queue.append((receiver.life, deliver))
            if len(queue) == 1:
                self._carry_later(sender, receiver)

    def _carry_later(self, sender, receiver):
        delay_s = 0.1 if (sender, receiver) in self.stalls else self.random.expovariate(1 / 0.003)
        asyncio.get_running_loop().call_later(delay_s, self._carry, sender, receiver)

    def _carry(self, sender, receiver):
        queue = self._queues[sender, receiver]
        if (sender, receiver) not in self.stalls:
            life, deliver = queue[0]
            if receiver.up and receiver.life == life:
                deliver()
            queue.popleft()
        if queue:
            self._carry_later(sender, receiver)

    def pairs(self, one, others=None):
        others = [*self.every_hub, *self.nodes] if others is None else others
        return {pair for other in others for pair in ((one, other), (other, one))}

    def cut(self, one, others=None):
        self.cuts |= self.pairs(one, others)

    def pause(self, hub):
        self.stalls |= self.pairs(hub)

    def heal(self):
        self.cuts, self.stalls = set(), set()
        for hub in self.every_hub:
            hub.greet()

    async def until(self, condition, timeout_s=60, poll_s=0.01):
        async with asyncio.timeout(timeout_s):
            while not condition():
                await asyncio.sleep(poll_s)

    async def agreed(self, timeout_s=60):
        """Wait until every live hub serves one epoch, and replicas vouch. Returns its record."""
        live = [hub for hub in self.hubs if hub.up]

        def is_agreed():
            views = {(hub.epoch, entry_of(hub.state.settled), hub.state.written) for hub in live}
            epoch, settled, written = views.pop()
            vouch = all(hub.replication.voting and hub.replication.announcement[1] for hub in live)
            follow = all(hub.epoch == epoch for hub in self.answering if hub.up)
            return (
                not views
                and follow
                and vouch
                and settled == written
                and epoch == settled.number > 0
            )

        await self.until(is_agreed, timeout_s)
        return live[0].epochs.active.record

    def check_durable(self, record):
        keepers = sum(hub.lost_writes or hub.has(record) for hub in self.hubs)
        assert keepers >= self.majority, f"P3: epoch {record.number} is on {keepers} disks"

    def note_orders(self, entries, is_acknowledged):
        """An operator was told that these orders are saved."""
        keepers = sum(
            hub.lost_writes or holds(StandingOrders(hub.folder), entries) for hub in self.hubs
        )
        assert keepers >= self.majority, f"orders: {entries} is on {keepers} disks"
        for known in (self.saved_orders, *[self.orders] * is_acknowledged):
            for key, entry in entries.items():
                known[key] = max(known.get(key, entry), entry, key=lambda each: each.version)

    def check_orders(self, hub, acknowledged):
        assert holds(hub.orders, acknowledged), f"orders: {hub.name} acted without one"

    def check_one_digest(self, entry):
        first = self.digests.setdefault(entry.number, entry.digest)
        assert first == entry.digest, f"P3: epoch {entry.number} has two records"
