"""The hubs and nodes of the simulated world, around the real `Epochs`, `Access` and `Pin`."""

import asyncio
import json
import shutil
from contextlib import nullcontext
from types import SimpleNamespace

from msgspec.structs import replace

from concordance.epoch import fence
from concordance.epoch.record import digest
from concordance.epoch.state import Entry, entry_of
from concordance.epoch.store import DiskError, Store, calibration_name, record_name, records_among
from concordance.hub.config import TokenEntry
from concordance.hub.consensus.archive import Epoch
from concordance.hub.consensus.backup import back_up, restore
from concordance.hub.consensus.peers import Peers
from concordance.hub.consensus.replication import Replication
from concordance.hub.consensus.viewing import Viewing, witnesses_for
from concordance.hub.epochs.lifecycle import Epochs, of_services, successor_of
from concordance.hub.ledger.callers.access import Access
from concordance.hub.ledger.callers.tokens import Tokens, hash_token
from concordance.hub.ledger.chain import receipt_of
from concordance.hub.ledger.currency import Currency
from concordance.hub.ledger.giving import Giving
from concordance.hub.ledger.incarnation import Incarnations
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.ledger.order_pages import OrderPages
from concordance.hub.ledger.pins import OrderPins
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import Changes
from concordance.node.memory import Memory
from concordance.node.pin import Pin
from concordance.version import __version__
from concordance.wire.messages import Consensus, Order, OrdersPin
from tests.epoch.builders import calibration_digest, make_calibration, make_draft

DEADLINE_S = 0.4
# In every hub's configuration. Each token's text is its name.
TOKENS = tuple(TokenEntry(name, "admin", hash_token(name), 1e9) for name in ("admin", "leaked"))


def change_disk(folder, wipe, disk):
    """Empties a stopped hub's disk, or puts an older copy in its place."""
    if wipe or disk:
        shutil.rmtree(folder)
    if disk:
        shutil.copytree(disk, folder)


class FallibleOrders(StandingOrders):
    _hub = None

    def __init__(self, hub):
        super().__init__(hub.folder)
        self._hub = hub

    def write(self, *unwritten):
        if self._hub.disk_fails:
            raise DiskError("cannot write the orders")
        super().write(*unwritten)

    def merge(self, entries, **options):
        """Remembers every version that was ever proposed for a key, even if that write failed."""
        super().merge(entries, **options)
        for key, entry in entries.items() if self._hub else ():
            versions = {key: entry.version}
            if key == "ledger/head" and entry.value:
                for (number, _), writes in json.loads(entry.value)[1]:
                    versions |= {each: 2 * number for values in writes.values() for each in values}
            for each, version in versions.items():
                self._hub.world.given[each] = max(self._hub.world.given.get(each, -1), version)


class Node:
    def __init__(self, world, name, lies):
        self.world, self.name, self.lies = world, name, lies
        self.up, self.life = True, 0
        self.pin, self.memory = Pin(len(world.hubs)), Memory(world.consortium.id)
        self.probes, self.orders_shown = {}, {}  # by hub

    def restart(self, wipe=True):
        """On an empty disk by default, since most promises must hold even then."""
        if wipe:
            self.memory = Memory(self.world.consortium.id)
        pinned, self.up, self.life = self.memory.pinned, True, self.life + 1
        self.pin = Pin(len(self.world.hubs), pinned.activation, pinned.mark)
        self.probes, self.orders_shown = {}, {}
        for hub in self.world.every_hub:
            hub.pins.pop(self, None)
            hub.order_pins.forget(self.name)
            hub.announce_to(self)

    def take(self, hub, life, announcement, probe, news, notes):
        self.pin.take(hub.name, *announcement)
        self.memory.take_pin(announcement[0], announcement[2])
        if hub.key:
            self.memory.take_pages(news.newest, news.full_pages, news.dropped)
            self.memory.take_notes(notes)
        if self.pin.confirmed and self.world.has_views:
            self.memory.note_confirmed()
        self.probes[hub] = life, probe
        self.show_orders(hub, self.memory.full_pages.get(news.wanted_page, b""))
        for other in self.world.every_hub:
            if other.pins.get(self) != self.pin.activation:
                self.world.post(
                    self, other, lambda o=other, a=self.pin.activation: o.shown_by(self, a)
                )

    def show_orders(self, hub, page=b""):
        """A liar echoes every probe, in the hub's own epoch, and hides every mark and page."""
        life, probe = self.probes.get(hub, (None, 0))
        pin = self.memory.show(self.pin.show_orders(probe))
        if self.lies:  # of notes, it shows this hub only those that it has from this hub
            pin = OrdersPin(b"", 2**62, hub.replication.settled.number, True)
            pin.notes, pin.remembers = hub.order_pins.notes, self.world.has_views
        if life == hub.life and (page or self.orders_shown.get(hub) != (life, pin)):
            is_first = self.orders_shown.get(hub, (None,))[0] != life
            self.orders_shown[hub] = life, pin
            if not self.lies:
                pin = replace(pin, removals=self.memory.sealed if is_first else page)
            self.world.post(self, hub, lambda: hub.take_pin(self, pin))

    def consider(self, hub, entry, replies):
        if self.probes.get(hub, (None,))[0] != hub.life:
            return  # a link opens with an announcement
        self.show_orders(hub)
        if self.lies or entry_of(self.pin.activation) == entry:
            confirmed = self.lies or self.pin.confirmed
            self.world.post(self, hub, lambda: replies.append(confirmed))


