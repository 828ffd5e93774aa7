"""A hub's epochs: saving them on a majority, activating them, and choosing the one to serve.

Every replica does the same, whoever proposed: it builds the newest record's table, signs the
activation once the record is saved, and switches when that is settled. So a proposer may die at
any step, and the others finish.
"""

import asyncio
import logging
import os
import secrets
from pathlib import Path
from typing import NamedTuple

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from concordance.epoch import fence
from concordance.epoch.protocol import Replica
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.state import Entry, entry_of
from concordance.epoch.store import DiskError, Store
from concordance.hub.consensus import waiting
from concordance.hub.consensus.archive import Archive
from concordance.hub.consensus.blobs import Blobs
from concordance.hub.consensus.contract import Epoch, Host, UnknownEpoch
from concordance.hub.consensus.finisher import Finisher
from concordance.hub.consensus.messages import Gossip, Piece, Pull
from concordance.hub.consensus.mirror import Mirror
from concordance.hub.consensus.proposer import Proposer
from concordance.hub.consensus.voter import Voter, named_in
from concordance.hub.consensus.waiting import Signal
from concordance.wire.activation import Activation, sign
from concordance.wire.consortium import Consortium

_PIN_POLL_S = 0.005
_DECODER = msgspec.msgpack.Decoder(Gossip | Pull | Piece)

log = logging.getLogger(__name__)


class Saved(NamedTuple):
    record: EpochRecord
    acknowledged: bool  # False: on a majority of disks, but not yet pinned by enough nodes


