"""The ledger's entries, as they lie among the items that replicas exchange.

    entry/NUMBER-DIGEST   An entry, which names its parent. It never changes.
    ledger/saved          The newest entry that is known to be saved.
    ledger/promise        The highest number that has been reserved.

So entries are stored, copied, backed up and restored with the values that they decide. Some were
proposed and never saved. Those are no ancestors of a saved one, and have no effect.
"""

import hashlib
from collections.abc import Iterator, Mapping

import msgspec

from concordance.epoch.state import Entry

ENTRY = "entry/"
SAVED = "ledger/saved"
PROMISE = "ledger/promise"
_DIGEST_BYTES = 16

Values = Mapping[str, str | None]  # by key. None withdraws the value.


class Write(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """One request's part of an entry."""

    request: str
    values: Values
    claims: tuple[str, ...] = ()  # keys whose values stay out of the chain, so they can be erased


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What an entry holds."""

    number: int
    parent: Entry
    writes: tuple[Write, ...]


_decode = msgspec.json.Decoder(Record).decode


def version_of(entry: Entry) -> int:
    """That of the entry's values. The odd one above it is for a restriction that can't wait."""
    return 2 * entry.number


def key_of_entry(entry: Entry) -> str:
    """Keys sort by number, so a parent is read before its child."""
    return f"{ENTRY}{entry.number:016x}-{entry.digest.hex()}"


def entry_named(key: str) -> Entry:
    """The reverse of `key_of_entry`."""
    number, _, digest = key.removeprefix(ENTRY).partition("-")
    return Entry(int(number, 16), bytes.fromhex(digest))


def encode(record: Record) -> tuple[Entry, str]:
    """The record's entry, and the text to store under that entry's key."""
    text = msgspec.json.encode(record, order="deterministic")
    return Entry(record.number, hashlib.sha256(text).digest()[:_DIGEST_BYTES]), text.decode()


class Chain:
    """The entries that one replica holds with all their ancestors, and which of them are saved."""

    def __init__(self) -> None:
        self.highest = Entry()
        self.saved = Entry()
        self.requests: dict[str, int] = {}  # the version of each that is saved
        self.claims: dict[str, int] = {}  # likewise, for each key that was claimed
        self._saved = {Entry()}
        self._unsaved: dict[Entry, Record] = {}
        self._orphans: dict[Entry, list[tuple[Entry, Record]]] = {}  # by the parent that they lack

    def holds(self, entry: Entry) -> bool:
        """Whether the entry is here, with every ancestor."""
        return entry in self._saved or entry in self._unsaved

    def add(self, entry: Entry, text: str) -> None:
        """Takes an entry, in any order."""
        arrived = [] if self.holds(entry) else [(entry, _decode(text))]
        while arrived:
            entry, record = arrived.pop()
            if self.holds(record.parent):
                self._unsaved[entry], self.highest = record, max(self.highest, entry)
                arrived += self._orphans.pop(entry, ())
            else:
                self._orphans.setdefault(record.parent, []).append((entry, record))

    def unsaved(self, head: Entry) -> Iterator[tuple[Entry, Record]]:
        """The entry and its ancestors that are not known to be saved, oldest first."""
        path = []
        while head not in self._saved:
            path.append((head, self._unsaved[head]))
            head = self._unsaved[head].parent
        return reversed(path)

    def save(self, head: Entry) -> list[tuple[int, Values]]:
        """Notes that the entry is saved. Returns the values that this decides, with versions."""
        decided = []
        for entry, record in self.unsaved(head):
            del self._unsaved[entry]
            self._saved.add(entry)
            for write in record.writes:
                self.requests[write.request] = version = version_of(entry)
                for key in write.claims:
                    self.claims[key] = max(self.claims.get(key, 0), version)
                decided.append((version, write.values))
        self.saved = max(self.saved, head)
        return decided
