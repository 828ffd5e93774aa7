"""Records when each labelled case was first sent to a node, by a keyed hash of its words.

Liars that knew a case while a guide was taught could have taught it that answer. So such a case
proves nothing about that guide. No record can show that liars never met a patient in other words.
So only a guide that came before all else has secret cases from files, but on the operator's word.

The record only grows, and times only fall, so hubs agree in whatever order they hear. Each passes
on what is new to it, and two that link compare checksums. It needs no majority and holds nothing
up, since most consortia never use a guide. A trial or a failed calibration shows its cases too, so
the record also carries the guide that was frozen before those.
"""

import asyncio
import hashlib
import hmac
import logging
import re
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from concordance.epoch.guide import Guide, term_of
from concordance.hub import disk
from concordance.hub.consensus.peers import Peers
from concordance.hub.guide import shown_file
from concordance.hub.guide.shown_file import RESTORED, SHOWING, Showings, Unsaved
from concordance.hub.waiting import Changes, in_turns
from concordance.wire.catalogue import fold
from concordance.wire.messages import Shown

log = logging.getLogger(__name__)

NEVER = np.iinfo(np.int64).max

_ROOM = 250_000  # cases, or 4 MB. Only an admin can take the record past that.
_TEXTS_AT_ONCE = 64
_IN_A_PAGE = 16_384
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

    @property
    def unsaved(self) -> Guide | None:
        """The guide of a trial, or of a calibration that failed or is still running."""
        return self._unsaved.guide

    @property
    def may_have_gaps(self) -> bool:
        """Whether any hub was ever restored. Nothing says which cases its backup had missed."""
        return RESTORED in self._showings["hash"][:1]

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

    def hold(self, guide: Guide | None) -> None:
        """Keeps this as `unsaved`, at every hub."""
        if guide is not self.unsaved:
            self._take(self._showings[:0], Unsaved(self.next_ms(), guide))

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

    async def run(self) -> None:
        """Keeps the disk and the other hubs in step, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_on_disk())
            while True:
                peer, message = await self._peers.shown_messages.get()
                if message is None:
                    self._peers.send_shown(peer, Shown(checksum=self._checksum()))
                elif not message.checksum:
                    unsaved = msgspec.msgpack.decode(message.unsaved, type=Unsaved)
                    self._take(np.frombuffer(message.showings, SHOWING), unsaved, peer)
                elif message.checksum != self._checksum():
                    self._send(peer, self._showings, self._unsaved)
                await asyncio.sleep(0)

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
            for peer in self._peers.channels.keys() - {sender}:
                self._send(peer, news, unsaved if is_later else Unsaved())

    def _send(self, peer: str, showings: Showings, unsaved: Unsaved) -> None:
        for first in range(0, len(showings) or 1, _IN_A_PAGE):
            page = showings[first : first + _IN_A_PAGE].tobytes()
            beside = msgspec.msgpack.encode(Unsaved() if first else unsaved)
            self._peers.send_shown(peer, Shown(page, beside))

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
    """A guide reads neither their order nor their endings, so new ones make no case secret."""
    return " ".join(sorted(set(map(term_of, _WORD.findall(fold(text)))))).encode()
