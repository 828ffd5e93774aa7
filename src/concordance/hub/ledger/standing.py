"""The operator's standing orders: quarantines, members, revocations, tokens, issuers and switches.

They are a map from keys such as `member/north` to a value and a version. For each key the highest
version wins, so replicas converge in whatever order they hear things. A withdrawn order stays in
the map with no value. Versions come from the ledger, whose entries are in the map too: see
hub/ledger/core.py. hub/ledger/currency.py says when a hub may rely on its orders.
"""

import hashlib
import sqlite3
import sys
import threading
from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from itertools import chain
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from concordance.epoch.store import DiskError
from concordance.hub import erasing
from concordance.hub.ledger import shelves
from concordance.hub.ledger.chain import CLAIM, HEAD, Head
from concordance.hub.ledger.chain import Values as Values
from concordance.hub.ledger.expiry import HORIZON, Expiring, can_expire
from concordance.hub.ledger.holds import Holds
from concordance.hub.ledger.parts import Parts
from concordance.hub.ledger.sqlite_errors import damaged, failure
from concordance.hub.waiting import Changes
from concordance.wire.api import DEFAULT_SERVICE
from concordance.wire.messages import Order

FORMAT_VERSION = 2
FILE = "orders.sqlite"
FORMAT_1_FILE = "directives.json"
PRUNED_BEFORE = "pruned-before"  # a switch
LOST_SERVICES = "*"  # in a pruning: those that the replica which ordered it had no record of
PRUNINGS = f"switch/{PRUNED_BEFORE}"  # that switch's key, and the start of each pruning's own
INCARNATION = "switch/era"
CASES_SHOWN = "switch/cases-shown"  # see hub/calibration/debut.py
CONFIRMATIONS_FOLDER = "confirmations"  # holds a second map: see hub/ledger/confirmations.py

Kind = (
    Literal["quarantine", "member", "revocation", "token", "expiring-token", "switch"]
    | Literal["issuer", "bar", "sampled", "confirmed", "muting", "leaving", "reading-token"]
    | Literal["revoked-token", "revoked-before", "removed-case", "spent-ticket", "joined"]
    | Literal["removed-hub", "written-off", "removed-issuer", "outlived"]
    | Literal["added-hub", "clearance", "limited-token", "signed-key"]
)


_CONFIRMED = "confirmed/"
_INCARNATION_BYTES, _WEIGHT_BYTES, _CHECKSUM_BYTES = 8, 16, 16  # in a summary
# The file's `application_id`, while it holds no trace of an erased confirmation.
_SCRUBBED = 1
_ROWS_IN_A_STATEMENT = 300
_SCHEMA = f"""
    BEGIN;
    CREATE TABLE orders (key TEXT PRIMARY KEY, version INTEGER NOT NULL, value TEXT) WITHOUT ROWID;
    CREATE TABLE holdings (mark BLOB NOT NULL, checksum BLOB NOT NULL);
    INSERT INTO holdings VALUES (x'', x'{hashlib.sha256().hexdigest()}');
    PRAGMA user_version = {FORMAT_VERSION};
    PRAGMA application_id = {_SCRUBBED};
    COMMIT;
"""


class Holdings(NamedTuple):
    """What a replica holds at one moment."""

    summary: bytes  # see `StandingOrders.summary`
    mark: bytes
    revision: int  # a place in its log

    @property
    def checksum(self) -> bytes:
        """One hash of the summary and the mark."""
        return hashlib.sha256(self.summary + self.mark).digest()


class _Format1(msgspec.Struct):
    format_version: Literal[1]
    entries: dict[str, Order]


def key_of(kind: Kind, name: str) -> str:
    """An order's key in the map, such as `member/north`."""
    return f"{kind}/{name}"


def pruning_of(service: str) -> str:
    """The key that says before which epoch this service's calibrations are pruned."""
    return PRUNINGS if service == DEFAULT_SERVICE else f"{PRUNINGS}/~{service}~"