class Replication:
    def __init__(
        self,
        name: str,
        consortium: Consortium,
        signing_key: Ed25519PrivateKey,
        data_dir: Path,
        host: Host,
    ) -> None:
        self.voting = False
        self.announcement: tuple[Activation | None, bool] = None, False
        self.active: Epoch | None = None
        self.newest: Epoch | None = None
        self._name = name
        self._consortium_id = consortium.id
        self._signing_key = signing_key
        self._host = host
        self._signal = signal = Signal()
        store = Store(data_dir, consortium.id)
        self._lock = store.lock()
        replicas = [hub.name for hub in consortium.hubs]
        self._replica = Replica(name, replicas, secrets.token_hex(16), store.read_state())
        self._blobs = Blobs(store, host, signal)
        self._archive = Archive(self._blobs)
        self._mirror = Mirror(sorted(self._replica.unheard), self._blobs, signal)
        self._voter = Voter(name, self._replica, store, self._archive, self._mirror, host, signal)
        self._proposer = Proposer(self._voter, self._archive, host, signal)
        self._loaded: dict[Entry, Epoch] = {}  # only those that the state names
        self._drafts: dict[object, Epoch] = {}  # being saved, so no need to read them back
        self._prepared: set[Entry] = set()
        self._finisher = Finisher(self._replica, self._proposer, self._loaded, host, signal)

    @property
    def problem(self) -> str | None:
        """Why this replica does not vote or lags behind, in plain words."""
        if error := self._voter.disk_error or self._blobs.disk_error:
            return str(error)
        if unheard := self._replica.unheard:
            return f"recovering: waiting to hear from {', '.join(sorted(unheard))}"
        if not self.voting and (differing := self._mirror.differing()):
            return f"recovering: exchanging past epochs with {', '.join(differing)}"
        if self._unfenced():
            return "too few of the previous members have pinned the newest epoch"
        settled = entry_of(self._replica.state.settled)
        if settled.number and not self._archive.holds(settled):
            return f"this replica has no sound copy of epoch {settled.number}"
        return None

    @property
    def tables_wanted(self) -> set[int]:
        """The epochs that may yet become `active`. The host must keep their tables."""
        return {entry.number for entry in self._loaded}

    async def run(self) -> None:
        try:
            for entry in named_in(self._replica.state):
                await self._archive.check(entry)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._voter.run(self._publish))
                tasks.create_task(self._blobs.supply())
                tasks.create_task(self._blobs.scrub())
                for peer in self._voter.prepared:
                    tasks.create_task(self._voter.catch_up(peer))
                    tasks.create_task(self._mirror.follow(peer))
                for duty in (
                    self._prepare,
                    self._activate,
                    self._fence,
                    self._finisher.run,
                    self._mend,
                ):
                    tasks.create_task(duty())
        finally:
            os.close(self._lock)

    def connected(self, peer: str) -> None:
        self._voter.ask_soon()

    def received(self, peer: str, payload: bytes) -> None:
        try:
            message = _DECODER.decode(payload)
        except msgspec.DecodeError as error:
            log.error("%s sent a message that this version cannot read: %s", peer, error)
            return
        if isinstance(message, Gossip):
            self._voter.received(peer, message)
        else:
            self._blobs.received(peer, message)

    def hint(self, activation: Activation) -> None:
        if activation.number > entry_of(self._replica.state.settled).number:
            self._replica.hint(activation)
            self._publish()

    async def save(self, draft: EpochRecord, calibration: Calibration, *, derived: bool) -> Saved:
        """Save and activate an epoch. If `derived`, only while `draft.parent` is the newest."""
        self._drafts[key := object()] = draft, calibration
        try:
            record = await self._proposer.propose(draft, calibration, derived)
            return Saved(record, await self._acknowledgement(record))
        finally:
            del self._drafts[key]

    async def _acknowledgement(self, record: EpochRecord) -> bool:
        tables_s = waiting.OWN_TABLE_S + waiting.OTHER_TABLES_S
        settled = await self._proposer.wait(
            lambda: entry_of(self._replica.state.settled).number >= record.number, tables_s
        )
        return settled and await self._signal.until(
            lambda: self._is_acknowledged(record), waiting.PINS_S, _PIN_POLL_S
        )

    async def load(self, number: int) -> Epoch:
        """Any past epoch, copied from another replica if this disk lacks it."""

        def found() -> list[Entry]:
            return [entry for entry in self._archive.entries() if entry.number == number]

        def may_arrive() -> bool:
            return any(map(self._host.is_connected, self._mirror.differing()))

        if number <= self._replica.saved.number:
            await self._signal.until(lambda: found() or not may_arrive(), waiting.RETRY_S)
            peers = self._proposer.linked_peers()
            for entry in found():
                if epoch := await self._archive.load(entry, peers, self._in_memory()):
                    return epoch
        raise UnknownEpoch(f"no replica within reach has epoch {number}")

    def _in_memory(self) -> list[Epoch]:
        held = *self._loaded.values(), *self._drafts.values(), self.active
        return [epoch for epoch in held if epoch]

    def _is_acknowledged(self, record: EpochRecord) -> bool:
        served = self.active is not None and self.active[0].number >= record.number
        durable = not record.earlier or self._replica.fence_is_durable
        pinned = fence.closed(fence.membership(record), self._host.pinned(record.number))
        return served and durable and pinned

    def _unfenced(self) -> EpochRecord | None:
        """The settled record, if earlier memberships keep it from being served."""
        state = self._replica.state
        epoch = self._loaded.get(entry_of(state.settled))
        return epoch[0] if epoch and fence.still_open(epoch[0], state.fenced) else None

    def _publish(self) -> None:
        replica = self._replica
        settled = entry_of(replica.state.settled)
        before = self.voting, self.announcement, id(self.active)
        self.voting = self._voter.voting
        self.announcement = replica.announcement
        self.newest = self._loaded.get(replica.saved, self.newest)
        if settled in self._prepared and not self._unfenced():
            self.active = self._loaded[settled]
        for entry in self._loaded.keys() - {replica.saved, *named_in(replica.state)}:
            del self._loaded[entry]
            self._prepared.discard(entry)
        if before != (self.voting, self.announcement, id(self.active)):
            self._host.changed()
        self._signal.notify()

    async def _prepare(self) -> None:
        """Build the tables of the settled epoch and the next."""
        failed: set[tuple[Entry, bool]] = set()  # tried again later, or as soon as it is on disk

        def pending() -> list[Entry]:
            state = self._replica.state
            wanted = {entry_of(state.settled), state.written} - {Entry()} - self._prepared
            return sorted(e for e in wanted if (e, self._archive.holds(e)) not in failed)

        while True:
            if not await self._signal.until(pending, waiting.RETRY_S):
                failed.clear()
                continue
            entry = pending()[0]
            try:
                ready = await self._prepare_one(entry)
            except Exception as error:  # one bad epoch must not stop the hub from serving the last
                log.error("cannot prepare epoch %d: %r", entry.number, error)
                ready = False
            if not ready:
                failed.add((entry, self._archive.holds(entry)))

    async def _prepare_one(self, entry: Entry) -> bool:
        peers = self._proposer.linked_peers()
        if (epoch := await self._archive.load(entry, peers, self._in_memory())) is None:
            return False
        self._loaded[entry] = epoch
        self._publish()
        await self._host.prepare(*epoch)
        if entry in self._loaded:
            self._prepared.add(entry)
            self._voter.report_table(entry.number)
            self._publish()
        return True

    def _may_activate(self) -> bool:
        saved = self._replica.saved
        return saved in self._prepared and saved > entry_of(self._replica.state.stored)

    def _peers_are_ready(self) -> bool:
        tables = (self._voter.prepared[peer] for peer in self._proposer.linked_peers())
        return not self._may_activate() or all(t >= self._replica.saved.number for t in tables)

    async def _activate(self) -> None:
        while True:
            await self._signal.until(self._may_activate)
            await self._signal.until(self._peers_are_ready, waiting.OTHER_TABLES_S)
            if self._may_activate():
                number, digest = self._replica.saved.number, self._replica.saved.digest
                self._replica.activate(
                    sign(self._consortium_id, number, digest, self._name, self._signing_key)
                )
                self._publish()

    def _fence_closed(self, record: EpochRecord) -> bool:
        pinned = self._host.pinned(record.number)
        earlier = fence.still_open(record, self._replica.state.fenced)
        return all(fence.closed(members, pinned) for members in earlier)

    async def _fence(self) -> None:
        """Record, once and for all replicas, that the earlier memberships can no longer serve."""
        while True:
            await self._signal.until(self._unfenced)
            if (record := self._unfenced()) and self._fence_closed(record):
                self._replica.note_fenced(record.number)
                self._publish()
            await asyncio.sleep(_PIN_POLL_S)

    async def _mend(self) -> None:
        """Rewrite from memory any current epoch whose files were damaged."""
        while True:
            try:
                for record, calibration in list(self._loaded.values()):
                    await self._archive.write(record, calibration)
            except DiskError as error:
                log.error("cannot repair this replica's epochs: %s", error)
            await asyncio.sleep(waiting.RETRY_S)
