"""Real `Replication`s and `Pin`s on a simulated clock and network, with real files for disks.

The world checks P3 and P4 by itself, at every announcement, answer and acknowledgement.
"""

import asyncio
import errno
import os
import random
import shutil
from collections import deque
from unittest import mock

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from concordance.epoch import fence
from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    EpochRecord,
    Member,
    ScoredQuestion,
    digest,
)
from concordance.epoch.state import Entry, entry_of
from concordance.epoch.store import Store, calibration_name, record_name, records_among
from concordance.hub.replication import Replication
from concordance.node.pin import Pin
from concordance.wire.consortium import Consortium, HubEntry
from tests.epoch.clock import SimulatedLoop

DEADLINE_S = 0.4


def make_calibration(label, questions=3, nodes=4, candidates=2):
    texts = tuple(f"candidate {index}" for index in range(candidates))
    scored = (
        ScoredQuestion(
            CalibrationQuestion(f"{label} {index}", texts, 0),
            tuple(
                ((index + node) % 1024).to_bytes(2, "little") * candidates for node in range(nodes)
            ),
        )
        for index in range(questions)
    )
    return Calibration(tuple(scored), ())


def make_draft(calibration, members, budget):
    return EpochRecord(
        number=0,
        parent=0,
        members=tuple(Member(name, "fingerprint") for name in members),
        budget=budget,
        alpha=0.05,
        rank=1,
        deadline_ms=400,
        power=1,
        strict=False,
        muted=(),
        calibration_digest=digest(calibration),
    )


def make_consortium(hubs):
    keys = {
        f"hub-{index}": Ed25519PrivateKey.from_private_bytes(bytes([index]) * 32)
        for index in range(hubs)
    }
    entries = (
        HubEntry(
            name, "localhost:1", "http://localhost:2", key.public_key().public_bytes_raw().hex()
        )
        for name, key in keys.items()
    )
    return Consortium("test", tuple(entries)), keys


