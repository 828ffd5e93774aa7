"""Links between hubs. They carry the majority protocol, orders and audit summaries.

Each replica links to every other hub. An answering-only hub links to the replicas alone, and is in
nobody's `names`, so it counts towards no majority.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Iterable, Iterator
from contextlib import contextmanager

from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import Changes
from concordance.wire.channel import BETWEEN_HUBS, OTHER_RELEASE, Channel
from concordance.wire.consortium import Consortium
from concordance.wire.frames import Violation
from concordance.wire.messages import (
    AboutReplays,
    AboutSegments,
    AuditBlocks,
    AuditHeld,
    BetweenHubs,
    Confirmations,
    Consensus,
    DiskStalled,
    Journalling,
    LedgerVotes,
    MarksHeard,
    Orders,
    Shown,
    Unreached,
    ViewReport,
)
from concordance.wire.tls import Identity

log = logging.getLogger(__name__)

MAJORITY_S = 10.0  # the wait for a majority that is out of reach, or does not vote
_HAND_IN_S = 2.0
_OTHER_SECRET = "has another `secret`: the file must be the same on every hub, to the last byte"


class Peers:
    """The other hubs, and the link to each. What they send is queued for its one reader."""

    terms = BETWEEN_HUBS

    def __init__(
        self,
        own_name: str,
        consortium: Consortium,
        keeps_audit: bool = False,
        secret_digest: bytes = b"",
    ) -> None:
        self.own_name = own_name
        self.is_replica = consortium.has_replica(own_name)
        self.channels: dict[str, Channel] = {}
        self.changes = Changes()  # of the replicas
        self.names: list[str] = []
        self.follow(consortium, 0)
        self.answering: list[str] = []  # the answering-only hubs that may link to this one
        # Each sender with its message, or with None when its link has just opened.
        self.epoch_messages: asyncio.Queue[tuple[str, bytes | None]] = asyncio.Queue()
        # Each link with its message, or with None when it has just opened or closed.
        self.order_messages: dict[type[Orders], asyncio.Queue[tuple[Channel, Orders | None]]]
        self.order_messages = {Orders: asyncio.Queue(), Confirmations: asyncio.Queue()}
        self.ledger_messages: dict[str, asyncio.Queue[tuple[str, LedgerVotes]]]
        self.ledger_messages = {kind.__name__: asyncio.Queue() for kind in self.order_messages}
        self.turned_away: dict[str, str] = {}  # why, for each whose release or secret won't do
        # Each link with its message, or with None when its hub turns out to keep an audit record.
        self.audit_messages: asyncio.Queue[tuple[Channel, AuditHeld | AuditBlocks | None]]
        self.audit_messages = asyncio.Queue()
        self.keeping_audit: set[str] = set()  # those that do, if this replica does
        self.greeted: set[str] = set()  # those that have said, on their last link, whether they do
        self._keeps_audit = keeps_audit
        self._secret_digest = secret_digest
        self.on_journalling: Callable[[Channel, Journalling], None] = lambda channel, message: None
        self.on_segments: Callable[[Channel, AboutSegments], None] = lambda channel, message: None
        # Each sender with its message, or with None when its link has just opened.
        self.shown_messages: asyncio.Queue[tuple[str, Shown | None]] = asyncio.Queue()
        self.of_replays: Callable[[], Iterable[AboutReplays]] = tuple  # for each new link
        self.on_replays: Callable[[AboutReplays], None] = lambda news: None
        self.marks: dict[str, list[int]] = {}  # of the nodes' exclusions, for each new link
        self.on_marks: Callable[[dict[str, list[int]]], None] = lambda marks: None
        self.check: Callable[[Identity], None] = lambda peer: None  # raises if it is revoked
        self.on_view: Callable[[str, bytes], None] = lambda name, payload: None
        self.lack_of_view = ""  # why the linked replicas can form none, in plain words
        self.expect_view = False  # they can, once they have heard enough nodes
        self.waiting = 0  # this hub's requests that wait for votes
        self._view = b""  # this replica's last report, for each new link
        self.stalled: set[str] = set()  # whose disks are, so that nothing need wait for them
        self.giving_pages: set[str] = set()  # those whose last link was of a release after 0.6.0
        self.unreached: dict[str, tuple[str, ...]] = {}  # the members that each can't ask

    def is_connected(self, peer: str) -> bool:
        """Whether the replica has a link, and has been heard on it lately."""
        is_linked = peer in self.channels and peer not in self.turned_away
        return is_linked and self.channels[peer].responsive

    def linked(self) -> list[str]:
        """The other replicas that are connected."""
        return [peer for peer in self.names if self.is_connected(peer)]

    def away(self) -> list[str]:
        """The other replicas that are not connected."""
        return [peer for peer in self.names if not self.is_connected(peer)]

    @property
    def reach_majority(self) -> bool:
        """Whether the connected replicas make a majority, with this hub if it is one."""
        return self.is_replica + len(self.linked()) >= self.majority

    @contextmanager
    def waiting_for_votes(self) -> Iterator[None]:
        """Meanwhile this replica may form a view of its own, if it can't reach the present one."""
        self.waiting += 1
        try:
            yield
        finally:
            self.waiting -= 1

    def follow(self, consortium: Consortium, statement: int) -> None:
        """The replicas are these, by the statement of that number. See wire/addresses.py."""
        before, self.statement = self.names, statement
        self.replicas = tuple(sorted(hub.name for hub in consortium.hubs))
        self.names = [name for name in self.replicas if name != self.own_name]
        self.majority = len(self.replicas) // 2 + 1
        for name in (self.channels.keys() & before) - {*self.names}:
            self.channels[name].close("was removed")
        self.changes.notify()

    async def for_each(self, duty: Callable[[str], Coroutine[object, object, None]]) -> None:
        """Runs the duty for each other replica while it is one, until cancelled."""
        running: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                for name in sorted(running.keys() - {*self.names}):
                    running.pop(name).cancel()
                running |= {n: tasks.create_task(duty(n)) for n in self.names if n not in running}
                await self.changes.next()

    def admit(self, answering: Iterable[str]) -> None:
        """Lets these answering-only hubs link. A removed one may still hand in its records."""
        before, self.answering = self.answering, list(answering) if self.is_replica else []
        for name in (self.channels.keys() & before) - set(self.answering):
            closing = self.channels[name].close
            asyncio.get_running_loop().call_later(_HAND_IN_S, closing, "was removed")

    def is_known(self, name: str) -> bool:
        """Whether a hub of this name may link to this one."""
        return name in self.names or name in self.answering

    def may_report_audit(self, name: str) -> bool:
        """False for a hub that is known to keep no record."""
        return name in self.keeping_audit or name not in self.greeted

    def send(self, peer: str, payload: bytes) -> None:
        """Send at most 256 KiB of the epoch protocol. It may be lost."""
        if peer in self.channels:
            self.channels[peer].send(
                Consensus(payload, self._keeps_audit, True, self._secret_digest)
            )

    def send_votes(self, peer: str, votes: LedgerVotes) -> None:
        """They may be lost."""
        if peer in self.channels:
            self.channels[peer].send(votes)

    def tell_of_replays(self, news: AboutReplays, *only: Channel) -> None:
        """Tells every linked hub, or only these, what a node's replays have shown."""
        for channel in only or self.channels.values():
            channel.send(news)

    def tell_marks(self, marks: dict[str, list[int]], *only: Channel) -> None:
        """Tells every linked replica, or only these, the marks of some nodes' exclusions."""
        for channel in only or self.channels.values():
            is_between_replicas = self.is_replica and channel.peer.name in self.names
            if marks and is_between_replicas and not channel.runs_0_6:
                channel.send(MarksHeard(marks))

    def tell_view(self, payload: bytes, *only: Channel) -> None:
        """Tells every linked replica, or only these, and each that links later."""
        self._view = payload
        for channel in only or self.channels.values():
            if payload and channel.peer.name in self.names and not channel.runs_0_6:
                channel.send(ViewReport(payload))

    def tell_stalled(self, is_stalled: bool) -> None:
        """Tells every linked hub whether this one's disk is stalled, or refuses writes."""
        for channel in self.channels.values():
            channel.send(DiskStalled(is_stalled))

    def tell_unreached(self, names: tuple[str, ...]) -> None:
        """Tells the other replicas which members this one can't ask."""
        for peer in self.linked():
            self.channels[peer].send(Unreached(names))

    def opened(self, channel: Channel) -> None:
        """Takes a new link in place of any older one, and has both protocols greet the peer."""
        name = channel.peer.name
        self.check(channel.peer)
        if not self.is_known(name):  # again: it may have held back its hello
            raise Violation("was removed")
        if name in self.channels:
            self.channels[name].close("connected again")
        self.channels[name] = channel
        (self.giving_pages.discard if channel.runs_0_6 else self.giving_pages.add)(name)
        self.tell_view(self._view, channel)  # ahead of all by which a replica recovers
        for news in self.of_replays():  # ahead of any epoch that it bears on
            self.tell_of_replays(news, channel)
        self.tell_marks(self.marks, channel)  # and ahead of any vote
        if self.turned_away.get(name) != _OTHER_SECRET:  # or its greeting must show otherwise
            self._note_linked(channel)
        for known in self.greeted, self.keeping_audit:
            known.discard(name)
        self.stalled.discard(name)
        self.unreached.pop(name, None)
        for queue in self.order_messages.values():
            queue.put_nowait((channel, None))
        self.epoch_messages.put_nowait((name, None))
        self.shown_messages.put_nowait((name, None))

    def received(self, channel: Channel, batch: list[BetweenHubs]) -> None:
        """Sorts a replica's messages into the queues for epochs, orders and the audit record."""
        name = channel.peer.name
        if not self.is_known(name):  # its last summaries and draws, which no other hub has
            batch = [message for message in batch if type(message) in (AuditBlocks, Confirmations)]
        for message in batch:
            if type(message) is Consensus:
                self.epoch_messages.put_nowait((name, message.payload))
                if name not in self.greeted:
                    self._take_greeting(channel, message)
            elif isinstance(message, Journalling):
                self.on_journalling(channel, message)
            elif type(message) is ViewReport and name in self.names:
                self.on_view(name, message.payload)
            elif type(message) is DiskStalled:
                (self.stalled.add if message.is_so else self.stalled.discard)(name)
            elif isinstance(message, AboutReplays):
                self.on_replays(message)
            elif type(message) is MarksHeard:
                self.on_marks(message.marks)
            elif type(message) is Shown:
                self.shown_messages.put_nowait((name, message))
            elif type(message) is Unreached:
                self.unreached[name] = message.names
            elif isinstance(message, Orders):
                self.order_messages[type(message)].put_nowait((channel, message))
            elif type(message) is LedgerVotes and name in self.names:
                self.ledger_messages[message.ledger].put_nowait((name, message))
            elif isinstance(message, AuditHeld | AuditBlocks):
                self.audit_messages.put_nowait((channel, message))
            elif isinstance(message, AboutSegments):
                self.on_segments(channel, message)

    def _note_linked(self, channel: Channel) -> None:
        log.info("linked to hub %s, version %s", channel.peer.name, channel.version)
        self.turned_away.pop(channel.peer.name, None)

    def _take_greeting(self, channel: Channel, message: Consensus) -> None:
        name = channel.peer.name
        if message.secret_digest != self._secret_digest:
            if self.turned_away.get(name) != _OTHER_SECRET:
                log.error("hub %s %s", name, _OTHER_SECRET)
            self.turned_away[name] = _OTHER_SECRET
            raise Violation(_OTHER_SECRET)
        if name in self.turned_away:
            self._note_linked(channel)
        self.greeted.add(name)
        if self._keeps_audit and message.keeps_audit:
            self.keeping_audit.add(name)
            self.audit_messages.put_nowait((channel, None))

    def closed(self, channel: Channel) -> None:
        """Forgets the link, unless a newer one has replaced it."""
        # A hub that is turned away dials again several times a second.
        if channel.version and channel.peer.name not in self.turned_away:
            log.warning("hub %s %s", channel.peer.name, channel.close_reason)
        elif (reason := channel.close_reason or "").startswith(OTHER_RELEASE):
            self.turned_away[channel.peer.name] = reason
        if self.channels.get(channel.peer.name) is channel:
            del self.channels[channel.peer.name]
            for queue in self.order_messages.values():
                queue.put_nowait((channel, None))


class NoMajority(HubRefusal):
    """Too few replicas voted. The message gives the likely cause, and then the `outcome`."""

    def __init__(self, peers: Peers, outcome: str) -> None:
        if stalled := sorted(peers.stalled.intersection(peers.linked())):
            cause = f"the disk of {', '.join(stalled)} is stalled, or takes no writes"
            cause += "".join(f", and {name} is out of reach" for name in peers.away())
        elif peers.lack_of_view:
            cause = peers.lack_of_view
        elif away := peers.away():
            cause = f"cannot reach {', '.join(away)}, and a restarted replica votes only after "
            cause += "hearing from all the others"
        else:
            cause = "the others are linked, but are recovering, paused or cannot write"
        super().__init__("not_saved", f"no majority of hub replicas voted ({cause}); {outcome}")
