"""Records when each labelled case was first sent to a node, by a keyed hash of its words.

Liars that knew a case while a guide was taught could have taught it that answer. So such a case
proves nothing about that guide. No record can show that liars never met a patient in other words.
So only a guide that came before all else has secret cases from files, but on the operator's word.

The record only grows, and times only fall, so hubs agree in whatever order they hear. Each passes
on what is new to it, and two that link compare checksums. A trial or a failed calibration shows its
cases too, so the record also carries the guide that was frozen before those. A hub waits to `agree`
with a majority before it shows any new case.
"""

import asyncio
import hashlib
import hmac
import logging
import re
import time
from collections.abc import Collection, Iterable
from functools import partial
from itertools import product
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from concordance.epoch.guide import Guide
from concordance.epoch.word_guide import term_of
from concordance.hub import disk
from concordance.hub.consensus.peers import MAJORITY_S, NoMajority, Peers
from concordance.hub.guide import shown_file
from concordance.hub.guide.shown_file import RESTORED, SHOWING, UNKNOWN, Showings, Unsaved
from concordance.hub.waiting import Changes, in_turns
from concordance.wire.catalogue import fold
from concordance.wire.messages import Shown

log = logging.getLogger(__name__)

NEVER = np.iinfo(np.int64).max

_ROOM = 250_000  # cases, or 4 MB. Only an admin can take the record past that.
_TEXTS_AT_ONCE = 64
_IN_A_PAGE = 16_384
_PIECE_BYTES, _MOST_BACKLOG_BYTES, _DRAIN_S = 256 << 10, 1 << 20, 0.02
_SLOWEST_BYTES_PER_S = 250_000
_DISK_S = 2.0
_RETRY_S = 10.0
_WORD = re.compile(r"[^\W_]+")