def simulate(story, folder, seed=0, **shape):
    """Run `story(world)` to its end, with every hub started."""
    world = World(folder, seed, **shape)

    async def main():
        asyncio.get_running_loop().set_exception_handler(world.note_exception)
        for hub in world.hubs:
            hub.start()
        result = await story(world)
        for hub in world.hubs:
            await hub.kill()
        assert not world.exceptions, f"seed {seed}: {world.exceptions}"
        return result

    with (
        mock.patch("os.fsync", world.fsync),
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


class World:
    def __init__(self, folder, seed, hubs=3, nodes=4, budget=1, liars=0):
        self.random = random.Random(seed)
        self.consortium, keys = make_consortium(hubs)
        self.hubs = [Hub(self, name, key, folder / name) for name, key in keys.items()]
        self.nodes = [Node(self, f"node-{index}", index < liars) for index in range(nodes)]
        self.members, self.budget = [node.name for node in self.nodes], budget
        self.majority = hubs // 2 + 1
        self.cuts = set()  # (sender, receiver): messages are lost, and the sender can tell
        self.stalls = set()  # (sender, receiver): messages wait, and the sender cannot tell
        self.highest_seen = 0
        self.digests = {}
        self.acknowledged = []
        self.answers = 0
        self.bytes_sent = 0
        self.exceptions = []
        self._queues = {}

    def note_exception(self, loop, context):
        self.exceptions.append(context.get("exception") or context)

    def fsync(self, descriptor):
        inode = os.fstat(descriptor).st_ino
        for hub in self.hubs:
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
        others = [*self.hubs, *self.nodes] if others is None else others
        return {pair for other in others for pair in ((one, other), (other, one))}

    def cut(self, one, others=None):
        self.cuts |= self.pairs(one, others)

    def pause(self, hub):
        self.stalls |= self.pairs(hub)

    def heal(self):
        self.cuts, self.stalls = set(), set()
        for hub in self.hubs:
            hub.greet()

    async def until(self, condition, timeout_s=60, poll_s=0.01):
        async with asyncio.timeout(timeout_s):
            while not condition():
                await asyncio.sleep(poll_s)

    async def agreed(self, timeout_s=60):
        """Wait until every live hub votes, vouches for and serves one epoch. Returns its record."""
        live = [hub for hub in self.hubs if hub.up]

        def is_agreed():
            views = {(hub.epoch, entry_of(hub.state.settled), hub.state.written) for hub in live}
            epoch, settled, written = views.pop()
            vouch = all(hub.replication.announcement[1] for hub in live)
            return not views and vouch and settled == written and epoch == settled.number > 0

        await self.until(is_agreed, timeout_s)
        return live[0].replication.active[0]

    def check_durable(self, record):
        """A disk lost since may have got back only a later epoch so far."""
        keepers = sum(
            hub.lost_writes
            or hub.has(record)
            or hub.store.read_state().written.number > record.number
            for hub in self.hubs
        )
        assert keepers >= self.majority, f"P3: epoch {record.number} is on {keepers} disks"

    def check_one_digest(self, entry):
        first = self.digests.setdefault(entry.number, entry.digest)
        assert first == entry.digest, f"P3: epoch {entry.number} has two records"


class Node:
    def __init__(self, world, name, lies):
        self.world, self.name, self.lies = world, name, lies
        self.up, self.life = True, 0
        self.pin = Pin(len(world.hubs))

    def restart(self):
        self.up, self.life, self.pin = True, self.life + 1, Pin(len(self.world.hubs))
        for hub in self.world.hubs:
            hub.pins.pop(self, None)
            hub.announce(self)

    def take(self, hub, announcement):
        self.pin.take(hub.name, *announcement)
        for other in self.world.hubs:
            if other.pins.get(self) != self.pin.activation:
                self.world.post(
                    self, other, lambda o=other, a=self.pin.activation: o.shown_by(self, a)
                )

    def consider(self, hub, entry, replies):
        if self.lies or entry_of(self.pin.activation) == entry:
            confirmed = self.lies or self.pin.confirmed
            self.world.post(self, hub, lambda: replies.append(confirmed))


class Hub:
    """A `Replication`, and the host that it runs in."""

    def __init__(self, world, name, key, folder):
        self.world, self.name, self.key, self.folder = world, name, key, folder
        self.up, self.life, self.disk_fails, self.table_s = False, 0, False, 0.2
        self.pins, self._tasks, self.lost_writes = {}, set(), False
        self.good_fsyncs = 0  # that still succeed once `disk_fails` is set

    @property
    def epoch(self):
        return self.replication.active[0].number if self.replication.active else 0

    @property
    def state(self):
        return self.replication._replica.state

    @property
    def store(self):
        return Store(self.folder, self.world.consortium.id)

    def start(self):
        self.up, self.life, self.pins, self.disk_fails = True, self.life + 1, {}, False
        self.replication = Replication(
            self.name, self.world.consortium, self.key, self.folder, self
        )
        self.spawn(self._run())
        self.greet()

    async def _run(self):
        try:
            await self.replication.run()
        except Exception as error:
            self.world.exceptions.append(error)

    def spawn(self, coroutine):
        """Run something that dies with this hub."""
        task = asyncio.ensure_future(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def kill(self):
        self.up = False
        await asyncio.sleep(
            0
        )  # a task cancelled before its first step would keep the folder's lock
        tasks = list(self._tasks)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def restart(self, wipe=False, disk=None):
        await self.kill()
        if wipe or disk:
            shutil.rmtree(self.folder)
            self.lost_writes = True
        if disk:
            shutil.copytree(disk, self.folder)
        self.start()

    def copy_disk(self):
        copy = self.folder.with_name(f"{self.name}-copy")
        shutil.rmtree(copy, ignore_errors=True)
        return shutil.copytree(self.folder, copy)

    def has(self, record):
        names = (
            record_name(Entry(record.number, digest(record))),
            calibration_name(record.calibration_digest),
        )
        return all(map(self.store.is_sound, names))

    def numbers_on_disk(self):
        return [entry.number for entry in records_among(self.store.names())]

    def greet(self):
        for other in self.world.hubs:
            if other is not self and self.world.linked(self, other):
                self.replication.connected(other.name)
                other.replication.connected(self.name)
        for node in self.world.nodes:
            self.announce(node)

    def announce(self, node):
        if self.up:
            announcement = self.replication.announcement
            self.world.post(self, node, lambda: node.take(self, announcement))

    def shown_by(self, node, activation):
        self.pins[node] = activation
        self.replication.hint(activation)

    async def calibrate(self, label="question", **size):
        calibration = make_calibration(label, **size)
        draft = make_draft(calibration, self.world.members, self.world.budget)
        return await self.save(draft, calibration, derived=False)

    async def save(self, draft, calibration, derived):
        saved = await self.replication.save(draft, calibration, derived=derived)
        self.world.check_one_digest(Entry(saved.record.number, digest(saved.record)))
        if saved.acknowledged:
            self.world.check_durable(saved.record)
            self.world.acknowledged.append(saved.record)
            self.world.highest_seen = max(self.world.highest_seen, saved.record.number)
        return saved

    async def ask(self):
        """Fan a question out. Returns the epoch of the answer, or None for a refusal."""
        if not self.replication.active:
            return None
        record, seen_before, replies = self.replication.active[0], self.world.highest_seen, []
        entry, names = Entry(record.number, digest(record)), {m.name for m in record.members}
        for node in self.world.nodes:
            if node.name in names:
                self.world.post(self, node, lambda node=node: node.consider(self, entry, replies))
        await asyncio.sleep(DEADLINE_S)
        if not fence.enough(len(replies), sum(replies), len(names), record.budget):
            return None
        assert record.number >= seen_before, f"P4: epoch {record.number} after {seen_before}"
        self.world.check_one_digest(entry)
        self.world.highest_seen = max(self.world.highest_seen, record.number)
        self.world.answers += 1
        return record.number

    # The host's side of `Replication`.

    def _peer(self, name):
        return next(hub for hub in self.world.hubs if hub.name == name)

    def send(self, peer, payload):
        assert len(payload) <= 256 * 1024
        self.world.bytes_sent += len(payload)
        other = self._peer(peer)
        self.world.post(self, other, lambda: other.replication.received(self.name, payload))

    def is_connected(self, peer):
        return self.world.linked(self, self._peer(peer))

    async def prepare(self, record, calibration):
        await asyncio.sleep(self.table_s)

    def changed(self):
        self.lost_writes &= not self.replication.voting
        for node in self.world.nodes:
            self.announce(node)

    def pinned(self, number):
        linked = (node for node in self.world.nodes if self.world.linked(node, self))
        return {n.name for n in linked if n.lies or entry_of(self.pins.get(n)).number >= number}

    def shown(self):
        return max(self.pins.values(), key=entry_of, default=None)
