"""The hubs and nodes of the simulated world, around the real `Epochs` and `Pin`."""

import asyncio
import shutil
from types import SimpleNamespace

from msgspec.structs import replace

from concordance.epoch import fence
from concordance.epoch.record import digest
from concordance.epoch.state import Entry, entry_of
from concordance.epoch.store import Store, calibration_name, record_name, records_among
from concordance.hub.consensus.archive import Epoch
from concordance.hub.consensus.peers import Peers
from concordance.hub.consensus.replication import Replication
from concordance.hub.epochs.lifecycle import Epochs, successor_of
from concordance.hub.waiting import Changes
from concordance.node.pin import Pin
from concordance.wire.messages import Consensus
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
            hub.announce_to(self)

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


class Channel:
    """One end of a connection between two hubs. It ends with either hub's life."""

    version, close_reason = "0.2.0", None

    def __init__(self, hub, other):
        self.hub, self.other, self.peers = hub, other, hub.peers
        self.peer = SimpleNamespace(name=other.name)
        self.far_end = None

    @property
    def responsive(self):
        return self.hub.world.linked(self.hub, self.other)

    def send(self, message):
        world = self.hub.world
        if type(message) is Consensus:
            assert len(message.payload) <= 256 * 1024
            world.bytes_sent += len(message.payload)
            if self.hub.loses_messages:
                return
        world.post(self.hub, self.other, lambda: self.far_end.receive(message))

    def receive(self, message):
        self.peers.received(self, [message])

    def close(self, reason):
        self.close_reason = reason


class Hub:
    """The real `Epochs` and all below it. The hub itself stands in for node links and tables."""

    def __init__(self, world, name, key, folder):
        self.world, self.name, self.key, self.folder = world, name, key, folder
        self.up, self.life, self.disk_fails, self.table_s = False, 0, False, 0.2
        self.pins, self._tasks, self._lost_writes = {}, [], False
        self.replication = None
        self.loses_messages = False
        self.checked = []  # the epochs that nodes would be checked against
        self.good_fsyncs = 0  # that still succeed once `disk_fails` is set

    @property
    def epoch(self):
        return self.epochs.active.record.number if self.epochs.active else 0

    @property
    def lost_writes(self):
        """Whether its disk lost something, and it has not recovered yet."""
        return self._lost_writes and not self.replication._recovered

    @property
    def state(self):
        return self.replication.state

    @property
    def store(self):
        return Store(self.folder, self.world.consortium.id)

    def start(self):
        self._lost_writes = self.lost_writes
        self.up, self.life, self.pins, self.disk_fails = True, self.life + 1, {}, False
        self.changes, self.announcement, consortium = (
            Changes(),
            (None, False),
            self.world.consortium,
        )
        self.peers = Peers(self.name, consortium)
        self.replication = Replication(consortium, self.key, self.folder, self.peers)
        self.epochs = Epochs(self.replication, links=self, tables=self)
        self.spawn(self._run())
        self.greet()

    async def _run(self):
        try:
            await self.epochs.run()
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
        if disk:
            shutil.copytree(disk, self.folder)
        self.start()
        self._lost_writes |= bool(wipe or disk)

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
                near, far = Channel(self, other), Channel(other, self)
                near.far_end, far.far_end = far, near
                self.peers.opened(near)
                other.peers.opened(far)
        for node in self.world.nodes:
            self.announce_to(node)

    def announce_to(self, node):
        if self.up:
            announcement = self.announcement
            self.world.post(self, node, lambda: node.take(self, announcement))

    def shown_by(self, node, activation):
        self.pins[node] = activation
        self.changes.notify()

    async def calibrate(self, label="question", **size):
        calibration = make_calibration(label, **size)
        draft = make_draft(calibration, self.world.members, self.world.budget)

        async def change(newest):
            return Epoch(draft, calibration)

        return await self.propose(change)

    async def derive(self, parent, **settings):
        """Propose a successor to one epoch, as the muting policy does."""
        draft = Epoch(replace(parent.record, **settings), parent.calibration)
        return await self.propose(successor_of(parent.record.number, draft))

    async def propose(self, change):
        saved = await self.epochs.propose(change)
        self.world.check_one_digest(Entry(saved.record.number, digest(saved.record)))
        if saved.acknowledged:
            self.world.check_durable(saved.record)
            self.world.acknowledged.append(saved.record)
            self.world.highest_seen = max(self.world.highest_seen, saved.record.number)
        return saved

    async def ask(self):
        """Fan a question out. Returns the epoch of the answer, or None for a refusal."""
        if not self.epochs.active:
            return None
        record, seen_before, replies = self.epochs.active.record, self.world.highest_seen, []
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

    # What `Epochs` needs of `Tables`.

    async def prepare(self, record, calibration):
        self.checked.append(record)
        await asyncio.sleep(self.table_s)
        return Epoch(record, calibration)

    def keep_only(self, records):
        self.checked = list(records)

    # What it needs of `NodeLinks`.

    def announce(self, activation, vouches, fingerprints):
        self.announcement = activation, vouches
        for node in self.world.nodes:
            self.announce_to(node)

    def pinned(self, number):
        linked = (node for node in self.world.nodes if self.world.linked(node, self))
        return {n.name for n in linked if n.lies or entry_of(self.pins.get(n)).number >= number}

    @property
    def shown(self):
        return max(self.pins.values(), key=entry_of, default=None)
