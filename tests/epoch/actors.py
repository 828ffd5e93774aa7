"""The hubs and nodes of the simulated world, around the real `Replication` and `Pin`."""

import asyncio
import shutil

from concordance.epoch import fence
from concordance.epoch.record import (
    digest,
)
from concordance.epoch.state import Entry, entry_of
from concordance.epoch.store import Store, calibration_name, record_name, records_among
from concordance.hub.consensus.driver import Replication
from concordance.node.pin import Pin
from tests.epoch.builders import make_calibration, make_draft

DEADLINE_S = 0.4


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
        self.pins, self._tasks, self.lost_writes = {}, [], False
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
        self._tasks.append(task)
        task.add_done_callback(self._tasks.remove)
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
        if activation:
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
