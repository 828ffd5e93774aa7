"""Runs the majority protocol against a real disk and network: fsync first, then send."""

import asyncio
import logging
from collections.abc import Callable

import msgspec

from concordance.epoch.protocol import Ask, Replica, Reply, Votes
from concordance.epoch.state import Entry, State, entry_of
from concordance.epoch.store import DiskError, Store
from concordance.hub.consensus import waiting
from concordance.hub.consensus.archive import Archive
from concordance.hub.consensus.contract import Host
from concordance.hub.consensus.messages import Gossip
from concordance.hub.consensus.mirror import Mirror
from concordance.hub.consensus.waiting import Signal

log = logging.getLogger(__name__)


def named_in(state: State) -> list[Entry]:
    """The epochs that a state depends on, oldest first."""
    return sorted({entry_of(state.settled), entry_of(state.stored), state.written} - {Entry()})


class Voter:
    def __init__(
        self,
        name: str,
        replica: Replica,
        store: Store,
        archive: Archive,
        mirror: Mirror,
        host: Host,
        signal: Signal,
    ) -> None:
        self.replica = replica
        self.voting = False  # recovered, and all that it recovered is on disk
        self.disk_error: DiskError | None = None
        self.prepared = dict.fromkeys(sorted(replica.unheard), 0)  # each peer's highest table
        self._own_table = 0
        self._name = name
        self._store = store
        self._archive = archive
        self._mirror = mirror
        self._recovered = False
        self._host = host
        self._signal = signal
        self._on_disk = replica.state
        self._unanswered: dict[str, Ask] = {}
        self._held_back: dict[str, dict[type, Gossip]] = {peer: {} for peer in self.prepared}
        self._ask_at_s = 0.0

    def ask_soon(self) -> None:
        self._ask_at_s = 0.0
        self._signal.notify()

    def report_table(self, number: int) -> None:
        self._own_table = max(self._own_table, number)
        self.ask_soon()

    def received(self, peer: str, gossip: Gossip) -> None:
        self.prepared[peer] = gossip.prepared
        self._mirror.inventories[peer] = gossip.inventory
        if self._lacking(gossip):
            # A state is merged only with the records that it names. Otherwise a replica could
            # count as recovered, or build on an epoch, while the only copy is on another disk.
            self._held_back[peer][type(gossip.message)] = gossip
        else:
            self._take(peer, gossip.message)
        self._signal.notify()

    async def run(self, publish: Callable[[], None]) -> None:
        """Keep the state on disk and tell the others, until cancelled."""
        clock = asyncio.get_running_loop().time
        while True:
            if self.replica.state != self._on_disk:
                await self._flush()
                if self.disk_error:
                    publish()
                    await asyncio.sleep(waiting.RESEND_S)
                continue
            if self._has_just_recovered():
                log.info("recovered: this replica holds what every other holds, and votes")
                self._recovered, self._ask_at_s = True, 0.0
            self.voting = self._recovered
            publish()  # before any vote: it must stop vouching for an activation that it outgrew
            if clock() >= self._ask_at_s:
                self._ask_at_s = clock() + waiting.RESEND_S
                self._ask()
            self._answer()
            self._signal.notify()
            await self._signal.until(self._has_work, self._ask_at_s - clock())

    async def catch_up(self, peer: str) -> None:
        """Copy the epochs that `peer`'s messages wait for, until cancelled."""
        held_back = self._held_back[peer]
        while True:
            await self._signal.until(lambda: held_back)
            gossip = held_back.pop(next(iter(held_back)))
            try:
                for entry in self._lacking(gossip):
                    await self._archive.fetch(entry, [peer])
            except DiskError as error:
                log.error("cannot copy an epoch from %s: %s", peer, error)
                await asyncio.sleep(waiting.RETRY_S)
            if not self._lacking(gossip):
                self._take(peer, gossip.message)
                self._signal.notify()

    async def _flush(self) -> None:
        state = self.replica.state
        try:
            await asyncio.to_thread(self._store.write_state, state)
        except DiskError as error:
            if not self.disk_error:
                log.error("this replica stops voting until its disk works: %s", error)
            self.disk_error, self.voting = error, False
        else:
            self.disk_error, self._on_disk, self._ask_at_s = None, state, 0.0

    def _has_just_recovered(self) -> bool:
        # Past epochs count too. Were they copied later, disks lost in turn could take them all.
        return not self._recovered and self.replica.voting and not self._mirror.differing()

    def _has_work(self) -> bool:
        news = self.replica.state != self._on_disk or self._has_just_recovered()
        return news or bool(self._unanswered) or not self._ask_at_s

    def _lacking(self, gossip: Gossip) -> list[Entry]:
        settled = entry_of(self.replica.state.settled)
        return [e for e in gossip.holds if e >= settled and not self._archive.holds(e)]

    def _take(self, sender: str, message: Ask | Reply) -> None:
        self.replica.receive(sender, message)
        if isinstance(message, Ask):
            self._unanswered[sender] = message

    def _ask(self) -> None:
        ask = self._unanswered[self._name] = self.replica.ask()
        for peer in self.prepared:
            self._send(peer, ask)

    def _answer(self) -> None:
        asks, self._unanswered = self._unanswered, {}
        replies = {asker: self._reply(ask) for asker, ask in asks.items()}
        for asker, reply in replies.items():
            if asker == self._name:
                self.replica.receive(asker, reply)
            else:
                self._send(asker, reply)

    def _reply(self, ask: Ask) -> Reply:
        reply = self.replica.reply(ask, self._archive.holds(ask.state.written))
        return reply if self.voting else msgspec.structs.replace(reply, votes=Votes())

    def _send(self, peer: str, message: Ask | Reply) -> None:
        holds = tuple(filter(self._archive.holds, named_in(message.state)))
        gossip = Gossip(message, holds, self._mirror.inventory, self._own_table)
        self._host.send(peer, msgspec.msgpack.encode(gossip))
