"""Runs the majority protocol of epoch/protocol.py against a real disk and network.

It says two things about an epoch: that its record is *saved* on a majority of disks, and that its
activation is *settled* on a majority. hub/epochs/lifecycle.py decides when to ask for each.

One rule keeps the votes sound: fsync first, then send.

An answering-only hub only listens. It merges the states that replicas send, and copies the epochs
that they name. It gives and gets no votes, so it never recovers or vouches, and no replica merges
its state. A replica takes from it only which table it has built, and its word in a roll call.
"""

import asyncio
import logging
import os
import random
import secrets
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from concordance.epoch.protocol import Replica, VoteReply, VoteRequest, Votes
from concordance.epoch.quorum import Awaited, Quorum
from concordance.epoch.record import FORMAT_VERSION, Membership
from concordance.epoch.roll_call import RollCall, Word
from concordance.epoch.state import Entry, State, entry_of, merge, named_in
from concordance.epoch.store import DiskError, Store
from concordance.hub import disk
from concordance.hub.briefly import glance
from concordance.hub.consensus.archive import Archive
from concordance.hub.consensus.blobs import RETRY_S, Blobs, Piece, Pull
from concordance.hub.consensus.mirror import Mirror
from concordance.hub.consensus.peers import MAJORITY_S, NoMajority, Peers
from concordance.hub.consensus.restored import OTHER_HISTORY, RestoredEpochs, is_other_history
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import Changes
from concordance.wire.activation import Activation, is_of_ended_key, sign
from concordance.wire.consortium import Consortium, SigningKey

log = logging.getLogger(__name__)

# These bound how long things take. No promise depends on them.
_RESEND_S = 0.5
_SAVE_S = 120.0  # for a reachable majority to copy a calibration

UNDECIDED = "epoch {} is not saved, but may still take effect"


class Gossip(msgspec.Struct, tag="gossip"):
    """A message of the protocol, with what the sender's disk and memory hold."""

    message: VoteRequest | VoteReply
    holds: tuple[Entry, ...]  # the epochs that `message` names and that the sender can supply
    inventory: bytes  # a checksum of the names of all its blobs
    prepared: int  # the sender's highest epoch with a table
    reads_format: int = FORMAT_VERSION  # the newest format of record that the sender can read
    voting: bool = False
    word: Word = Word()


_DECODER = msgspec.msgpack.Decoder(Gossip | Pull | Piece)


