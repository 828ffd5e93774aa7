"""The summaries that one replica holds, of every hub's answers. blocks.py says what volumes are.

A volume's older blocks are in segments, and the rest are its *tail*, in SQLite. A tail has no gap.
A volume's count is of the blocks from 0 up to the first that is in neither. SQLite also has
how far each volume's segments have reached, so that the loss of the last ones is noticed.

A segment is listed before its blocks leave the tail, so a reader looks at the tail first.
"""

import heapq
import sqlite3
import threading
import zlib
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from functools import cache, partial
from itertools import groupby
from operator import attrgetter
from pathlib import Path
from types import ModuleType
from typing import NamedTuple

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
from concordance.hub.audit.segments import FOLDER, Archived, Segment, Segments, end_of_run
from concordance.hub.ledger.sqlite_errors import damaged, failure
from concordance.wire.api import AuditPage, AuditSummary, Candidate
from concordance.wire.messages import AuditBlock

FORMAT_VERSION = 2  # in 1, which a file keeps until then, every tail begins at block 0
FILE = "summaries.sqlite"
SHARE_OF_ROOM = 0.25  # replies stop first, since they matter less
_DELETED_AT_ONCE = 2_000  # blocks: a minute of a busy day's, and new ones never wait long
_PAGE_ITEMS = 100_000  # summaries looked at, and conditions named
_BYTES_A_NAME = 128
_ITEMS_A_SEGMENT, _BYTES_AN_ITEM = 250, 512  # opened, and of a block that is passed over
# Or a record that had filled its disk could never go on. Setting it is a write.
_SHRINKING = "PRAGMA auto_vacuum = FULL"
_SETTINGS = """
    PRAGMA journal_mode = WAL;
    PRAGMA journal_size_limit = 16777216;  -- which a long backup may pass for a time
    PRAGMA synchronous = FULL;
"""
_SCHEMA = """
    BEGIN;
    CREATE TABLE blocks (
        volume INTEGER NOT NULL, number INTEGER NOT NULL, second INTEGER NOT NULL,
        data BLOB NOT NULL, UNIQUE (volume, number)
    );
    CREATE INDEX by_second ON blocks (second);
    PRAGMA user_version = 1;
    COMMIT;
"""
_LAST_BEFORE = """
    SELECT volume, number FROM blocks WHERE volume < ? ORDER BY volume DESC, number DESC LIMIT 1
"""

_FIRST_OF = "SELECT min(number) FROM blocks WHERE volume = ?"
_FIRST_SUMMARIES = f"SELECT min(number) FROM blocks WHERE volume = ? AND second != {NAMES}"
_FILLING = """
    SELECT number FROM (
        SELECT number, sum(length(data)) OVER (ORDER BY number) AS size
        FROM blocks WHERE volume = ? AND number >= ?
    ) WHERE size >= ? LIMIT 1
"""
_SEALED = "CREATE TABLE IF NOT EXISTS sealed (volume INTEGER PRIMARY KEY, stop INTEGER NOT NULL)"
_HAS_SEALED = "SELECT 1 FROM sqlite_master WHERE name = 'sealed'"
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


class _Found(NamedTuple):
    """Some of one second's summaries."""

    second: int
    volume: int
    summaries: list[StoredSummary]
    items: int = 0  # what else it cost to find them


def _fullest(
    copies: Iterable[_Found], names: Callable[[int], list[Candidate]], times_ms: range
) -> dict[tuple[int, str], tuple[StoredSummary, int]]:
    """One summary of each answer, with its volume, by time and id. Every replica picks the same.

    One that was made later from an entry lacks `not_excluded`, and may lack its conditions' names.
    One that 0.7.0 packed lacks `ids`. An answer that was withdrawn has none.
    """

    def fullness(copy: tuple[StoredSummary, int]) -> tuple[int, ...]:
        summary, volume = copy
        is_named = names(volume)[:1] != [Candidate(UNNAMED.format(0))]
        has_rest, has_ids = summary.not_excluded is not None, summary.ids is not None
        return summary.is_withdrawal, has_rest, has_ids, is_named, volume

    found: dict[tuple[int, str], tuple[StoredSummary, int]] = {}
    for each in copies:
        for summary in (e for e in each.summaries if e.time_ms in times_ms):
            key, copy = (summary.time_ms, summary.answer_id), (summary, each.volume)
            found[key] = max(found[key], copy, key=fullness) if key in found else copy
    return {key: copy for key, copy in found.items() if not copy[0].is_withdrawal}