class ShownCases:
    """One hub's copy of the record."""

    def __init__(self, data_dir: Path, secret: bytes, peers: Peers) -> None:
        self._data_dir, self._peers = data_dir, peers
        self._key = hmac.digest(secret, b"shown cases", "sha256")
        self.seed = hmac.digest(secret, b"teachers", "sha256")  # for lots that no node can foresee
        self._showings, self._unsaved = shown_file.read(data_dir)
        self._changes = Changes()
        self._revision = self._written = self._last_ms = 0
        self._round = 0  # of its last `agree`
        self._compared: set[str] = set()  # the peers whose checksums have come on their links
        self._saved: dict[str, int] = {}  # by peer, the last of those that it has answered
        self._pieces: dict[str, bytearray] = {}  # by sender, of a guide that is on its way
        self._outboxes: dict[str, asyncio.Queue[Shown]] = {}
        self._senders: dict[str, asyncio.Task[None]] = {}

    def unsaved(self, service: str) -> Guide | None:
        """The guide of its trial, or of its calibration that failed or is still running."""
        return self._unsaved.by_service.get(service)

    def note_any_loss(self, *, were_any_shown: bool) -> None:
        """An empty record proves nothing after a restore, or if there are other signs of cases."""
        if self.first_ms is None and (were_any_shown or RESTORED in self._showings["hash"][:1]):
            self._take(np.array([(UNKNOWN, UNKNOWN)], SHOWING), self._unsaved)

    @property
    def first_ms(self) -> int | None:
        """When nodes were first shown any case. No question can have come before that."""
        times_ms = self._showings["time_ms"][self._showings["time_ms"] > 0]
        return int(times_ms.min()) if len(times_ms) else None

    def next_ms(self) -> int:
        """Unix time, but after all that is recorded, since another hub's clock may be ahead."""
        latest_ms = int(self._showings["time_ms"].max(initial=self._unsaved.time_ms))
        self._last_ms = max(time.time_ns() // 1_000_000, latest_ms + 1, self._last_ms)
        return self._last_ms

    def hold(self, service: str, guide: Guide | None) -> None:
        """Keeps this as that service's `unsaved`, at every hub."""
        if guide is not self.unsaved(service):
            others = (each for name, each in self._unsaved.by_service.items() if name != service)
            self._take(self._showings[:0], Unsaved(self.next_ms(), guide, tuple(others)))

    async def first_shown_ms(self, texts: Iterable[str]) -> list[int]:
        """For each text, or `NEVER`."""
        times_ms: list[int] = self._times_ms(await self._hashes(texts)).tolist()
        return times_ms

    async def has_room_for(self, texts: Iterable[str]) -> bool:
        """Whether any token may note these. The record never shrinks, so that needs a bound."""
        new = (await self.first_shown_ms(texts)).count(NEVER)
        return not new or len(self._showings) + new <= _ROOM

    async def note(self, texts: Iterable[str], time_ms: int = 0) -> None:
        """Call it before they are sent. It waits a little for this hub's disk, and never fails."""
        hashes = await self._hashes(texts)
        new = np.zeros(len(hashes), SHOWING)
        new["hash"], new["time_ms"] = hashes, time_ms or self.next_ms()
        if len(new := new[self._times_ms(hashes) == NEVER]):
            self._take(new, self._unsaved)
            await self._changes.until(lambda: self._written == self._revision, _DISK_S)

    async def agree(self, outcome: str) -> None:
        """Returns once this hub and a majority have each other's record. Or raises `NoMajority`."""
        self._round = number = max(self._round + 1, time.time_ns())
        peers, revision = self._peers, self._revision
        for peer in self._compared:
            self._post(peer, Shown(round=number))

        def is_agreed() -> bool:
            others = sum(self._saved.get(peer, 0) >= number for peer in peers.names)
            return others + (peers.is_replica and self._written >= revision) >= peers.majority

        if not await self._changes.until(is_agreed, MAJORITY_S + self._sending_s()):
            raise NoMajority(peers, outcome)

    def _sending_s(self) -> float:
        return sum(len(e.model) for e in self._unsaved.by_service.values()) / _SLOWEST_BYTES_PER_S

    async def run(self) -> None:
        """Keeps the disk and the other hubs in step, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_on_disk())
            while True:
                peer, message = await self._peers.shown_messages.get()
                if message is not None:
                    self._hear(peer, message)
                else:  # the link is new, so what was meant for the last one is dropped
                    if peer in self._senders:
                        self._senders[peer].cancel()
                    self._compared.discard(peer)
                    self._outboxes[peer] = asyncio.Queue()
                    self._senders[peer] = tasks.create_task(self._keep_sending(peer))
                    self._post(peer, Shown(checksum=self._checksum()))
                await asyncio.sleep(0)

    def _hear(self, peer: str, message: Shown) -> None:
        unsaved = Unsaved()
        if message.piece:
            encoded = self._pieces.setdefault(peer, bytearray())
            encoded[message.offset :] = message.piece
            if len(encoded) == message.total:
                unsaved = msgspec.msgpack.decode(self._pieces.pop(peer), type=Unsaved)
        self._take(np.frombuffer(message.showings, SHOWING), unsaved, peer)
        if message.checksum:
            if message.checksum != self._checksum():
                self._send([peer], self._showings, self._unsaved)
            self._compared.add(peer)
            if self._round:
                self._post(peer, Shown(round=self._round))
        if message.round:
            self._post(peer, Shown(saved=message.round))
        if message.saved:
            self._saved[peer] = message.saved
            self._changes.notify()

    def _post(self, peer: str, message: Shown) -> None:
        if peer in self._peers.channels and peer in self._outboxes:
            self._outboxes[peer].put_nowait(message)

    async def _keep_sending(self, peer: str) -> None:
        """A guide may be larger than a link's backlog, and must not hold up other messages."""
        outbox, channel = self._outboxes[peer], self._peers.channels.get(peer)
        while channel and channel.close_reason is None:
            message = await outbox.get()
            if message.saved:  # a disk that hangs must not hold up the rest
                has_written = partial(self._has_written, self._revision)
                if not await self._changes.until(has_written, MAJORITY_S):
                    continue
            channel.send_now(message)
            await asyncio.sleep(0)
            while channel.close_reason is None and channel.backlog_bytes > _MOST_BACKLOG_BYTES:
                await self._changes.next(_DRAIN_S)

    def _has_written(self, revision: int) -> bool:
        return self._written >= revision

    async def _keep_on_disk(self) -> None:
        while True:
            await self._changes.until(lambda: self._written < self._revision)
            revision = self._revision
            try:
                await disk.write(shown_file.write, self._data_dir, self._showings, self._unsaved)
            except OSError as error:
                log.warning("cannot save which cases were shown: %s", error)
                await asyncio.sleep(_RETRY_S)
            else:
                self._written = revision
                self._changes.notify()

    def _take(self, showings: Showings, unsaved: Unsaved, sender: str = "") -> None:
        news = showings[showings["time_ms"] < self._times_ms(showings["hash"])]
        if is_later := unsaved.time_ms > self._unsaved.time_ms:
            self._unsaved = unsaved
        if len(news) or is_later:
            self._showings = shown_file.joined(self._showings, news)
            self._revision += 1
            self._changes.notify()
            others = self._peers.channels.keys() - {sender}
            self._send(others, news, unsaved if is_later else Unsaved())

    def _send(self, peers: Collection[str], showings: Showings, unsaved: Unsaved) -> None:
        """They share the messages, since each copy of a large guide would hold the loop."""
        firsts = range(0, len(showings), _IN_A_PAGE)
        messages = [Shown(showings[first : first + _IN_A_PAGE].tobytes()) for first in firsts]
        encoded = msgspec.msgpack.encode(unsaved) if unsaved.time_ms and peers else b""
        for offset in range(0, len(encoded), _PIECE_BYTES):
            piece = encoded[offset : offset + _PIECE_BYTES]
            messages.append(Shown(piece=piece, offset=offset, total=len(encoded)))
        for peer, message in product(peers, messages):
            self._post(peer, message)

    def _checksum(self) -> bytes:
        return hashlib.sha256(self._showings.tobytes() + b"%d" % self._unsaved.time_ms).digest()

    def _times_ms(self, hashes: NDArray[np.uint64]) -> NDArray[np.int64]:
        if not len(self._showings):
            return np.full(len(hashes), NEVER)
        held = self._showings.take(np.searchsorted(self._showings["hash"], hashes), mode="clip")
        return np.where(held["hash"] == hashes, held["time_ms"], NEVER)

    async def _hashes(self, texts: Iterable[str]) -> NDArray[np.uint64]:
        each = (hmac.digest(self._key, _words_of(text), "sha256")[:8] for text in texts)
        return np.frombuffer(b"".join(await in_turns(each, _TEXTS_AT_ONCE)), "<u8")


def _words_of(text: str) -> bytes:
    """Another order, or other endings, make no case secret."""
    return " ".join(sorted(set(map(term_of, _WORD.findall(fold(text)))))).encode()