def service_pruned_by(key: str) -> str:
    """For such a key, or one pruning's own, which begins with it."""
    return key.partition("/~")[2].partition("~")[0] or DEFAULT_SERVICE


def incarnation_of(mark: bytes) -> int:
    """That of the map which a mark names."""
    return int.from_bytes(mark[:_INCARNATION_BYTES])


class StandingOrders:
    """One replica's orders, in memory and on disk. A change costs the same however many there are.

    `mark` names the greatest map that this replica includes and knows to have been on a majority
    of disks. It is that map's `summary`, so compared as bytes, marks put the saved maps in order.
    """

    def __init__(self, data_dir: Path) -> None:
        self.entries: dict[str, Order] = {}
        self.log: list[str] = []  # each key, every time that it changes. Readers keep a place.
        self.holds = Holds(self.entries)
        self.parts = Parts()
        self.expiring = Expiring()
        self.on_expiry: Callable[[str], object] = str  # is told each key that is dropped
        self.mark = b""
        self.quarantined: frozenset[str] = frozenset()
        self.prunings: Mapping[str, int] = {}  # by service, the highest epoch that any names
        self.is_withheld = False  # from other hubs: see hub/consensus/restored.py
        self.changes = Changes()
        self._path = data_dir / FILE
        self._writing = threading.Lock()
        self._by_kind: dict[str, dict[str, str | None]] = defaultdict(dict)
        self._weight = self._checksum = 0
        self._dropped: deque[tuple[int, str]] = deque()  # still on disk, each with its revision
        self._read()
        self.on_disk = self.holdings
        head = Head.read(self.entries[HEAD].value if HEAD in self.entries else None)
        if (fitting := head.within_a_frame()) != head:  # as if the disk had lost the rest
            self.merge({HEAD: fitting.item}, overrule=True)
        if (format_1 := data_dir / FORMAT_1_FILE).exists():
            try:
                self.merge(msgspec.json.decode(format_1.read_bytes(), type=_Format1).entries)
            except msgspec.DecodeError:
                raise damaged(format_1, "it is not a list of orders") from None

    @property
    def summary(self) -> bytes:
        """Names the whole map. Compared as bytes, it rises with every change but an expiry.

        It is the incarnation, the sum of the versions, and a checksum. With no orders it is empty.
        """
        if not self.entries:
            return b""
        start = self.incarnation.to_bytes(_INCARNATION_BYTES) + self._weight.to_bytes(_WEIGHT_BYTES)
        return start + self._checksum.to_bytes(_CHECKSUM_BYTES)

    @property
    def incarnation(self) -> int:
        """The version with which the latest began, or 0: see incarnation.py."""
        return self.entries[INCARNATION].version if INCARNATION in self.entries else 0

    @property
    def holdings(self) -> Holdings:
        """What is held in memory now, in a form that can be compared with what is on disk."""
        return Holdings(self.summary, self.mark, len(self.log))

    def of(self, kind: Kind) -> Mapping[str, str | None]:
        """Each name that an order of this kind mentions, with its value, or None if withdrawn."""
        return self._by_kind[kind]

    def value_of(self, key: str) -> str | None:
        """What is in force under a key that the map has."""
        order, claim = self.entries[key], self.entries.get(CLAIM + key)
        is_shut_out = claim and claim.version > order.version  # a backup has brought it since
        return self.holds.imposed.get(key, None if is_shut_out else order.value)

    def roster(self, configured: tuple[str, ...]) -> list[str]:
        """The members of the next calibration."""
        ordered = self.of("member")
        added = {name for name, value in ordered.items() if value is not None}
        return sorted((set(configured) - ordered.keys()) | added)

    @property
    def written_off(self) -> set[str]:
        """The nodes that an operator has said will never run again, and has not added since."""

        def version(kind: Kind, name: str) -> int:
            return self.entries.get(key_of(kind, name), Order(0, None)).version

        return {
            n for n in self.of("written-off") if version("written-off", n) >= version("member", n)
        }

    def merge(self, entries: Mapping[str, Order], *, overrule: bool = False) -> None:
        """Takes each order that beats the one held under its key, and notifies `changes`.

        With `overrule` it takes them all, which only a hub that does not vote may do.
        """
        changed, horizon = [], self._horizon
        for key, entry in entries.items():
            if entry.version < horizon and can_expire(key, entry):
                continue
            difference = 0
            if (known := self.entries.get(key)) is not None:
                if _precedence(entry) <= _precedence(known) and not overrule:
                    continue
                self._weight -= known.version + 1
                difference = _checksum(key, known)
            self._weight += entry.version + 1
            difference ^= _checksum(key, entry)
            self._checksum ^= difference
            self.parts.change(key, difference, is_new=known is None)
            self.entries[key] = entry
            changed.append(sys.intern(key) if known else key)  # a few keys fill most of the log
        affected = self.holds.take(changed).union(key.removeprefix(CLAIM) for key in changed)
        changed += sorted(affected.difference(changed) & self.entries.keys())
        kinds = set()
        for key in changed:
            kind, _, name = key.partition("/")
            self._by_kind[kind][name] = self.value_of(key)
            if can_expire(key, entry := self.entries[key]):
                self.expiring.add(entry.version, len(self.log))
            self.log.append(key)
            kinds.add(kind)
        for place in self.expiring.places_under(self._horizon):
            self._expire(place)
        if "quarantine" in kinds:
            self.quarantined = frozenset(name for name, by in self.of("quarantine").items() if by)
        if "switch" in kinds:
            switches = self.of("switch").items()
            firsts = (
                (int(at or 0), name) for name, at in switches if name.startswith(PRUNED_BEFORE)
            )
            self.prunings = {service_pruned_by(name): first for first, name in sorted(firsts)}
        if kinds:
            self.changes.notify()

    @property
    def _horizon(self) -> int:
        return self.entries[HORIZON].version if HORIZON in self.entries else 0

    def _expire(self, place: int) -> None:
        """The horizon takes its place in the log, so readers never meet a key that has gone."""
        key, self.log[place] = self.log[place], HORIZON
        entry = self.entries.get(key)
        if entry and entry.version < self._horizon and can_expire(key, entry):
            del self.entries[key], self._by_kind["confirmed"][key.removeprefix(_CONFIRMED)]
            self._weight -= entry.version + 1
            self._checksum ^= (difference := _checksum(key, entry))
            self.parts.remove(key, difference)
            self._dropped.append((len(self.log), key))
            self.on_expiry(key)

    def raise_mark(self, mark: bytes) -> None:
        """The caller has shown that this replica includes the map that `mark` names."""
        if mark > self.mark:
            self.mark = mark
            self.changes.notify()

    def unwritten(self) -> tuple[dict[str, Order], Holdings]:
        """The arguments for `write` that bring the disk up to date."""
        keys = self.log[self.on_disk.revision :]
        return {key: self.entries[key] for key in keys}, self.holdings

    def write(self, entries: Mapping[str, Order], holdings: Holdings) -> None:
        """One durable transaction. It blocks, and may run in a thread, one call at a time."""
        with self._writing:
            self._write(entries, holdings)

    def write_empty(self) -> None:
        """Makes the file, with no orders, unless some write has come first. It blocks."""
        with self._writing:
            if not self.on_disk.revision:
                self._write({}, self.on_disk)

    def is_rolled_back(self) -> bool:
        """Whether the file is other than the last write left it. It blocks.

        A later write hides that here, but the file then fails its checksum when it is read.
        """
        try:
            with self._writing:
                if not self._path.exists() or not self._path.stat().st_size:
                    return False  # it may never have been written, so a backup judges that itself
                with erasing.opened(self._path) as database:
                    sealed = database.execute("SELECT checksum FROM holdings").fetchone()
                return bool(sealed != (self.on_disk.checksum,))
        except (sqlite3.Error, OSError, UnicodeError) as error:
            raise failure("read", self._path, error) from None

    def _write(self, entries: Mapping[str, Order], holdings: Holdings) -> None:
        rows = [(key, entry.version, entry.value) for key, entry in entries.items()]
        dropped = [key for revision, key in self._dropped.copy() if revision <= holdings.revision]
        try:
            with erasing.opened(self._path) as database, database:
                if _is_empty(database):
                    database.executescript(_SCHEMA)
                database.execute("BEGIN IMMEDIATE")
                shelves.delete(database, dropped)
                shelves.bring_back(database, entries)
                if _erases(database, entries):
                    database.execute("PRAGMA application_id = 0")
                # Each statement takes the GIL from answers, and `executemany` does for each row.
                for at in range(0, len(rows), _ROWS_IN_A_STATEMENT):
                    some = rows[at : at + _ROWS_IN_A_STATEMENT]
                    places = ", ".join(["(?, ?, ?)"] * len(some))
                    database.execute(f"REPLACE INTO orders VALUES {places}", [*chain(*some)])
                sealed = holdings.mark, holdings.checksum
                database.execute("UPDATE holdings SET mark = ?, checksum = ?", sealed)
                if self._path.parent.name == CONFIRMATIONS_FOLDER:
                    shelves.shelve(database)
                database.commit()
                _scrub(database, self._path)
        except (sqlite3.Error, OSError, UnicodeError, msgspec.DecodeError) as error:
            raise failure("write to", self._path, error) from None
        self.on_disk = holdings
        for _ in dropped:
            self._dropped.popleft()

    def _read(self) -> None:
        if not self._path.exists():
            return
        try:
            with erasing.opened(self._path) as database:
                database.execute("BEGIN")
                if _is_empty(database):  # the first write never finished
                    return
                (version,) = database.execute("PRAGMA user_version").fetchone()
                if version not in (FORMAT_VERSION, shelves.FORMAT_VERSION):
                    raise DiskError(f"{self._path} has format {version}, not {FORMAT_VERSION}")
                rows = shelves.every_row(database)
                holdings = database.execute("SELECT mark, checksum FROM holdings").fetchone()
            checked = msgspec.convert(rows, list[tuple[str, int, str | None]])
            self.mark, checksum = msgspec.convert(holdings, tuple[bytes, bytes])
        except (sqlite3.Error, OSError, msgspec.ValidationError, UnicodeError) as error:
            raise failure("read", self._path, error) from None
        self.merge({key: Order(version, value) for key, version, value in checked})
        if checksum != self.holdings.checksum or len(checked) != len(self.entries):
            raise damaged(self._path, "its orders do not match their checksum")


