"""The blobs on this replica's disk, and copying them from and to other replicas in pieces."""

import asyncio
import bisect
import hashlib
import logging
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Annotated

import msgspec

from concordance.epoch.store import BLOB_NAME, Damaged, DiskError, Store, records_among
from concordance.hub import disk
from concordance.hub.consensus.peers import Peers
from concordance.hub.waiting import Changes

PIECE_BYTES = 128 * 1024
WINDOW_BYTES = 8 * PIECE_BYTES  # the most in flight for one blob
_WINDOW_S = 0.5  # for a window to cross the line, so that votes never queue for long
MAX_BLOB_BYTES = 4 * 1024**3
RETRY_S = 2.0  # after a copy, a repair or a table has failed
_PIECE_S = 2.0  # for the next piece of a blob, before asking again
_SCRUB_S = 3600.0  # between checks of every stored blob
_LISTING = "names"  # pulled like a blob: the names of all the sender's blobs, one on a line
_RETRY_DISK_S = 10
_MAX_STALLS = 3
_MAX_QUEUED_PULLS = 64

log = logging.getLogger(__name__)

BlobName = Annotated[str, msgspec.Meta(pattern=rf"\A({BLOB_NAME.pattern}|{_LISTING})\Z")]
Size = Annotated[int, msgspec.Meta(ge=0)]


class Pull(msgspec.Struct, tag="pull"):
    """Asks a replica for one window of a blob."""

    name: BlobName
    offset: Size
    size: Annotated[int, msgspec.Meta(ge=1, le=WINDOW_BYTES)] = WINDOW_BYTES


class Piece(msgspec.Struct, tag="piece"):
    """Part of the window that was pulled."""

    name: BlobName
    offset: Size
    total: Size  # 0: the sender has no sound copy
    data: bytes
    end: Size = 0  # of the window. Hubs before 0.6.0 don't say, and always send the largest.


@dataclass
class _Download:
    """The pieces of a blob that have arrived so far."""

    pieces: list[bytes] = field(default_factory=list)
    size: int = 0
    total: int | None = None
    end: int = 0  # of the window that the last piece came in
    lacking: set[str] = field(default_factory=set)  # the replicas that say they have no sound copy

    @property
    def is_whole(self) -> bool:
        return self.total is not None and self.size >= self.total


