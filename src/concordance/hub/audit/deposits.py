"""Uses the nodes as the second disk of a hub that can get no other hub's.

A *deposit* is a batch, sealed under the hubs' secret. It goes to 2A + 1 members in turn, so that
liars can't hold it up, and is safe once A + 1 have synced it, since one of those is honest. An
answer has replies from K - 2A honest members, which is enough while the budget is under a third.
collecting.py brings deposits back.

It names no catalogue, since its epoch does. It has the replies too, unless those would crowd out
summaries, on the hub's line or on the nodes' disks.
"""

import asyncio
import hmac
import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import count
from weakref import WeakValueDictionary

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from concordance.hub.audit.blocks import without_entry
from concordance.hub.audit.copies import PIECE_BYTES, Batch
from concordance.hub.audit.frames import Frames, Pending, lots_of, pending_of
from concordance.hub.consensus.peers import Peers
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.wire.bucket import Bucket
from concordance.wire.channel import Channel
from concordance.wire.messages import Deposit, Deposited

OF_ITS_EPOCH = b"?"  # in place of a catalogue
_LENGTH_BYTES, _DAY_BYTES, _RANDOM_BYTES = 4, 4, 12
_NONCE_BYTES = _DAY_BYTES + _RANDOM_BYTES
_PADDED_BYTES = 256  # so that a length says little of a set or a name
_REPLY_BYTES_PER_S = 32 << 20  # of all copies: 500 answers a second from 40 nodes
_BACKLOG_BYTES = 1 << 20  # beyond which a node's link is left to its questions


class Seals:
    """A sealed deposit is its length, a nonce, and the journal's frames under AES-GCM.

    The nonce is the day that its summaries are filed under, which `today` gives, and random bytes.
    """

    def __init__(self, secret: bytes, today: Callable[[], int]) -> None:
        self._today = today
        self._cipher = AESGCM(hmac.digest(secret, b"deposits", "sha256"))

    def seal(self, pending: Iterable[Pending]) -> bytes:
        """Any hub can open it, and no node."""
        lots = lots_of((listed and OF_ITS_EPOCH, each) for listed, each in pending)
        frames = Frames(recalls=False).of(lots)
        padded = frames + bytes(-len(frames) % _PADDED_BYTES)
        nonce = self._today().to_bytes(_DAY_BYTES, "little") + os.urandom(_RANDOM_BYTES)
        sealed = nonce + self._cipher.encrypt(nonce, padded, None)
        return len(sealed).to_bytes(_LENGTH_BYTES, "little") + sealed

    def open(
        self, data: bytes, first_day: int, is_known: Callable[[bytes], bool]
    ) -> dict[bytes, list[Pending]]:
        """Each whole and genuine deposit in a node's file, by its nonce, unless known or older."""
        opened = {}
        for sealed in _split(data):
            nonce = sealed[:_NONCE_BYTES]
            if int.from_bytes(nonce[:_DAY_BYTES], "little") >= first_day and not is_known(nonce):
                with suppress(InvalidTag):
                    frames = self._cipher.decrypt(nonce, sealed[_NONCE_BYTES:], None)
                    opened[nonce] = list(pending_of(Frames().lots_in(frames)))
        return opened


def _split(data: bytes) -> Iterator[bytes]:
    stop = 0
    while True:
        start = stop + _LENGTH_BYTES
        stop = start + int.from_bytes(data[stop:start], "little")
        if not start + _PADDED_BYTES < stop <= len(data):
            return
        yield data[start:stop]


class Deposits:
    """`on_safe` is told of each batch that more than the budget of members have synced."""

    def __init__(
        self,
        seals: Seals,
        peers: Peers,
        links: NodeLinks,
        epochs: Epochs,
        on_safe: Callable[[Batch], None],
    ) -> None:
        self._seals, self._on_safe = seals, on_safe
        self._peers, self._links, self._epochs = peers, links, epochs
        self._sent = WeakValueDictionary[int, Batch]()
        self._turns = count()
        self._tight: set[str] = set()  # nodes that have used half of their room
        self._line = Bucket(_REPLY_BYTES_PER_S, _REPLY_BYTES_PER_S)
        links.listeners[Deposited] = self._take

    @property
    def are_possible(self) -> bool:
        """False if no other hub could ever collect them, or honest nodes are still of 0.6.0."""
        peers, epoch = self._peers, self._epochs.active
        if not (epoch and any(map(peers.may_report_audit, peers.names + peers.answering))):
            return False
        return sum(each.runs_0_6 for each in self._members(epoch.panel)) <= epoch.panel.budget

    def make(self, batch: Batch, *, with_all: bool) -> None:
        """Sends the batch to the members whose turn it is, or to each that has not been sent it."""
        if batch.is_deposited or not (self.are_possible and (epoch := self._epochs.active)):
            return
        panel, copies = epoch.panel, 2 * epoch.panel.budget + 1
        channels = [
            each
            for each in self._members(panel)
            if each.responsive and not each.runs_0_6 and each.backlog_bytes < _BACKLOG_BYTES
        ]
        if channels and not with_all:
            first = next(self._turns) * copies % len(channels)
            channels = (channels[first:] + channels[:first])[:copies]
        data = batch.sealed = batch.sealed or self._sealed(batch, panel, copies)
        self._sent[batch.number] = batch
        for channel in (each for each in channels if each not in batch.sent_on):
            batch.sent_on.add(channel)
            channel.allow(1, 0, panel.deadline_s)
            for start in range(0, len(data), PIECE_BYTES):
                end = start + PIECE_BYTES
                channel.send_now(Deposit(batch.number, data[start:end], end >= len(data)))

    def _members(self, panel: Panel) -> list[Channel]:
        linked, barred = self._links.by_name, self._links.quarantined
        return [linked[e].channel for e in panel.names if e in linked and e not in barred]

    def _sealed(self, batch: Batch, panel: Panel, copies: int) -> bytes:
        has_room = len(self._tight & panel.seats.keys()) <= panel.budget
        now_s = asyncio.get_running_loop().time()
        if (
            has_room
            and batch.size_bytes < _BACKLOG_BYTES
            and self._line.take(now_s, copies * batch.size_bytes)
        ):
            return self._seals.seal(batch.pending)
        return self._seals.seal((listed, without_entry(each)) for listed, each in batch.pending)

    def _take(self, channel: Channel, deposited: Deposited) -> None:
        name, epoch = channel.peer.name, self._epochs.active
        (self._tight.add if deposited.is_tight else self._tight.discard)(name)
        batch = self._sent.get(deposited.number)
        if batch and epoch and channel in batch.sent_on and not batch.is_deposited:
            batch.nodes.add(name)
            if len(batch.nodes & epoch.panel.seats.keys()) > epoch.panel.budget:
                batch.is_deposited = True
                self._on_safe(batch)