class Channel:
    """One end of a connection between two hubs. It ends with either hub's life."""

    version, close_reason, runs_0_6 = __version__, None, False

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
    """The real `Epochs` and `Access`. The hub itself stands in for node links and tables."""

    def __init__(self, world, name, key, folder):
        self.world, self.name, self.key, self.folder = world, name, key, folder
        self.up, self.life, self.disk_fails, self.table_s = False, 0, False, 0.2
        self.pins, self._tasks, self._lost_writes = {}, [], False
        self.replication, self.by_name = None, {}
        self.loses_messages = False
        self.checked = []  # the epochs that nodes would be checked against
        self.good_fsyncs = 0  # that still succeed once `disk_fails` is set

    @property
    def epoch(self):
        return self.epochs.active.record.number if self.epochs.active else 0

    @property
    def lost_writes(self):
        """Whether its disk lost something, and it has not recovered yet."""
        return self._lost_writes and not (self.replication._recovered and self.currency.voting)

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
        self.peers.admit(hub.name for hub in self.world.answering)
        self.orders = FallibleOrders(self)
        self.replication = Replication(consortium, self.key, self.folder, self.peers, self.orders)
        self.epochs = Epochs(
            self.replication, links=self, tables=self, bridge_s=self.world.bridge_s
        )
        pages = OrderPages(self.orders, b"secret", consortium, self.name, self.key)
        self.tokens = Tokens(TOKENS, self.orders)
        self.order_pins = OrderPins(self.orders, b"secret", pages)
        members = tuple(self.world.members)
        self.incarnations = Incarnations(self.orders, self.order_pins, self.replication, members)
        self.currency = Currency(
            self.orders, self.order_pins, self.peers, self.epochs, self.incarnations
        )
        self.exchange, self.access = self.currency.exchange, Access(self.tokens, self.currency)
        self.giving = Giving(self.orders, self.tokens, self.currency)
        for duty in (self.epochs.run, self.currency.run, self._announce_orders):
            self.spawn(self._run(duty))
        if self.world.has_views:
            stores, able = (self.replication, self.currency.keeper), set(self.world.members)
            self.viewing = Viewing(
                *(self.folder, self.peers, self.order_pins, stores),
                lambda: witnesses_for(self.epochs.settled_record, able),
                set,
            )
            self.spawn(self._run(self.viewing.run))
        self.greet()

    async def _run(self, duty):
        try:
            await duty()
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
        change_disk(self.folder, wipe, disk)
        self.start()
        self._lost_writes |= bool(wipe or disk)

    def copy_disk(self):
        copy = self.folder.with_name(f"{self.name}-copy")
        shutil.rmtree(copy, ignore_errors=True)
        return shutil.copytree(self.folder, copy)

    def back_up(self, path):
        self.orders.write(*self.orders.unwritten())  # a real hub makes the file even with no orders
        return back_up(self.store, path)

    def restore(self, path):
        return restore(self.store, path, has_peers=len(self.world.hubs) > 1)

    def has(self, record):
        names = (
            record_name(Entry(record.number, digest(record))),
            calibration_name(record.calibration_digest),
        )
        return all(map(self.store.is_sound, names))

    def numbers_on_disk(self):
        return [entry.number for entry in records_among(self.store.names())]

    def greet(self):
        for other in self.world.every_hub if self.key else self.world.hubs:
            if other is not self and self.world.linked(self, other):
                near, far = Channel(self, other), Channel(other, self)
                near.far_end, far.far_end = far, near
                self.peers.opened(near)
                other.peers.opened(far)
        for node in self.world.nodes:
            node.orders_shown.pop(self, None)
            self.order_pins.witnesses.forget(node.name)  # as on any new link
            self.announce_to(node)

    def announce_to(self, node):
        if self.up:
            may_vouch, mark, probe, news = self.order_pins.announcement_to(node.name)
            (activation, vouches), notes = self.announcement, self.order_pins.notes
            told = self.life, (activation, vouches and may_vouch, mark), probe, news, notes
            self.world.post(self, node, lambda: node.take(self, *told))

    def take_pin(self, node, pin):
        if self.order_pins.take(node.name, pin):
            self.announce_to(node)

    async def _announce_orders(self):
        def news():
            return self.order_pins.announcement, self.order_pins.notes

        while True:
            told = news()
            for node in self.world.nodes:
                self.announce_to(node)
            await self.orders.changes.until(lambda told=told: news() != told)

    def shown_by(self, node, activation):
        self.pins[node] = activation
        self.changes.notify()

    async def calibrate(self, label="question", **size):
        calibration = make_calibration(label, **size)
        draft = make_draft(calibration, self.world.members, self.world.budget)

        async def change(newest):
            return Epoch(draft, calibration)

        return await self.propose(change, is_calibration=True)

    async def derive(self, parent, **settings):
        """Propose a successor to one epoch, as the muting policy does."""
        draft = Epoch(replace(parent.record, **settings), parent.calibration)
        return await self.propose(successor_of(parent.record.number, draft))

    async def propose(self, change, is_calibration=False):
        whole, afresh = of_services({"default": change}), ["default"] * is_calibration
        saved = (await self.epochs.propose_all(whole, afresh=afresh))["default"]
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

    async def admit(self, token="admin", role="admin"):
        """Let a request in, and check that this hub then has every acknowledged order."""
        acknowledged = dict(self.world.orders)
        shown = f"Bearer {token}"
        caller = await self.access.authorize(
            shown, role, writes=True, confirms=role in ("read", "admin")
        )
        if role == "admin":
            self.world.check_orders(self, acknowledged)
        return caller

    async def ask_as(self, token):
        """Ask as the HTTP endpoint does. Returns the epoch of the answer, or None."""
        acknowledged = dict(self.world.orders)
        try:
            caller = await self.admit(token, "ask")
            if (number := await self.ask()) is None or self.order_pins.is_behind:
                return None
            self.tokens.check_again(caller)
        except HubRefusal:
            return None
        self.world.check_orders(self, acknowledged)
        return number

    async def give(self, values, token="admin", *, at_once=False, attempt=None):
        """Returns whether the orders are acknowledged. `values` may be a function.

        With no `attempt`, it first takes a revision, as the client does.
        """
        earlier, asked = {} if attempt else dict(self.world.given), []
        caller = await self.admit(token)

        def change():
            asked.append(values() if callable(values) else values)
            return asked[-1]

        if at_once:
            note = await self.giving.restrict(change(), attempt := attempt or Attempt.new())
        else:
            attempt = attempt or Attempt.new(await self.giving.revision())
            note = await self.giving.give(change, caller, attempt)
        version = self.orders.entries[receipt_of(attempt.request)].version
        entries = {key: Order(version, value) for key, value in asked[-1].items()}
        for key in entries:
            assert version > earlier.get(key, -1), f"orders: an earlier {key} can undo this"
        self.world.note_orders(entries, not note)
        return not note

    async def note_muting(self, name):
        attempt = Attempt.new(await self.giving.revision())
        await self.giving.note({f"muting/{name}": "muted"}, attempt)

    async def quarantine(self, name):
        return await self.give({f"quarantine/{name}": "admin"}, at_once=True)

    async def lift(self, name, attempt=None):
        return await self.give({f"quarantine/{name}": None}, attempt=attempt)

    async def prune(self, keep):
        await self.give({"switch/pruned-before": str(await self.epochs.first_to_keep(keep))})

    async def revoke(self, name):
        return await self.give({f"token/{name}": None}, at_once=True)

    # What `Epochs` needs of `Tables`.

    @property
    def build_s(self):
        return self.table_s

    async def prepare(self, record, calibration, *bridged):
        self.checked.append(record)
        await asyncio.sleep(self.table_s)
        return Epoch(record, calibration)

    async def digest(self, calibration):
        return calibration_digest(calibration)

    def caught_in(self, epoch):
        return set()

    def sparing_files(self):
        return nullcontext()

    def keep_only(self, records, *bridged):
        self.checked = list(records)

    # What it needs of `NodeLinks`.

    def announce(self, activation, vouches, fingerprints):
        self.announcement = activation, vouches
        for node in self.world.nodes:
            self.announce_to(node)

    def pinned(self, number):
        linked = (node for node in self.world.nodes if self.world.linked(node, self))
        return {n.name for n in linked if n.lies or entry_of(self.pins.get(n)).number >= number}

    def stored(self, number):
        linked = (node for node in self.world.nodes if self.world.linked(node, self))
        return {n.name for n in linked if n.lies or self.order_pins.has_stored(n.name, number)}

    def confirmed(self, number):
        pins = self.order_pins._pins.items()
        return {name for name, pin in pins if pin.confirmed and pin.epoch == number}

    def attest(self, entry, members):
        pinned = {node.name for node, pin in self.pins.items() if entry_of(pin) == entry}
        return fence.closed(members, pinned & self.confirmed(entry.number))

    def standing_in(self, members):
        return self.order_pins.standing_in(members)

    @property
    def shown(self):
        return max(self.pins.values(), key=entry_of, default=None)