class Blobs:
    """Knows which blobs this disk holds, supplies them to other replicas, and fetches theirs."""

    def __init__(self, store: Store, peers: Peers, changes: Changes) -> None:
        self.held = store.names()  # durable here, and not known to be damaged
        # A year may bring tens of thousands, too many to sort again for each that comes or goes.
        self.records = records_among(self.held)
        self._in_order = sorted(self.held)
        self._strays: set[str] = set()  # not held, though a damaged or undeleted file may remain
        self.disk_error: DiskError | None = None
        self._refused_bytes = 0  # of the largest blob that the disk refused, until it takes as much
        self.losses = 0
        self._inventory: bytes | None = None
        self._store = store
        self._peers = peers
        self._changes = changes
        self._retiring = asyncio.Lock()
        self._fetching: set[str] = set()
        self._downloads: dict[str, _Download] = {}  # also broken ones, which any replica continues
        self._listings: dict[str, _Download] = {}  # by sender
        self._pulls: asyncio.Queue[tuple[str, Pull]] = asyncio.Queue(_MAX_QUEUED_PULLS)

    @property
    def inventory(self) -> bytes:
        """A checksum of the blobs' names, by which replicas see that they hold the same."""
        if self._inventory is None:
            self._inventory = hashlib.sha256(self._listing()).digest()
        return self._inventory

    @property
    def with_files(self) -> set[str]:
        """The blobs that may have a file here, sound or not."""
        return self.held | self._strays

    async def names_at(self, peer: str) -> set[str] | None:
        """The blobs that another replica holds, or None if it did not say."""
        download = self._listings[peer] = _Download()
        try:
            if not await self._download(_LISTING, peer, download):
                return None
        finally:
            del self._listings[peer]
        # A long listing that changes between two pulls may have a torn line. The next one won't.
        return set(filter(BLOB_NAME.fullmatch, b"".join(download.pieces).decode().split()))

    async def write(self, name: str, pieces: Iterable[bytes]) -> None:
        """Stores a blob unless it is held already. A failure is kept in `disk_error` too."""
        if name in self.held:
            return
        size_bytes = 0

        def write() -> None:
            nonlocal size_bytes
            whole = list(pieces)
            size_bytes = sum(map(len, whole))
            self._store.write(name, whole)

        await self._after_deletions()
        try:
            await disk.write(write)
        except DiskError as error:
            self.disk_error, self._refused_bytes = error, max(self._refused_bytes, size_bytes)
            self._changes.notify()
            raise
        self._note_written(size_bytes)
        self._hold(name)
        self._changes.notify()

    async def move_in(self, other: Store, names: set[str]) -> None:
        """Takes these blobs from another store. They replace any copies here, which may be bad."""
        await self._after_deletions()
        await disk.write(self._store.move_in, other, names)
        for name in names:
            self._hold(name)
        self._changes.notify()

    async def delete(self, names: Iterable[str]) -> None:
        """They are let go at once, and a write of the same name meanwhile waits, so it is safe."""
        paths, failure, doomed = {}, None, self.with_files.intersection(names)
        for name in doomed & self.held:
            self._let_go(name)
        self._changes.notify()
        async with self._retiring:
            for name in doomed:
                try:
                    paths[name] = await disk.write(self._store.retire, name)
                except DiskError as error:  # the others must still go
                    failure = error
                if name in self.held:  # a write had begun earlier, and its file may have gone too
                    await self.check(name)
        for name, path in paths.items():
            try:
                await disk.write(path.unlink, missing_ok=True)
                self._strays.discard(name)
            except OSError as error:
                failure = DiskError(f"cannot delete {path}: {error.strerror}")
        if failure:
            raise failure

    async def read(self, name: str, peers: Sequence[str] = ()) -> bytes | None:
        """A sound copy from this disk, which is first repaired from `peers` if need be."""
        for _ in range(2):
            if not await self.fetch(name, peers):
                break
            if (data := await asyncio.to_thread(self._store.read, name)) is not None:
                return data
            self._disown(name)
        return None

    async def read_many(self, names: Sequence[str]) -> list[bytes | None]:
        """Small blobs from this disk alone, in one trip to a thread. None is damaged or gone."""
        found = await asyncio.to_thread(list, map(self._store.read, names))
        for name, data in zip(names, found, strict=True):
            if data is None:
                self._disown(name)
        return found

    async def check(self, name: str) -> None:
        """Reads a blob through. If it is damaged, it stops counting as held."""
        if name in self.held and not await asyncio.to_thread(self._store.is_sound, name):
            self._disown(name)

    async def fetch(self, name: str, peers: Sequence[str]) -> bool:
        """Get the blob onto this disk, from the first of `peers` that supplies it."""
        if name in self.held or not peers:
            return name in self.held
        while name in self._fetching:
            await self._changes.until(lambda: name not in self._fetching)
        self._fetching.add(name)
        try:
            for peer in peers:
                if name in self.held:
                    break
                download = self._downloads.setdefault(name, _Download())
                if await self._download(name, peer, download):
                    try:
                        await self.write(name, download.pieces)
                    except Damaged as error:
                        log.warning("%s sent a bad copy: %s", peer, error)
                        self._downloads.pop(name, None)
        finally:
            self._fetching.remove(name)
            if name in self.held:
                self._downloads.pop(name, None)
            self._changes.notify()
        return name in self.held

    def received(self, peer: str, message: Pull | Piece) -> None:
        """Queues another replica's pull, or adds its piece to a download."""
        if isinstance(message, Pull):
            if not self._pulls.full():
                self._pulls.put_nowait((peer, message))
            return
        is_listing = message.name == _LISTING
        download = self._listings.get(peer) if is_listing else self._downloads.get(message.name)
        if download is None or download.is_whole:
            return
        if not message.total:
            download.lacking.add(peer)
        elif message.offset == download.size and message.total <= MAX_BLOB_BYTES:
            download.pieces.append(message.data)
            download.size += len(message.data)
            download.total, download.end = message.total, message.end
        self._changes.notify()

    async def supply(self) -> None:
        """Answer other replicas' pulls, until cancelled."""
        while True:
            peer, pull = await self._pulls.get()
            data, total = await self._window(pull) or (b"", 0)
            for start in range(0, max(len(data), 1), PIECE_BYTES):
                piece = data[start : start + PIECE_BYTES]
                message = Piece(
                    pull.name, pull.offset + start, total, piece, pull.offset + len(data)
                )
                self._peers.send(peer, msgspec.msgpack.encode(message))

    async def scrub(self) -> None:
        """Look for damage now and then, until cancelled, so that it doesn't pile up unseen."""
        while True:
            for name in sorted(self.held):
                await self.check(name)
            await asyncio.sleep(_SCRUB_S)
            for name in self._downloads.keys() - self._fetching:  # it may never be wanted again
                del self._downloads[name]

    async def watch_disk(self) -> None:
        """Clear `disk_error` once the disk works, even if no blob is written. Until cancelled."""
        while True:
            await self._changes.until(lambda: self.disk_error)
            await asyncio.sleep(_RETRY_DISK_S)
            with suppress(DiskError):
                await disk.write(self._store.try_writing, size_bytes := self._refused_bytes)
                self._note_written(size_bytes)

    async def _after_deletions(self) -> None:
        async with self._retiring:
            pass

    def _note_written(self, size_bytes: int) -> None:
        """A disk that is nearly full takes small files, which shows nothing."""
        if size_bytes >= self._refused_bytes:
            self.disk_error, self._refused_bytes = None, 0

    def _hold(self, name: str) -> None:
        if name not in self.held:
            self.held.add(name)
            self._strays.discard(name)
            bisect.insort(self._in_order, name)
            for entry in records_among([name]):
                bisect.insort(self.records, entry)
            self._inventory = None

    def _let_go(self, name: str) -> None:
        self.held.remove(name)
        self._strays.add(name)
        self._in_order.remove(name)
        for entry in records_among([name]):
            self.records.remove(entry)
        self._inventory = None

    def _listing(self) -> bytes:
        return "\n".join(self._in_order).encode() + b"\n"

    async def _window(self, pull: Pull) -> tuple[bytes, int] | None:
        if pull.name == _LISTING:
            listing = self._listing()
            return listing[pull.offset : pull.offset + pull.size], len(listing)
        if pull.offset == 0:
            await self.check(pull.name)
        if pull.name not in self.held:
            return None
        return await asyncio.to_thread(self._store.read_part, pull.name, pull.offset, pull.size)

    async def _download(self, name: str, peer: str, download: _Download) -> bool:
        """Continues a download from one replica, and says whether it is whole."""
        clock, window_bytes, stalls = asyncio.get_running_loop().time, PIECE_BYTES, 0
        download.lacking.discard(peer)
        while not download.is_whole:
            is_gone = peer in download.lacking or not self._peers.is_connected(peer)
            if is_gone or stalls == _MAX_STALLS:
                return False
            before, began_s = download.size, clock()
            # A window that is late is most likely on its way, so one byte stands in for it.
            pull = Pull(name, before, 1 if stalls else window_bytes)
            self._peers.send(peer, msgspec.msgpack.encode(pull))
            await self._take_window(peer, download)
            came, took_s = download.size - before, clock() - began_s + stalls * _PIECE_S
            fitting = int(came * _WINDOW_S / max(took_s, 0.001))
            window_bytes = min(max(fitting, PIECE_BYTES // 4), WINDOW_BYTES)
            stalls = 0 if came else stalls + 1
        return True

    async def _take_window(self, peer: str, download: _Download) -> None:
        start = download.size

        def has_news(size: int) -> bool:
            return download.size > size or download.is_whole or peer in download.lacking

        while await self._changes.until(partial(has_news, download.size), _PIECE_S):
            is_over = download.size >= (download.end or start + WINDOW_BYTES)
            if is_over or download.is_whole or peer in download.lacking:
                return

    def _disown(self, name: str) -> None:
        if name not in self.held:
            return  # it was deleted while it was being read
        log.warning("%s is damaged or gone; it will be copied from another replica", name)
        self._let_go(name)
        self.losses += 1
        self._changes.notify()
