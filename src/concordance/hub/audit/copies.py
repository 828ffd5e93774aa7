"""Both ends of a push: this hub's summaries go to other hubs' journals, and theirs come to this.

A batch usually goes to one hub, the *nearest*. Now and then one goes to all, and whenever one goes
to several, they are ranked by which synced it first. Any hub will do, an answering-only one too.

The receiver *holds* a copy until the sender says that two stores have it in a block. If the sender
vanishes first, or is slow to say so, the copy is an *orphan*, which the receiver indexes itself.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple
from weakref import WeakValueDictionary

from concordance.hub.audit.draws import Draws
from concordance.hub.audit.frames import Frames, Lot, Pending, pending_of
from concordance.hub.audit.journal import Journal
from concordance.hub.consensus.peers import Peers
from concordance.hub.slowness import Slowness
from concordance.wire.channel import Channel
from concordance.wire.messages import JournalCopy, Journalling, JournalState, JournalSynced

PIECE_BYTES = 1 << 20
_BACKLOG_BYTES = 8 << 20  # a quarter of what a link may queue. A batch waits while it has more.
_ORPHANED_S = 2.0
_COPIES_REMEMBERED = 16
_SLOW_S = 0.15  # for a batch's first copy. Virginia to Oregon and back is 55 ms.


@dataclass(eq=False)
class Batch:
    """The summaries of one turn of the event loop, and how far they have come."""

    number: int
    pending: list[Pending] = field(default_factory=list)
    lots: list[Lot] = field(default_factory=list)  # the same, encoded, once it has been sent off
    size_bytes: int = 0  # of their entries
    journals: set[str] = field(default_factory=set)  # the hubs that have synced it
    sent_on: set[Channel] = field(default_factory=set)  # to hubs, or to nodes
    sealed: bytes = b""  # as a deposit
    nodes: set[str] = field(default_factory=set)  # that have synced that
    is_deposited: bool = False  # enough have
    answers: list[asyncio.Future[bool]] = field(default_factory=list)  # that wait for it
    steps: int = 0  # for which they have waited
    began_s: float = field(default_factory=time.monotonic)


class _Held(NamedTuple):
    number: int
    synced_s: float
    lots: list[Lot]


@dataclass
class _Link:
    """What has passed over one connection."""

    sent: Frames
    heard: Frames = field(default_factory=Frames)
    pieces: list[bytes] = field(default_factory=list)
    ours: JournalState | None = None
    theirs: JournalState = field(default_factory=JournalState)
    held: deque[_Held] = field(default_factory=deque)


class Copies:
    """`on_synced` is told of each batch that another hub has synced."""

    def __init__(
        self, journal: Journal, peers: Peers, draws: Draws, on_synced: Callable[[Batch], None]
    ) -> None:
        self._journal, self._peers, self._on_synced = journal, peers, on_synced
        self._draws = draws
        self._links: dict[Channel, _Link] = {}
        self._sent = WeakValueDictionary[int, Batch]()
        self._nearest: list[Channel] = []  # in order, as far as that is known
        self._is_race_due = False
        self._released_s = 0.0
        self.slowness = Slowness(_SLOW_S)
        self.usual_steps = 0.0  # for which a batch waits for its first copy
        self.quiet_steps = 0  # since any hub last synced one
        self.is_taking = True  # copies
        peers.on_journalling = self._take

    def linked(self) -> list[Channel]:
        """The links to hubs that keep an audit record."""
        peers = self._peers
        names = filter(peers.is_known, filter(peers.is_connected, peers.keeping_audit))
        return [peers.channels[name] for name in names]

    def is_linked(self) -> bool:
        """Whether there is any."""
        return bool((self._nearest and self._nearest[0].responsive) or self.linked())

    def count_able(self) -> int:
        """How many of those hubs have a disk that works, as far as they have said."""
        return sum(self._link(channel).theirs.takes_copies for channel in self.linked())

    def push(self, batch: Batch, hubs: int | None) -> None:
        """Sends the batch on until so many hubs have been sent it, nearest first, or else all."""
        if self._is_race_due and not batch.sent_on:
            hubs, self._is_race_due = None, False
        if hubs and len(batch.sent_on) >= hubs:
            return
        self._nearest = [each for each in self._nearest if each.responsive]
        hubs = hubs if self._nearest else None
        for channel in self._in_order():
            if channel in batch.sent_on or channel.backlog_bytes > _BACKLOG_BYTES:
                continue
            batch.sent_on.add(channel)
            data, self._sent[batch.number] = self._link(channel).sent.of(batch.lots), batch
            for start in range(0, len(data), PIECE_BYTES):
                end = start + PIECE_BYTES
                channel.send_now(JournalCopy(batch.number, data[start:end], end >= len(data)))
            if len(batch.sent_on) == hubs:
                return

    def race(self) -> None:
        """Has the next batch go to all."""
        self._is_race_due = True

    def tell(self, state: JournalState) -> None:
        """Sends this hub's state to each hub that has yet to hear it."""
        for channel in self.linked():
            if self._link(channel).ours != state:
                self._link(channel).ours = state
                channel.send(state)

    def held(self) -> list[Pending]:
        """Other hubs' summaries that this journal has, and that may be in no block."""
        held = (each for link in self._links.values() for each in link.held)
        return [*pending_of(lot for each in held for lot in each.lots)]

    async def release(self, wait_s: float) -> None:
        """Makes orphans of the copies that are held now, unless they are indexed in that time."""
        now_s = asyncio.get_running_loop().time()
        if any(link.held for link in self._links.values()):
            await asyncio.sleep(wait_s)
        self._released_s = max(self._released_s, now_s)

    def orphans(self) -> list[Pending]:
        """Gives up the copies that this hub must now index itself."""
        until_s = max(asyncio.get_running_loop().time() - _ORPHANED_S, self._released_s)
        found: list[Pending] = []
        for channel, link in list(self._links.items()):
            is_gone = self._peers.channels.get(channel.peer.name) is not channel
            while link.held and (is_gone or link.held[0].synced_s <= until_s):
                found += pending_of(link.held.popleft().lots)
            if is_gone:
                del self._links[channel]
        return found

    def _in_order(self) -> Iterator[Channel]:
        """It may give one twice."""
        yield from self._nearest
        yield from self.linked()

    def _rank(self, channel: Channel, place: int) -> None:
        if channel not in self._nearest[: place + 1]:
            self._nearest = [each for each in self._nearest if each is not channel]
            self._nearest.insert(place, channel)

    def _link(self, channel: Channel) -> _Link:
        if (link := self._links.get(channel)) is None:
            link = self._links[channel] = _Link(Frames(recalls=not channel.runs_0_6))
        return link

    def _take(self, channel: Channel, message: Journalling) -> None:
        if isinstance(message, JournalSynced):
            self.quiet_steps = 0
            if batch := self._sent.get(message.number):
                earlier = batch.journals - {self._peers.own_name}
                if len(batch.sent_on) > 1:
                    self._rank(channel, len(earlier))
                if not earlier:
                    now_s = time.monotonic()
                    self.slowness.note(now_s - batch.began_s, now_s)
                    self.usual_steps += (batch.steps - self.usual_steps) / _COPIES_REMEMBERED
                batch.journals.add(channel.peer.name)
                self._on_synced(batch)
        elif isinstance(message, JournalState):
            link = self._link(channel)
            link.theirs = message
            link.held = deque(each for each in link.held if each.number > message.indexed)
        else:
            self._take_piece(channel, message)

    def _take_piece(self, channel: Channel, message: JournalCopy) -> None:
        def on_synced() -> None:
            synced_s = asyncio.get_running_loop().time()
            if message.number > (now := self._link(channel)).theirs.indexed:
                now.held.append(_Held(message.number, synced_s, lots))
            channel.send_now(JournalSynced(message.number))

        link = self._link(channel)
        link.pieces.append(message.data)
        if message.is_last:
            lots, link.pieces = [*link.heard.lots_in(b"".join(link.pieces))], []
            glimpses = [each for lot in lots for each in lot.glimpses()]
            if self.is_taking:
                self._journal.add(lots, len(glimpses), on_synced)
            self._draws.take_from(glimpses)
