"""The summaries that one replica holds, of every hub's answers, in SQLite.

It holds each volume from block 0 with no gap. blocks.py says what those are.
"""

import heapq
import sqlite3
import threading
import zlib
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import closing, contextmanager
from functools import cache, partial
from itertools import groupby
from operator import attrgetter
from pathlib import Path

import msgspec
from msgspec.structs import astuple

from concordance.durable import make_folder
from concordance.epoch.store import DiskError, leave_room_for_epochs
from concordance.hub.audit.blocks import (
    DAY_S,
    NAMES,
    UNNAMED,
    StoredSummary,
    check,
    day_of,
    names_in,
    summaries_in,
)
from concordance.hub.audit.journal_file import blocks_from, journal_files
from concordance.hub.ledger.sqlite_errors import damaged, failure
from concordance.wire.api import AuditPage, AuditSummary, Candidate
from concordance.wire.messages import AuditBlock

FORMAT_VERSION = 1
FILE = "summaries.sqlite"
SHARE_OF_ROOM = 0.25  # replies stop first, since they matter less
_DELETED_AT_ONCE = 2_000  # blocks: a minute of a busy day's, and new ones never wait long
_PAGE_ITEMS = 100_000  # summaries looked at, and conditions named
# Or a record that had filled its disk could never go on. Setting it is a write.
_SHRINKING = "PRAGMA auto_vacuum = FULL"
_SETTINGS = """
    PRAGMA journal_mode = WAL;
    PRAGMA journal_size_limit = 16777216;  -- which a long backup may pass for a time
    PRAGMA synchronous = FULL;
"""
_SCHEMA = f"""
    BEGIN;
    CREATE TABLE blocks (
        volume INTEGER NOT NULL, number INTEGER NOT NULL, second INTEGER NOT NULL,
        data BLOB NOT NULL, UNIQUE (volume, number)
    );
    CREATE INDEX by_second ON blocks (second);
    PRAGMA user_version = {FORMAT_VERSION};
    COMMIT;
"""
_LAST_BEFORE = """
    SELECT volume, number FROM blocks WHERE volume < ? ORDER BY volume DESC, number DESC LIMIT 1
"""

_SECOND_OF = "SELECT second FROM blocks WHERE volume = ? AND number = ?"
# What SQLite and the disk raise, and what a damaged file's values raise where they are used.
_ERRORS = (
    sqlite3.Error,
    OSError,
    zlib.error,
    msgspec.DecodeError,
    TypeError,
    ValueError,
    MemoryError,
)

Counts = Mapping[int, int]  # of blocks, by volume

_by_second = attrgetter("second")
_identity = attrgetter("answer_id", "is_withdrawal")


def _fullest(
    blocks: Iterable[AuditBlock], names: Callable[[int], list[Candidate]]
) -> dict[tuple[int, str], tuple[StoredSummary, int]]:
    """One summary of each answer, with its volume, by time and id. Every replica picks the same.

    One that was made later from an entry lacks `not_excluded`, and may lack its conditions' names.
    An answer that was withdrawn has none.
    """

    def fullness(copy: tuple[StoredSummary, int]) -> tuple[bool, bool, bool, int]:
        summary, volume = copy
        is_named = names(volume)[:1] != [Candidate(UNNAMED.format(0))]
        return summary.is_withdrawal, summary.not_excluded is not None, is_named, volume

    found: dict[tuple[int, str], tuple[StoredSummary, int]] = {}
    for block in blocks:
        for summary in summaries_in(block):
            key, copy = (summary.time_ms, summary.answer_id), (summary, block.volume)
            found[key] = max(found[key], copy, key=fullness) if key in found else copy
    return {key: copy for key, copy in found.items() if not copy[0].is_withdrawal}