class SummaryStore:
    """Every method blocks, and raises `DiskError`. Any thread may call them.

    Its public values are replaced and never changed, so any thread may read them.
    """

    def __init__(self, folder: Path, data_dir: Path) -> None:
        self.path = folder / FILE
        self.on_disk: Counts = {}  # known once the file is open
        self.tails: Mapping[int, range] = {}
        self.segments = Segments(folder / FOLDER)
        self.unarchived_day: int | None = None  # the first with summaries that an archive may lack
        self.broken: Counts = {}  # the volumes that have lost blocks, and where the rest end
        self._sealed: Counts = {}  # as `sealed_ends`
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

    @property
    def days(self) -> set[int]:
        """Those of which this disk has anything. This does not block."""
        return set(map(day_of, [*self.tails, *self.segments.by_volume]))

    def holds(self, block: AuditBlock) -> bool:
        """Whether this disk has it, even beyond a gap. This does not block."""
        is_sealed = self.segments.end_from(block.volume, block.number) > block.number
        return is_sealed or block.number in self.tails.get(block.volume, ())

    def has(self, segment: Segment) -> bool:
        """Whether its blocks are all here. This does not block."""
        return self.on_disk.get(segment.volume, 0) >= segment.end or self.segments.has(segment)

    def lack(self, first_day: int = 0) -> str | None:
        """Says so if segments of that day or later are known to be missing. This does not block."""
        if self.segments.is_restoring:
            return "a restore has yet to copy older summaries; if it was stopped, run it again"
        is_broken = any(day_of(volume) >= first_day for volume in self.broken)
        return f"some files are missing from {self.segments.folder}" if is_broken else None

    def add(self, blocks: Iterable[AuditBlock] = (), after_gaps: bool = False) -> None:
        """Syncs those of the blocks that continue their volumes. It makes the file if need be.

        With `after_gaps`, a tail may begin after segments that have yet to come.
        """
        with self._writing() as database:
            tails, rows, is_blocked = dict(self.tails), [], False
            for block in blocks:
                count = self.on_disk.get(block.volume, 0)
                start = max(count, block.number) if after_gaps else count
                tail = tails.get(block.volume, range(start, start))
                if block.number == tail.stop:
                    tails[block.volume] = range(tail.start, tail.stop + 1)
                    rows.append(astuple(block))
                elif block.number == count and not after_gaps:
                    is_blocked = True
            if rows:
                self._leave_room(sum(len(data) for *_, data in rows))
                if any(tails[volume].start for volume in tails.keys() - self.tails.keys()):
                    database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
                with database:
                    database.executemany("INSERT INTO blocks VALUES (?, ?, ?, ?)", rows)
                self.tails = tails
                self._recount({volume for volume, *_ in rows})
            if is_blocked:
                raise DiskError("some summaries can be copied only once others are in segments")

    def add_segment(self, segment: Segment, data: bytes | None = None) -> None:
        """Syncs a segment, unless its file is in place already, and deletes its blocks."""
        if data is not None:
            self.write_segment(segment, data)
        with self._writing() as database:
            self._trim(database, self.segments.notice(segment) | {segment.volume})

    def write_segment(self, segment: Segment, data: bytes) -> None:
        """Only syncs its file, so it may be called beside a running hub, which notices that."""
        with self._on_failure("write to", self.segments.folder):
            self._leave_room(len(data))
            self.segments.write(segment, data)

    def due(self, volume: int, size_bytes: int, is_over: bool) -> range:
        """The tail's first blocks that have this size, or else all if no more can follow them."""
        with self._reading() as database:
            (first,) = database.execute(_FIRST_SUMMARIES, [volume]).fetchone()
            if first is None or not (tail := self.tails.get(volume)):
                return range(0)
            if last := database.execute(_FILLING, (volume, first, size_bytes)).fetchone():
                return range(tail.start, min(last[0] + 1, tail.stop))
            is_passed = self.segments.end_from(volume, tail.stop) > tail.stop
            return tail if is_over or is_passed else range(0)

    def has_catalogue(self, volume: int) -> bool:
        """False if its answers are from lists."""
        return bool(self._names(volume))

    def seal(self, volume: int, numbers: range) -> Segment:
        """Writes the first of these blocks as a segment. It may be called beside a running hub."""
        with self._using_segments() as parquet:
            self._list_segments()
            if self._writer is None:  # or a tail after a gap would pass for a damaged one
                self.tails = {volume: numbers}
            where = "volume = ? AND number >= ? AND number < ? ORDER BY number"
            blocks = list(self._select(where, volume, numbers.start, numbers.stop))
            if [block.number for block in blocks] != list(numbers):
                raise damaged(self.path, "a block is missing")
            made: tuple[Segment, bytes] = parquet.segment_of(blocks, self._names(volume))
        self.write_segment(*made)
        return made[0]

    def add_sealed(self, blocks: list[AuditBlock]) -> None:
        """Saves as segments a run of one volume's blocks that can't join its tail."""
        while any(block.second != NAMES for block in blocks):
            if blocks[0].number:
                names = self._names(blocks[0].volume)
            else:
                names = [name for e in blocks if e.second == NAMES for name in names_in(e)]
            with self._using_segments() as parquet:
                segment, data = parquet.segment_of(blocks, names)
            self.add_segment(segment, data)
            blocks = blocks[segment.end - segment.first :]

    def expire(self, first_day: int, archives: Sequence[Archived] = ()) -> None:
        """Notices segments that were moved, and deletes some of what is from before that day.

        It stops short of the `unarchived_day`.
        """
        if self._writer is None:
            return
        with self._lock, self._on_failure("write to", self.segments.folder):
            changed = self.segments.look()
            if self._writer and changed:
                self._trim(self._writer, changed)
        volumes = sorted({*self.tails, *self.segments.by_volume} if archives else ())
        lacking = (day_of(each) for each in volumes if not self._is_archived(each, archives))
        self.unarchived_day = next(lacking, None)
        first_day = min(first_day, self.unarchived_day or first_day)
        if old := [volume for volume in self._sealed if day_of(volume) < first_day]:
            with (
                suppress(DiskError),
                self._writing() as database,
            ):  # a full disk must be freed first
                with database:
                    database.execute("DELETE FROM sealed WHERE volume <= ?", [max(old)])
                self._sealed = {
                    volume: n for volume, n in self._sealed.items() if volume > max(old)
                }
                self._recount(set(old))
        if old := [volume for volume in self.tails if day_of(volume) < first_day]:
            with self._writing() as database:
                tail = self.tails.get(old[0], range(0))
                self._keep(database, old[0], tail[:-_DELETED_AT_ONCE])
        elif self.segments.is_restoring:  # which may be writing in that day's folder
            return
        elif old := [volume for volume in self.segments.by_volume if day_of(volume) < first_day]:
            with self._lock, self._on_failure("write to", self.segments.folder):
                self._recount(self.segments.delete_some(old[0]))

    def sealed_ends(self) -> Counts:
        """The block after the last that each volume's segments have ever had, until it expires."""
        with self._reading() as database:
            has_any = database.execute(_HAS_SEALED).fetchone()
            rows = database.execute("SELECT volume, stop FROM sealed") if has_any else ()
            return {int(volume): int(stop) for volume, stop in rows}

    def is_rolled_back(self) -> bool:
        """Whether the file lacks the last block that was written of some volume."""
        with self._lock, self._reading() as database:
            return not all(
                database.execute(_SECOND_OF, (volume, tail[-1])).fetchone()
                for volume, tail in self.tails.items()
            )

    def close(self) -> None:
        """Leaves everything in the one file."""
        with self._lock:
            if self._writer is not None:
                self._writer.close()
                self._writer = None

    def blocks_of(self, volume: int, first: int = 0) -> Iterator[AuditBlock]:
        """A volume's blocks from that number on, in order, or none if that one has been sealed."""
        if self._is_before_tail(volume, first):
            return
        unsaved = [block for block in self.unsaved if block.volume == volume]
        saved = self._select("volume = ? AND number >= ? ORDER BY number", volume, first)
        # What is in memory must reach the other replicas even if the file can't be read.
        for block in () if unsaved and unsaved[0].number <= first else saved:
            if block.number != first:
                if self._is_before_tail(volume, first):  # by now
                    return
                raise damaged(self.path, "a block is missing")
            yield block
            first += 1
        yield from (block for block in unsaved if block.number >= first)

    def every_block(self) -> Iterator[AuditBlock]:
        """The tails at one moment, though another process may be writing. List the segments next.

        What only the journal holds comes first, since its files are deleted once this one has that.
        """
        self._list_segments()
        for path in journal_files(self.path.parent):
            try:
                yield from blocks_from(path, self.lacking)
            except OSError as error:
                raise DiskError(f"cannot read {path}: {error.strerror}") from error
        ends: dict[int, int] = {}
        for block in self._select("true ORDER BY volume, number"):
            if block.volume not in ends and block.number:
                with self._reading() as database:  # only now, since sealing may have just begun
                    if database.execute("PRAGMA user_version").fetchone()[0] > 1:
                        ends[block.volume] = block.number
            if block.number != ends.get(block.volume, 0):
                raise damaged(self.path, "a block is missing")
            ends[block.volume] = block.number + 1
            yield block

    def search(self, since_ms: int, until_ms: int, caller: str | None = None) -> AuditPage:
        """The first summaries from `since_ms` up to, but not at, `until_ms`."""
        tails, seen = self.tails, set[tuple[int, int]]()
        page = self._page(since_ms, until_ms, caller, seen)
        last_ms = (page.next_ms or until_ms) - 1
        self._check_none_missed(tails, since_ms // 1000, last_ms // 1000, seen)
        return page

    def _page(
        self, since_ms: int, until_ms: int, caller: str | None, seen: set[tuple[int, int]]
    ) -> AuditPage:
        found: list[AuditSummary] = []
        names, items, last_ms = cache(self._names), 0, since_ms
        for second, same in groupby(self._find(since_ms, until_ms, caller, seen), _by_second):
            if items >= _PAGE_ITEMS and second * 1000 > last_ms:
                return AuditPage(found, second * 1000)
            copies = list(same)
            items += sum(each.items for each in copies)
            fullest = _fullest(copies, names, range(since_ms, until_ms))
            for (time_ms, _), (summary, volume) in sorted(fullest.items()):
                if items >= _PAGE_ITEMS and time_ms > last_ms:
                    return AuditPage(found, time_ms)
                items, last_ms = items + 1, time_ms
                if summary.is_by(caller):
                    found.append(summary.named(names(volume)))
                    items += len(summary.answers) + len(summary.not_excluded or ())
                    if not names(volume):  # a caller's own texts may be long
                        items += len(msgspec.msgpack.encode(summary)) // _BYTES_A_NAME
        return AuditPage(found, None)

    def _find(
        self,
        since_ms: int,
        until_ms: int,
        caller: str | None,
        seen: set[tuple[int, int]],
        hashed: bytes = b"",
    ) -> Iterator[_Found]:
        """At least the summaries of that time, caller and question, by second, and perhaps twice.

        It adds to `seen` the volume and number of each block that it reads.
        """
        moment = msgspec.msgpack.encode(since_ms) if until_ms == since_ms + 1 else b""
        sought = hashed or moment or (caller or "").encode()  # far quicker than decoding a block

        def in_tails() -> Iterator[_Found]:
            for block in self._between(since_ms, until_ms):
                seen.add((block.volume, block.number))
                if sought and sought not in zlib.decompress(block.data):
                    yield _Found(block.second, block.volume, [], len(block.data) // _BYTES_AN_ITEM)
                else:
                    yield _Found(block.second, block.volume, summaries_in(block))

        def in_segments() -> Iterator[_Found]:
            first, last = since_ms // 1000, (until_ms - 1) // 1000
            some = [e for e in self.segments if e.earliest_s <= last and first <= e.latest_s]
            found = (self._in_segment(each, since_ms, until_ms, caller, hashed) for each in some)
            yield from heapq.merge(*found, key=_by_second)

        return heapq.merge(in_tails(), in_segments(), key=_by_second)

    def _in_segment(
        self,
        segment: Segment,
        since_ms: int,
        until_ms: int,
        caller: str | None,
        hashed: bytes = b"",
    ) -> Iterator[_Found]:
        """It begins with an empty item, so that a merge opens the file only on reaching it."""
        yield _Found(
            max(segment.earliest_s, since_ms // 1000), segment.volume, [], _ITEMS_A_SEGMENT
        )
        with self._using_segments() as parquet:
            path = self.segments.folder / segment.place
            found = parquet.summaries_in(path, segment, range(since_ms, until_ms), caller, hashed)
            try:
                for second, same in groupby(found, lambda each: each.time_ms // 1000):
                    yield _Found(second, segment.volume, list(same))
            except FileNotFoundError:
                with self._lock:  # it may have just expired
                    if segment in self.segments.by_volume.get(segment.volume, ()):
                        raise

    def _check_none_missed(
        self, tails: Mapping[int, range], first: int, last: int, seen: set[tuple[int, int]]
    ) -> None:
        """A damaged index hides blocks in silence, so those seconds are sought by the other one.

        A volume's seconds rise, unless a clock was set back. Then only some are checked.
        """
        days = range(first // DAY_S - 1, last // DAY_S + 2)
        volumes = {each for each in tails if day_of(each) in days} | {each for each, _ in seen}
        with self._reading() as database:
            database.execute("BEGIN")

            def second_of(volume: int, number: int) -> int:
                row = database.execute(_SECOND_OF, (volume, number)).fetchone()
                return int(row[0]) if row else last + 1  # it has just been sealed, or has expired

            for volume in volumes:
                numbers = tails.get(volume, range(0))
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
            for found in self._find(since_ms, summary.time_ms + 1, summary.caller, set(), hashed)
            for each in found.summaries
            if (each.question_hash, each.caller) == (hashed, summary.caller)
            and (since_ms, "")
            <= (each.time_ms, each.answer_id)
            < (summary.time_ms, summary.answer_id)
        ]
        withdrawn = {each.answer_id for each in earlier if each.is_withdrawal}
        return any(each.answer_id not in withdrawn for each in earlier)

    def counts_to(self, summary: AuditSummary) -> Counts:
        """The blocks up to one that holds this summary, or none if none does."""
        sought = summary.answer_id.encode()
        for block in self._between(summary.time_ms, summary.time_ms + 1):
            some = summaries_in(block) if sought in zlib.decompress(block.data) else ()
            if any(each.answer_id == summary.answer_id for each in some):
                return {block.volume: block.number + 1}
        for segment in self.segments:
            if segment.earliest_s <= summary.time_ms // 1000 <= segment.latest_s:
                found = self._in_segment(segment, summary.time_ms, summary.time_ms + 1, None)
                if any(e.answer_id == summary.answer_id for same in found for e in same.summaries):
                    return {segment.volume: segment.end}
        return {}

    def lacking(self, summaries: list[StoredSummary]) -> list[StoredSummary]:
        """Those of the summaries that are not on record here, oldest first."""
        once = {_identity(each): each for each in summaries}.values()  # a copy may come twice
        ordered = sorted(once, key=attrgetter("time_ms"))
        seconds = sorted({each.time_ms // 1000 for each in ordered})
        blocks = (e for second in seconds for e in self._between(second * 1000, second * 1000 + 1))
        found = [each for block in blocks for each in summaries_in(block)]
        for segment in self.segments:
            first = bisect_left(seconds, segment.earliest_s)
            if some := seconds[first : bisect_left(seconds, segment.latest_s + 1)]:
                sealed = self._in_segment(segment, some[0] * 1000, (some[-1] + 1) * 1000, None)
                found += (each for same in sealed for each in same.summaries)
        held = {_identity(each) for each in found if each.not_excluded is not None}
        with_ids = {_identity(each) for each in found if each.ids is not None}
        return [e for e in ordered if _identity(e) not in (with_ids if e.ids else held)]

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
        if sealed := self.segments.by_volume.get(volume):
            with self._using_segments() as parquet:
                return list(parquet.names_in(self.segments.folder / sealed[-1].place, sealed[-1]))
        if self.segments.is_restoring:
            raise DiskError(self.lack())
        if self.tails.get(volume, range(0)).start:
            tail = self._select("volume = ?", volume)
            sets = ((*e.answers, *(e.not_excluded or ())) for b in tail for e in summaries_in(b))
            is_listed = any(isinstance(condition, str) for each in sets for condition in each)
            return [] if is_listed else [Candidate(UNNAMED.format(0))]  # its segments are lost
        raise damaged(self.path, "a block is missing")

    def _list_segments(self) -> None:
        """For a process other than the hub, which never opens the store to write."""
        with self._lock, self._on_failure("read", self.segments.folder):
            if self._writer is None:
                self.segments.look(at_all=True)

    def _is_archived(self, volume: int, archives: Sequence[Archived]) -> bool:
        tail = self.tails.get(volume)
        held = [(each.first, each.end) for each in self.segments.by_volume.get(volume, ())]
        if tail:
            with self._reading() as database:  # names alone are never sealed
                (first,) = database.execute(_FIRST_SUMMARIES, [volume]).fetchone()
            held += [] if first is None else [(first, tail.stop)]
        return all(
            end_of_run(archive.get(volume, ()), first) >= end
            for archive in archives
            for first, end in held
        )

    def _is_before_tail(self, volume: int, number: int) -> bool:
        is_sealed = self.segments.end_from(volume, number) > number
        return is_sealed or number < self.tails.get(volume, range(0)).start

    def _leave_room(self, size_bytes: int) -> None:
        leave_room_for_epochs(self.path.parent, self._data_dir, SHARE_OF_ROOM, size_bytes)

    def _trim(self, database: sqlite3.Connection, volumes: set[int]) -> None:
        """Deletes the blocks with which these volumes' tails begin, if segments have them."""
        try:
            for volume in sorted(volumes & self.tails.keys()):
                tail = self.tails[volume]
                if (start := self.segments.safe_end(volume, tail)) > tail.start:
                    database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
                    self._keep(database, volume, range(start, tail.stop))
            self._note_sealed(database, volumes)
        finally:
            self._recount(volumes)

    def _note_sealed(self, database: sqlite3.Connection, volumes: set[int]) -> None:
        sealed = (each for v in sorted(volumes) for each in self.segments.by_volume.get(v, ()))
        in_order = sorted(sealed, key=attrgetter("end"))
        if ends := {e.volume: e.end for e in in_order if e.end > self._sealed.get(e.volume, 0)}:
            with suppress(sqlite3.OperationalError), database:  # a full disk must still open
                database.execute(_SEALED)
                database.executemany("INSERT OR REPLACE INTO sealed VALUES (?, ?)", ends.items())
            self._sealed = {**self._sealed, **ends}

    def _keep(self, database: sqlite3.Connection, volume: int, kept: range) -> None:
        with database:
            for side, number in ("<", kept.start), (">=", kept.stop):
                statement = f"DELETE FROM blocks WHERE volume = ? AND number {side} ?"
                database.execute(statement, (volume, number))
        self.tails = {each: tail for each, tail in {**self.tails, volume: kept}.items() if tail}
        self._recount({volume})

    def _recount(self, volumes: set[int]) -> None:
        counts, broken = (
            dict(self.on_disk),
            {v: n for v, n in self.broken.items() if v not in volumes},
        )
        for volume in sorted(volumes):
            tail, sealed = self.tails.get(volume, range(0)), self.segments.by_volume.get(volume, ())
            ranges = [(tail.start, tail.stop), *((each.first, each.end) for each in sealed)]
            counts[volume] = end_of_run(ranges)
            if (
                max(last := max(end for _, end in ranges), self._sealed.get(volume, 0))
                > counts[volume]
            ):
                broken[volume] = last
            if not counts[volume]:
                del counts[volume]
        self.on_disk, self.broken = counts, broken

    @contextmanager
    def _using_segments(self) -> Iterator[ModuleType]:
        try:
            from concordance.hub.audit import parquet
        except ModuleNotFoundError:
            raise DiskError("older summaries need the extra `concordance[parquet]`") from None
        with self._on_failure("read", self.segments.folder):
            yield parquet

    @contextmanager
    def _on_failure(self, verb: str, path: Path) -> Iterator[None]:
        try:
            yield
        except (OSError, sqlite3.Error) as error:
            raise failure(verb, path if isinstance(error, OSError) else self.path, error) from None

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
        elif version not in (1, FORMAT_VERSION):
            raise DiskError(f"{self.path} has format {version}, not {FORMAT_VERSION}")
        tails, volume = {}, 2**63 - 1
        while last := database.execute(_LAST_BEFORE, (volume,)).fetchone():
            first = database.execute(_FIRST_OF, last[:1]).fetchone()[0] if version > 1 else 0
            if not (type(last[0]) is type(last[1]) is type(first) is int and 0 <= last[0] < volume):
                raise damaged(self.path, "its index is out of order")
            volume, tails[volume] = last[0], range(first, last[1] + 1)
        self.tails, self._sealed = tails, self.sealed_ends()
        self.segments.look(at_all=True)
        self._trim(database, {*tails, *self.segments.by_volume, *self._sealed})
        return database
