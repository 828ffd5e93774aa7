"""What a node keeps on disk for the hubs, in case their own disks go: its pin, and sealed pages.

Only the hubs can read the pages: see hub/ledger/witnesses.py. All of it changes in memory at once,
and reaches the disk from a thread, so that no reply waits for a write.
"""

import asyncio
import logging
import zlib
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from pathlib import Path

import msgspec

from concordance.durable import write_durably
from concordance.node.threads import in_thread
from concordance.wire.activation import Activation
from concordance.wire.messages import MAX_REMOVAL_PAGES, OrdersPin, name_of_page

log = logging.getLogger(__name__)

PIN_FILE = "pin"
PAGE_FILE = "removed-cases"  # the newest page. Any other adds a dash and its name.
_PIN_FORMAT, _PAGE_FORMAT = b"concordance pin 1\n", b"concordance removed cases 1\n"
_RETRY_S = 5.0


class Pinned(msgspec.Struct, frozen=True):
    """The content of the file `pin`."""

    consortium: str
    activation: Activation | None = None
    mark: bytes = b""
    clearances: tuple[str, ...] = ()  # that it has obeyed
    notes: dict[str, bytes] = {}  # see epoch/views.py
    was_confirmed: bool = False  # so that a disk that was lost since is not taken for a sound one


class Memory:
    """The highest activation, mark and newest page that a node was given, and its other pages.

    With no folder they are only in memory, and count as stored.
    """

    def __init__(self, consortium_id: str, folder: Path | None = None) -> None:
        self.pinned = Pinned(consortium_id)
        self.sealed = b""
        self.full_pages: dict[bytes, bytes] = {}
        self._folder = folder
        self._unwritten: dict[str, bytes] = {}  # by file name. An empty one is to be deleted.
        self._writing: asyncio.Task[None] | None = None
        if folder:
            self._read(folder)

    @property
    def names(self) -> tuple[bytes, ...]:
        """Those of the full pages, as a pin shows them."""
        return tuple(self.full_pages)[-MAX_REMOVAL_PAGES:]

    @property
    def is_stored(self) -> bool:
        """Whether the disk has all that was taken so far."""
        return not self._unwritten

    @property
    def is_pin_stored(self) -> bool:
        """Whether the disk has `pinned`."""
        return PIN_FILE not in self._unwritten

    def take_pin(self, activation: Activation | None, mark: bytes = b"") -> None:
        """Keeps whichever is higher than its own. The caller has verified the activation."""
        own = self.pinned.activation
        if activation is None or (own and own.number >= activation.number):
            activation = own
        mark = max(mark, self.pinned.mark)
        self._pin(msgspec.structs.replace(self.pinned, activation=activation, mark=mark))

    def replace_pin(self, activation: Activation | None) -> None:
        """For one whose signer's key has ended."""
        self._pin(msgspec.structs.replace(self.pinned, activation=activation))

    def take_notes(self, notes: Mapping[str, bytes]) -> None:
        """Keeps the highest for each replica."""
        own = self.pinned.notes
        if higher := {name: note for name, note in notes.items() if note > own.get(name, b"")}:
            self._pin(msgspec.structs.replace(self.pinned, notes=own | higher))

    def note_confirmed(self) -> None:
        """The pin now has all that hubs rely on it to remember."""
        self._pin(msgspec.structs.replace(self.pinned, was_confirmed=True))

    def show(self, pin: OrdersPin) -> OrdersPin:
        """Adds what is kept here."""
        pin.kept_pages, pin.is_stored = self.names, self.is_stored
        pin.notes, pin.remembers = self.pinned.notes, self.pinned.was_confirmed
        return pin

    def take_pages(
        self, sealed: bytes, full_pages: Iterable[bytes] = (), dropped: Iterable[bytes] = ()
    ) -> None:
        """Takes what a replica gives. It names as `dropped` the pages that those replace."""
        for page in full_pages:
            if (name := name_of_page(page)) not in self.full_pages:
                self.full_pages[name] = page
                self._put(_file_of(name), page)
        if sealed > self.sealed:
            self.sealed = sealed
            self._put(PAGE_FILE, sealed)
        for name in dropped:
            if self.full_pages.pop(name, None):
                self._put(_file_of(name), b"")

    def clear(self, clearances: Iterable[str]) -> None:
        """Forgets all that the hubs' secret sealed, on these words of the authority's.

        The activation stays. No secret is needed to check it, and callers may have seen its epoch.
        """
        obeyed = *self.pinned.clearances, *clearances
        self._pin(Pinned(self.pinned.consortium, self.pinned.activation, clearances=obeyed))
        self._drop_pages()

    def store(self, then: Callable[[], None]) -> None:
        """Begins to write any news. Calls `then` after each write, until none is left."""
        if self._unwritten and not self._writing:
            self._writing = asyncio.create_task(self._keep_writing(then))

    def write(self) -> None:
        """Writes any news now. It blocks."""
        self._write(self._unwritten)
        self._unwritten = {}

    async def _keep_writing(self, then: Callable[[], None]) -> None:
        while files := dict(self._unwritten):
            try:
                await in_thread(partial(self._write, files))
            except OSError as error:
                log.warning("the hubs' epoch and orders were not stored: %s", error)
                await asyncio.sleep(_RETRY_S)
            else:
                self._unwritten = dict(self._unwritten.items() - files.items())
                then()
        self._writing = None

    def _write(self, files: dict[str, bytes]) -> None:
        """Full pages go first and deletions last, so that a power cut leaves no gap."""
        for name in sorted(files, key=lambda each: (bool(files[each]), each), reverse=True):
            assert self._folder
            if files[name]:
                header = _PIN_FORMAT if name == PIN_FILE else _PAGE_FORMAT
                content = header + zlib.compress(files[name])
                write_durably(self._folder / name, content, private=True)
            else:
                (self._folder / name).unlink(missing_ok=True)

    def _pin(self, pinned: Pinned) -> None:
        if pinned != self.pinned:
            self.pinned = pinned
            if self._folder:
                self._unwritten[PIN_FILE] = msgspec.msgpack.encode(pinned)

    def _put(self, file_name: str, content: bytes) -> None:
        if self._folder:
            self._unwritten[file_name] = content

    def _read(self, folder: Path) -> None:
        self.sealed = _read(folder / PAGE_FILE, _PAGE_FORMAT)
        pages = (_read(path, _PAGE_FORMAT) for path in sorted(folder.glob(f"{PAGE_FILE}-*")))
        self.full_pages = {name_of_page(page): page for page in pages if page}
        if stored := _read(folder / PIN_FILE, _PIN_FORMAT):
            pinned = msgspec.msgpack.decode(stored, type=Pinned)
            if pinned.consortium == self.pinned.consortium:
                self.pinned = pinned
            else:
                log.warning("%s is another consortium's, and is forgotten", folder / PIN_FILE)
                self._drop_pages()

    def _drop_pages(self) -> None:
        self.take_pages(b"", dropped=list(self.full_pages))
        self.sealed = b""
        self._put(PAGE_FILE, b"")


def _file_of(name: bytes) -> str:
    return f"{PAGE_FILE}-{name.hex()}"


def _read(path: Path, header: bytes) -> bytes:
    """Empty if it is damaged, since it could then outrank all that comes later."""
    try:
        return zlib.decompress(path.read_bytes().removeprefix(header)) if path.exists() else b""
    except (OSError, zlib.error) as error:
        log.warning("%s is ignored until a hub sends it again: %s", path, error)
        return b""