class SummaryStore:
    """Every method blocks, and raises `DiskError`. Any thread may call them.

    `on_disk` and `unsaved` are replaced and never changed, so they can be read at any time.
    """

    def __init__(self, folder: Path, data_dir: Path) -> None:
        self.path = folder / FILE
        self.on_disk: Counts = {}  # known once the file is open
        # This hub's own blocks that its disk has yet to take. They are read like any others.
        self.unsaved: tuple[AuditBlock, ...] = ()
        self._data_dir = data_dir
        self._writer: sqlite3.Connection | None = None
        self._lock = threading.Lock()

    @property
    def counts(self) -> Counts:
        """What can be read here, from the disk or from memory."""
        unsaved = {block.volume: block.number + 1 for block in self.unsaved}
        return {**self.on_disk, **unsaved}

    def add(self, blocks: Iterable[AuditBlock] = ()) -> None:
        """Syncs those of the blocks that continue their volumes. It makes the file if need be."""
        with self._writing() as database:
            counts, rows = dict(self.on_disk), []
            for block in blocks:
                if block.number == counts.get(block.volume, 0):
                    counts[block.volume] = block.number + 1
                    rows.append(astuple(block))
            if rows:
                size_bytes = sum(len(data) for *_, data in rows)
                leave_room_for_epochs(self.path.parent, self._data_dir, SHARE_OF_ROOM, size_bytes)
                with database:
                    database.executemany("INSERT INTO blocks VALUES (?, ?, ?, ?)", rows)
            self.on_disk = counts

    def expire(self, first_day: int) -> None:
        """Deletes some blocks, from the end of a volume that is from before that day."""
        if old := [volume for volume in self.on_disk if day_of(volume) < first_day]:
            with self._writing() as database:
                counts = dict(self.on_disk)
                if left := max(counts.pop(old[0]) - _DELETED_AT_ONCE, 0):
                    counts[old[0]] = left
                with database:
                    statement = "DELETE FROM blocks WHERE volume = ? AND number >= ?"
                    database.execute(statement, (old[0], left))
                self.on_disk = counts

    def is_rolled_back(self) -> bool:
        """Whether the file lacks the last block that was written of some volume."""
        with self._lock, self._reading() as database:
            return not all(
                database.execute(_SECOND_OF, (volume, count - 1)).fetchone()
                for volume, count in self.on_disk.items()
            )

    def close(self) -> None:
        """Leaves everything in the one file."""
        with self._lock:
            if self._writer is not None:
                self._writer.close()
                self._writer = None

    def blocks_of(self, volume: int, first: int = 0) -> Iterator[AuditBlock]:
        """A volume's blocks from that number on, in order."""
        unsaved = [block for block in self.unsaved if block.volume == volume]
        saved = self._select("volume = ? AND number >= ? ORDER BY number", volume, first)
        # What is in memory must reach the other replicas even if the file can't be read.
        for block in () if unsaved and unsaved[0].number <= first else saved:
            if block.number != first:
                raise damaged(self.path, "a block is missing")
            yield block
            first += 1
        yield from (block for block in unsaved if block.number >= first)

    def every_block(self) -> Iterator[AuditBlock]:
        """All that the file holds at one moment, though another process may be writing to it.

        What only the journal holds comes first, since its files are deleted once this one has that.
        """
        for path in journal_files(self.path.parent):
            try:
                yield from blocks_from(path, self.lacking)
            except OSError as error:
                raise DiskError(f"cannot read {path}: {error.strerror}") from error
        counts: Counter[int] = Counter()
        for block in self._select("true ORDER BY volume, number"):
            if block.number != counts[block.volume]:
                raise damaged(self.path, "a block is missing")
            counts[block.volume] += 1
            yield block

    def search(self, since_ms: int, until_ms: int, caller: str | None = None) -> AuditPage:
        """The first summaries from `since_ms` up to, but not at, `until_ms`."""
        counts, seen = self.on_disk, set[tuple[int, int]]()
        page = self._page(since_ms, until_ms, caller, seen)
        last_ms = (page.next_ms or until_ms) - 1
        self._check_none_missed(counts, since_ms // 1000, last_ms // 1000, seen)
        return page

    def _page(
        self, since_ms: int, until_ms: int, caller: str | None, seen: set[tuple[int, int]]
    ) -> AuditPage:
        """Adds to `seen` the volume and number of each block that it reads."""
        found: list[AuditSummary] = []
        names, items, last_ms = cache(self._names), 0, -1
        for _, same in groupby(self._between(since_ms, until_ms), _by_second):
            blocks = list(same)
            seen.update((block.volume, block.number) for block in blocks)
            for (time_ms, _), (summary, volume) in sorted(_fullest(blocks, names).items()):
                if not since_ms <= time_ms < until_ms:
                    continue
                if items >= _PAGE_ITEMS and time_ms > last_ms:
                    return AuditPage(found, time_ms)
                items, last_ms = items + 1, time_ms
                if summary.is_by(caller):
                    found.append(summary.named(names(volume)))
                    items += len(summary.answers) + len(summary.not_excluded or ())
        return AuditPage(found, None)

    def _check_none_missed(
        self, counts: Counts, first: int, last: int, seen: set[tuple[int, int]]
    ) -> None:
        """A damaged index hides blocks in silence, so those seconds are sought by the other one.

        A volume's seconds rise, unless a clock was set back. Then only some are checked.
        """
        days = range(first // DAY_S - 1, last // DAY_S + 2)
        volumes = {each for each in counts if day_of(each) in days} | {each for each, _ in seen}
        with self._reading() as database:
            database.execute("BEGIN")

            def second_of(volume: int, number: int) -> int:
                row = database.execute(_SECOND_OF, (volume, number)).fetchone()
                return int(row[0]) if row else last + 1  # it has just been deleted for its age

            for volume in volumes:
                numbers = range(counts.get(volume, 0))
                start = bisect_left(numbers, first, key=partial(second_of, volume))
                for number in numbers[start:]:
                    if (volume, number) not in seen:
                        if (second := second_of(volume, number)) > last:
                            break
                        if second >= first:
                            raise damaged(self.path, "a block is missing from the index")

    def has_earlier(self, summary: AuditSummary, within_ms: int) -> bool:
        """Whether its caller and its question are on record in that time before it."""
        hashed, since_ms = bytes.fromhex(summary.question_hash), summary.time_ms - within_ms
        earlier = [
            each
            for block in self._between(since_ms, summary.time_ms + 1)
            if hashed in zlib.decompress(block.data)  # far quicker than decoding it
            for each in summaries_in(block)
            if (each.question_hash, each.caller) == (hashed, summary.caller)
            and (since_ms, "")
            <= (each.time_ms, each.answer_id)
            < (summary.time_ms, summary.answer_id)
        ]
        withdrawn = {each.answer_id for each in earlier if each.is_withdrawal}
        return any(each.answer_id not in withdrawn for each in earlier)

    def counts_to(self, summary: AuditSummary) -> Counts:
        """The blocks up to one that holds this summary, or none if none does."""
        for block in self._between(summary.time_ms, summary.time_ms + 1):
            if any(each.answer_id == summary.answer_id for each in summaries_in(block)):
                return {block.volume: block.number + 1}
        return {}

    def lacking(self, summaries: list[StoredSummary]) -> list[StoredSummary]:
        """Those of the summaries that are not on record here, oldest first."""
        once = {_identity(each): each for each in summaries}.values()  # a copy may come twice
        ordered = sorted(once, key=attrgetter("time_ms"))
        held = {
            _identity(each)
            for second in {each.time_ms // 1000 for each in ordered}
            for block in self._between(second * 1000, second * 1000 + 1)
            for each in summaries_in(block)
            if each.not_excluded is not None
        }
        return [each for each in ordered if _identity(each) not in held]

    def _between(self, since_ms: int, until_ms: int) -> Iterator[AuditBlock]:
        first, last = since_ms // 1000, (until_ms - 1) // 1000
        unsaved = sorted((b for b in self.unsaved if first <= b.second <= last), key=_by_second)
        saved = self._select("second BETWEEN ? AND ? ORDER BY second", first, last)
        return heapq.merge(saved, unsaved, key=_by_second)

    def _names(self, volume: int) -> list[Candidate]:
        names: list[Candidate] = []
        for block in self.blocks_of(volume):
            if block.second != NAMES:
                return names
            names += names_in(block)
        raise damaged(self.path, "a block is missing")

    def _select(self, condition: str, *values: int) -> Iterator[AuditBlock]:
        with self._reading() as database:
            for row in database.execute(f"SELECT * FROM blocks WHERE {condition}", values):
                check(block := AuditBlock(*row))  # so that damage never spreads
                yield block

    @contextmanager
    def _reading(self) -> Iterator[sqlite3.Connection]:
        try:
            with closing(
                sqlite3.connect(f"{self.path.resolve().as_uri()}?mode=rw", uri=True)
            ) as db:
                yield db
        except _ERRORS as error:
            raise failure("read", self.path, error) from None

    @contextmanager
    def _writing(self) -> Iterator[sqlite3.Connection]:
        try:
            with self._lock:
                self._writer = self._writer or self._open()
                if not self.path.exists():
                    raise DiskError(f"{self.path} is gone; restart the hub")
                yield self._writer
        except _ERRORS as error:
            raise failure("write to", self.path, error) from None

    def _open(self) -> sqlite3.Connection:
        make_folder(self.path.parent, 0o700)
        database = sqlite3.connect(self.path, check_same_thread=False)
        if (version := database.execute("PRAGMA user_version").fetchone()[0]) == 0:
            database.execute(_SHRINKING)
        database.executescript(_SETTINGS)
        if version == 0:
            database.executescript(_SCHEMA)
        elif version != FORMAT_VERSION:
            raise DiskError(f"{self.path} has format {version}, not {FORMAT_VERSION}")
        counts, volume = {}, 2**63 - 1
        while last := database.execute(_LAST_BEFORE, (volume,)).fetchone():
            if not (type(last[0]) is type(last[1]) is int and 0 <= last[0] < volume):
                raise damaged(self.path, "its index is out of order")
            volume, counts[volume] = last[0], last[1] + 1
        self.on_disk = counts
        return database