def _is_empty(database: sqlite3.Connection) -> bool:
    return bool(database.execute("PRAGMA page_count").fetchone() == (0,))


def _erases(database: sqlite3.Connection, entries: Mapping[str, Order]) -> bool:
    """Whether these erase a confirmation, or replace a head that held an erased one."""

    def stored(key: str) -> tuple[str | None] | None:
        return next(database.execute("SELECT value FROM orders WHERE key = ?", (key,)), None)

    (head,) = (HEAD in entries and stored(HEAD)) or (None,)
    held = [key for key in Head.read(head).writes() if key.startswith(_CONFIRMED)]
    shelves.bring_back(database, held)
    erased = (key for key, new in entries.items() if key.startswith(_CONFIRMED) and not new.value)
    return any(stored(key) != (None,) for key in erased) or (None,) in map(stored, held)


def _scrub(database: sqlite3.Connection, path: Path) -> None:
    """Writes the file afresh if that is owed, also after a crash or by an older version."""
    if database.execute("PRAGMA application_id").fetchone() != (_SCRUBBED,):
        erasing.scrub(database, path, "orders")
        database.execute(f"PRAGMA application_id = {_SCRUBBED}")


def _precedence(entry: Order) -> tuple[int, bool, str]:
    return entry.version, entry.value is not None, entry.value or ""


def _checksum(key: str, entry: Order) -> int:
    return int.from_bytes(
        hashlib.sha256(msgspec.msgpack.encode((key, entry))).digest()[:_CHECKSUM_BYTES]
    )