class Replication:
    """One replica's part in the protocol. Inside `open_disk`, call `run` and read `rounds`."""

    def __init__(
        self,
        consortium: Consortium,
        signing_key: Ed25519PrivateKey | None,
        data_dir: Path,
        peers: Peers,
        orders: StandingOrders,
    ) -> None:
        self.voting = False  # recovered, and all that it recovered is on disk
        self.is_replica = peers.is_replica
        self.changes = Changes()  # notified at least every `_RESEND_S`
        # Whether those members prove that epoch current. hub/epochs/lifecycle.py sets it.
        self.is_attested: Callable[[Entry, Membership], bool] = lambda entry, members: False
        self._consortium_id = consortium.id
        self._signing_key = signing_key
        self._peers = peers
        self._store = Store(data_dir, consortium.id)
        self._lock = self._store.lock()
        self._on_disk = self._store.read_state()
        replicas = [hub.name for hub in consortium.hubs]
        self._replica = Replica(peers.own_name, replicas, secrets.token_hex(16), self._on_disk)
        self.roll_call = RollCall(peers.own_name, replicas)
        self._said = Word()
        self._random = random.Random(self._replica.run)
        self._blobs = Blobs(self._store, peers, self.changes)
        self.archive = Archive(self._blobs, peers, orders)
        self._mirror = Mirror(self._replica, self._blobs, self.archive, self.changes)
        self._orders = orders
        self._restored = RestoredEpochs.beside(self._store)
        orders.is_withheld = self._restored is not None
        self._recovered = False
        self._disk_error: DiskError | None = None
        self._tables = Counter[str]()  # each hub's highest epoch with a table
        self._last_heard: dict[str, Gossip] = {}
        self._merged: set[str] = set()  # the other replicas whose states it has, since its start
        self._unanswered: dict[str, VoteRequest] = {}
        self._held_back: dict[str, dict[type, Gossip]] = defaultdict(dict)
        self._former: tuple[SigningKey, ...] = ()
        self._signed_again: tuple[Activation | None, Activation | None] = None, None
        self._ask_at_s = 0.0

    @property
    def is_informed(self) -> bool:
        """Whether, if it knows of no epoch, it has heard enough to say that there is none."""
        without_table = sum(self._tables.get(peer) == 0 for peer in self._peers.names)
        return self.voting if self.is_replica else without_table >= self._peers.majority

    @property
    def has_heard_majority(self) -> bool:
        """Whether it has merged the states of a majority's disks, voting or not."""
        return len(self._merged & {*self._peers.names}) + self.is_replica >= self._peers.majority

    @property
    def state(self) -> State:
        """This replica's state in memory, which may be ahead of its disk."""
        return self._replica.state

    @property
    def saved(self) -> Entry:
        """The highest record known to be on a majority of disks."""
        return self._replica.saved

    @property
    def settled(self) -> Entry:
        """The highest epoch whose activation is known to be on a majority of disks."""
        return entry_of(self.state.settled)

    @property
    def announcement(self) -> tuple[Activation | None, bool]:
        """What nodes may see, and whether this replica vouches that it holds nothing higher."""
        settled, vouches = self._replica.announcement
        if settled and self._former and self._signing_key and self.archive.holds(self.settled):
            if self._signed_again[0] != settled:
                is_ended = is_of_ended_key(settled, self._former)
                self._signed_again = settled, self._sign(self.settled) if is_ended else settled
            return self._signed_again[1], vouches
        return settled, vouches

    @property
    def fence_is_durable(self) -> bool:
        """Whether a majority has stored the highest number that is known to be fenced."""
        return self._replica.fence_is_durable

    @property
    def written_off(self) -> set[str]:
        """The nodes that will never run again, which is as good as their pinning every epoch."""
        return self._orders.written_off

    @property
    def disk_error(self) -> DiskError | None:
        """Why this replica could not store a new epoch now."""
        return self._disk_error or self._blobs.disk_error or glance(self._store.lack_of_room)

    @property
    def problem(self) -> str | None:
        """Why this replica does not vote or lags behind, in plain words."""
        if error := self.disk_error:
            return str(error)
        if self.is_replica and not self.voting:
            if self._peers.lack_of_view:
                return f"recovering: {self._peers.lack_of_view}"
            if unheard := self._replica.unheard:
                return f"recovering: waiting to hear from {', '.join(sorted(unheard))}"
            if differing := self._mirror.differing():
                return f"recovering: exchanging past epochs with {', '.join(differing)}"
        if self.settled.number and not self.archive.holds(self.settled):
            return f"this replica has no sound copy of epoch {self.settled.number}"
        return None

    @property
    def settled_is_lost(self) -> bool:
        """Whether every replica is linked and holds just what this one does, which lacks it."""
        is_level = self.voting and not self._peers.away() and not self._mirror.differing()
        return is_level and self.settled not in self.archive.entries()

    def ahead(self) -> list[str]:
        """The linked replicas that have told of a current epoch which this disk lacks."""
        heard = self._last_heard
        return [p for p in self._peers.linked() if p in heard and self._lacking(heard[p])]

    def has_all_on_disk(self) -> bool:
        """Whether every linked replica has told what it holds, and this disk has all of that."""
        linked, heard = self._peers.linked(), self._last_heard
        if self.ahead() or any(peer not in heard or self._mirror.task(peer) for peer in linked):
            return False
        stored = entry_of(self._on_disk.settled)
        return all(entry_of(heard[peer].message.state.settled) <= stored for peer in linked)

    @property
    def has_copied(self) -> bool:
        """Whether this disk has all that the other members held once they were in the view."""
        members = self._replica.quorum.members.intersection(self._peers.names)
        is_copying = self._replica.uncopied or any(map(self._mirror.task, members))
        return not (is_copying or self._restored) and self.state == self._on_disk

    @property
    def could_join(self) -> bool:
        """Whether a view would not have to wait long for this replica."""
        is_copying = self.ahead() or any(map(self._mirror.task, self._peers.linked()))
        return not (is_copying or self._restored or self._disk_error or self._blobs.disk_error)

    @property
    def is_recovered(self) -> bool:
        """Whether it has voted in this run."""
        return self._recovered

    @property
    def awaited(self) -> Awaited:
        """The members that hold up a step which a majority has voted for."""
        return self._replica.awaited

    def enter(self, quorum: Quorum) -> None:
        """Goes by this quorum from now on."""
        self._replica.enter(quorum)
        self._ask_soon()

    def knows_members(self) -> bool:
        """Whether no replica has a later epoch. One that was just restored shows its own late."""
        has_heard = self.settled.number > 0 or not self._peers.away()
        return self.voting and has_heard and self.has_all_on_disk()

    def is_rolled_back(self) -> bool:
        """Whether the state file lacks something that was written to it. It blocks."""
        written = self._on_disk  # first, since the file may rise meanwhile
        return merge(read := self._store.read_state(), written) != read

    def older_hubs(self, version: int) -> list[str]:
        """The linked hubs that can't read that format of record."""
        heard, linked = self._last_heard, filter(self._peers.is_connected, self._last_heard)
        return sorted(peer for peer in linked if heard[peer].reads_format < version)

    def peers_have_table(self, *, answering: bool) -> bool:
        """Whether every linked replica, or else answering-only hub, has the saved epoch's table."""
        names = self._peers.answering if answering else self._peers.names
        linked = filter(self._peers.is_connected, {*names} - self._peers.stalled)
        return all(self._tables[peer] >= self.saved.number for peer in linked)

    def reaches_any(self, hubs: Iterable[str]) -> bool:
        """Whether one of them is this hub, or is linked to it."""
        return any(hub == self._peers.own_name or self._peers.is_connected(hub) for hub in hubs)

    @property
    def place(self) -> int:
        """How many linked replicas have lower names. It orders work that only one need do."""
        return sum(peer < self._peers.own_name for peer in self._peers.linked())

    def jitter(self, wait_s: float) -> float:
        """A wait that differs between replicas, so that they don't act at the same moment."""
        return wait_s * self._random.uniform(1, 2)

    def require_majority(self) -> None:
        """Refuses at once if this disk is full, or no majority is linked."""
        if error := glance(self._store.lack_of_room):
            raise HubRefusal("not_saved", f"{error}; free some space, or use another hub")
        if not self._peers.reach_majority:
            away = ", ".join(self._peers.away())
            raise HubRefusal("not_saved", f"no majority of hub replicas: cannot reach {away}")

    async def reserve(self, outcome: str) -> int:
        """A number that only this replica may use, or 0 if another outbid it.

        With a number in hand, `state.written` is at least every record that was ever saved.
        `outcome` ends the message of a failure.
        """
        if not self.is_replica:
            raise HubRefusal("not_saved", "an answering-only hub proposes no epochs")
        replica, number = self._replica, self.state.promise.number
        if replica.reserving and any(each.number == number for each in self.archive.entries()):
            replica.pass_over(number)  # its record was never offered, but has a file
        replica.reserve()
        self.changes.notify()
        if not await self.wait(lambda: replica.reserved or not replica.reserving, MAJORITY_S):
            raise self._failure(outcome)
        return replica.reserved

    def offer(self, entry: Entry) -> bool:
        """Ask for votes on a record that the archive holds, unless its number was outbid."""
        if self._replica.reserved != entry.number:
            return False
        self._replica.write(entry)
        self.changes.notify()
        return True

    async def wait_until_saved(self, entry: Entry) -> bool:
        """False if a higher number came first."""
        if not await self.wait(
            lambda: self.saved >= entry or self.state.promise.number > entry.number, _SAVE_S
        ):
            raise self._failure(UNDECIDED.format(entry.number))
        return self.saved == entry

    async def wait(self, condition: Callable[[], object], timeout_s: float) -> bool:
        """Wait for what needs a majority, but not for long if the disk or the links rule it out."""
        deadline_s = (clock := asyncio.get_running_loop().time)() + timeout_s
        with self._peers.waiting_for_votes():
            while not await self.changes.until(
                lambda: condition() or self._disk_error, min(timeout_s, MAJORITY_S)
            ):
                if clock() >= deadline_s or not self._peers.reach_majority:
                    break
        return bool(condition())

    def report_table(self, number: int) -> None:
        """Tells the other replicas that this one has built the epoch's table."""
        name = self._peers.own_name
        self._tables[name] = max(self._tables[name], number)
        self._ask_soon()

    def activate(self) -> None:
        """Sign the saved record's activation, and ask for votes on it."""
        self._replica.activate(self._sign(self.saved))
        self.changes.notify()

    def _sign(self, entry: Entry) -> Activation:
        assert self._signing_key  # only a replica learns that a record is saved before that
        name = self._peers.own_name
        return sign(self._consortium_id, entry.number, entry.digest, name, self._signing_key)

    def follow(self, former: tuple[SigningKey, ...]) -> None:
        """Call it when the replicas or their keys have changed, and `peers` has followed."""
        self._former, self._signed_again = former, (None, None)
        self._mirror.follow_replicas(self._peers.names)
        self.roll_call.follow(self._peers.replicas)
        self._ask_soon()

    def hint(self, activation: Activation) -> None:
        """Take an activation that a node showed."""
        if activation.number > self.settled.number:
            self._replica.hint(activation)
            self.changes.notify()

    def pass_over(self, number: int) -> None:
        """Has the next epoch take a higher number than this."""
        self._replica.pass_over(number)
        self.changes.notify()

    def note_fenced(self, number: int) -> None:
        """Records that enough members of the earlier epochs have pinned this one."""
        self._replica.note_fenced(number)
        self.changes.notify()

    async def history_arrives(self, found: Callable[[], object]) -> None:
        """Wait briefly for a past epoch, while a linked replica has files that this one lacks."""
        await self.changes.until(
            lambda: found() or not any(map(self._peers.is_connected, self._mirror.differing())),
            RETRY_S,
        )

    @asynccontextmanager
    async def open_disk(self) -> AsyncIterator[None]:
        """Find out which of the current epochs this disk holds, and unlock it at the end."""
        try:
            for entry in named_in(self.state):
                await self.archive.check(entry)
            yield
        finally:
            os.close(self._lock)

    async def run(self) -> None:
        """Take the other replicas' messages and exchange files with them, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._receive())
            tasks.create_task(self._blobs.supply())
            tasks.create_task(self._blobs.scrub())
            tasks.create_task(self._blobs.watch_disk())
            tasks.create_task(self._mirror.prune())
            tasks.create_task(self._finish_restore())
            tasks.create_task(self._peers.for_each(self._catch_up))
            tasks.create_task(self._peers.for_each(self._mirror.follow))

    async def rounds(self) -> AsyncIterator[None]:
        """Keep the state on disk and vote, yielding before each round of votes leaves.

        The reader must then pass on `announcement`. So this replica has stopped vouching for an
        activation by the time that it votes for a higher one.
        """
        clock = asyncio.get_running_loop().time
        while True:
            if self.state != self._on_disk:
                await self._flush()
                if self._disk_error:
                    yield
                    self.changes.notify()
                    await asyncio.sleep(_RESEND_S)
                continue
            if self._has_just_recovered():
                log.info("recovered: this replica holds what every other holds, and votes")
                self._recovered, self._ask_at_s = True, 0.0
            self.voting, flushed = self._recovered, self.state
            if self._said != self._word():
                self._said, self._ask_at_s = self._word(), 0.0
            self.roll_call.hear(self._peers.own_name, flushed, self._said, voting=self.voting)
            yield
            if self.state != flushed:
                continue
            if clock() >= self._ask_at_s:
                self._ask_at_s = clock() + _RESEND_S
                self._ask()
            self._answer()
            self.changes.notify()
            await self.changes.until(self._has_work, self._ask_at_s - clock())

    async def _receive(self) -> None:
        while True:
            peer, payload = await self._peers.epoch_messages.get()
            if payload is None:
                self._last_heard.pop(peer, None)  # it may have restarted, on another release
                self._ask_soon()
                continue
            try:
                message = _DECODER.decode(payload)
            except msgspec.DecodeError as error:
                log.error("%s sent a message that this version cannot read: %s", peer, error)
                continue
            if isinstance(message, Gossip):
                self._take_gossip(peer, message)
            else:
                self._blobs.received(peer, message)

    def _take_gossip(self, peer: str, gossip: Gossip) -> None:
        self._tables[peer], self._last_heard[peer] = gossip.prepared, gossip
        if peer not in self._peers.names:  # an answering-only hub, which is told and not heeded
            self.roll_call.hear(peer, gossip.message.state, gossip.word, voting=False)
            self.changes.notify()
            return
        self._mirror.note_inventory(peer, gossip.inventory)
        if self._lacking(gossip):
            # A state is merged only with the records that it names. Otherwise a replica could
            # count as recovered, or build on an epoch, while the only copy is on another disk.
            self._held_back[peer][type(gossip.message)] = gossip
        else:
            self._merge(peer, gossip)
        self.changes.notify()

    async def _catch_up(self, peer: str) -> None:
        """Copy the epochs that `peer`'s messages wait for."""
        held_back = self._held_back[peer]
        while True:
            await self.changes.until(lambda: held_back)
            gossip = held_back.pop(next(iter(held_back)))
            try:
                for entry in self._lacking(gossip):
                    await self.archive.fetch(entry, peer)
            except DiskError as error:
                log.error("cannot copy an epoch from %s: %s", peer, error)
                await asyncio.sleep(RETRY_S)
            if not self._lacking(gossip):
                self._merge(peer, gossip)
                self.changes.notify()

    async def _finish_restore(self) -> None:
        """Merges or drops the epochs that a restore has left waiting."""
        if (restored := self._restored) is None:
            return

        def can_tell() -> bool:
            if not restored.entries.isdisjoint(self.archive.entries()) or self._is_level():
                return True
            if not (self._peers.reach_majority and self.has_all_on_disk()):
                return False
            members = restored.members
            is_attested = members is not None and self.is_attested(restored.settled, members)
            return is_attested or not self._peers.away()

        await self.changes.until(can_tell)
        if is_other := is_other_history(self.state, self.archive.entries(), restored.entries):
            log.warning(OTHER_HISTORY)
        while self._restored:
            try:
                if not is_other:
                    await self._merge_restored(restored)
                await disk.write(restored.delete)
                self._restored, self._orders.is_withheld = None, False
            except DiskError as error:
                log.error("cannot finish the restore: %s", error)
                await asyncio.sleep(RETRY_S)
        self._orders.changes.notify()
        self._ask_soon()

    async def _merge_restored(self, restored: RestoredEpochs) -> None:
        orders = self._orders
        await self._blobs.move_in(restored.place, restored.names)
        for entry in named_in(restored.state):
            await self.archive.check(entry)
        self._replica.restore(restored.state)
        self.changes.notify()
        orders.merge(restored.orders)
        revision = len(orders.log)
        await orders.changes.until(lambda: orders.on_disk.revision >= revision)
        await self.changes.until(lambda: merge(self._on_disk, restored.state) == self._on_disk)

    async def _flush(self) -> None:
        state = self.state
        try:
            await disk.write(self._store.write_state, state)
        except DiskError as error:
            if not self._disk_error:
                log.error("this replica stops voting until its disk works: %s", error)
            self._disk_error, self.voting = error, False
        else:
            self._disk_error, self._on_disk, self._ask_at_s = None, state, 0.0

    def _has_just_recovered(self) -> bool:
        if self._recovered or self._restored:
            return False
        return self._replica.quorum.is_loaded or (self._replica.quorum.is_open and self._is_level())

    def _is_level(self) -> bool:
        # Past epochs count too. Were they copied later, disks lost in turn could take them all.
        return self._replica.voting and not self._mirror.differing()

    def _has_work(self) -> bool:
        news = self.state != self._on_disk or self._has_just_recovered()
        return news or bool(self._unanswered) or not self._ask_at_s or self._said != self._word()

    def _word(self) -> Word:
        return Word(self.roll_call.called, tuple(self._peers.answering))

    def _lacking(self, gossip: Gossip) -> list[Entry]:
        return [e for e in gossip.holds if e >= self.settled and not self.archive.holds(e)]

    def _merge(self, sender: str, gossip: Gossip) -> None:
        self._replica.receive(sender, message := gossip.message)
        was_confirmed = self.roll_call.is_confirmed
        self._merged.add(sender)
        self.roll_call.hear(sender, message.state, gossip.word, voting=gossip.voting)
        if self.roll_call.is_confirmed != was_confirmed:
            self._ask_soon()  # so that the reader of `rounds` looks again
        if isinstance(message, VoteRequest) and self.is_replica:
            self._unanswered[sender] = message

    def _ask_soon(self) -> None:
        self._ask_at_s = 0.0
        self.changes.notify()

    def _ask(self) -> None:
        request = self._replica.ask()
        if self.is_replica:
            self._unanswered[self._peers.own_name] = request
        for peer in (*self._peers.names, *self._peers.answering):
            self._send(peer, request)

    def _answer(self) -> None:
        requests, self._unanswered = self._unanswered, {}
        replies = {asker: self._reply(request) for asker, request in requests.items()}
        for asker, reply in replies.items():
            if asker == self._peers.own_name:
                self._replica.receive(asker, reply)
            else:
                self._send(asker, reply)

    def _reply(self, request: VoteRequest) -> VoteReply:
        reply = self._replica.reply(request, self.archive.holds(request.state.written))
        return reply if self.voting else msgspec.structs.replace(reply, votes=Votes())

    def _send(self, peer: str, message: VoteRequest | VoteReply) -> None:
        assert merge(self._on_disk, message.state) == self._on_disk  # fsync first, then send
        holds = tuple(filter(self.archive.holds, named_in(message.state)))
        prepared = self._tables[self._peers.own_name]
        inventory = self._blobs.inventory
        gossip = Gossip(message, holds, inventory, prepared, voting=self.voting, word=self._said)
        self._peers.send(peer, msgspec.msgpack.encode(gossip))

    def _failure(self, outcome: str) -> Exception:
        if self._disk_error:
            return DiskError(f"{self._disk_error}; {outcome}")
        return NoMajority(self._peers, outcome)
