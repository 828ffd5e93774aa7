"""The files that hold all but the newest summaries, and never change.

A *segment* has a range of one volume's blocks, in the format of parquet.py. It lies in a folder
that is named for the volume's day. Its own name gives all that a hub needs to know without opening
it, so the names are the index by time, and so by id. They also let anyone check a copy.
"""

import os
import re
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from datetime import date, timedelta
from itertools import count
from pathlib import Path
from typing import NamedTuple, Self

from isal.isal_zlib import crc32

from concordance.durable import creating, make_folder, sync_path
from concordance.epoch.store import DiskError
from concordance.hub.audit.blocks import day_of
from concordance.hub.ledger.sqlite_errors import damaged

FOLDER = "segments"
RESTORING = "restoring"  # a file that is there while a restore has segments left to copy
_NUMBER = "(0|[1-9][0-9]{0,14})-"
_NAME = re.compile(f"([0-9a-f]{{15}})-{_NUMBER * 6}([0-9a-f]{{8}})-([0-9a-f]{{8}})\\.parquet")
_DELETED_AT_ONCE = 8  # so that no write waits long
_DAY = re.compile(r"\d{4}-\d\d-\d\d")

Archived = dict[int, list[tuple[int, int]]]  # by volume: each run's first block, and its end


class Segment(NamedTuple):
    """What a file's name says."""

    volume: int
    first: int  # block
    end: int  # the block after its last
    earliest_s: int
    latest_s: int
    answers: int
    size_bytes: int
    footer_checksum: int
    checksum: int  # CRC-32, of the whole file

    @classmethod
    def named(cls, name: str) -> Self | None:
        """None if no segment has such a name."""
        if not (parts := _NAME.fullmatch(name)):
            return None
        return cls(*map(int, parts.groups(), (16, *[10] * 6, 16, 16)))

    @property
    def name(self) -> str:
        """The file's."""
        return "{:015x}-{}-{}-{}-{}-{}-{}-{:08x}-{:08x}.parquet".format(*self)

    @property
    def place(self) -> str:
        """Its path within any folder of segments."""
        return f"{date(1970, 1, 1) + timedelta(day_of(self.volume))}/{self.name}"

    def is_content(self, data: bytes) -> bool:
        """Whether these are its bytes."""
        return (len(data), crc32(data)) == (self.size_bytes, self.checksum)


def end_of_run(ranges: Iterable[tuple[int, int]], start: int = 0) -> int:
    """The first block from `start` on that is in none of the ranges."""
    for first, end in sorted(ranges):
        if first <= start:
            start = max(start, end)
    return start


class Segments:
    """A folder of them. Its methods block and raise OSError, and one thread at a time may write.

    `by_volume` is replaced and never changed, so it can be read at any time.
    """

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.by_volume: Mapping[int, tuple[Segment, ...]] = {}  # each in order
        self.is_restoring = False
        self._by_day: dict[str, frozenset[str]] = {}
        self._turns = count()

    def __iter__(self) -> Iterator[Segment]:
        return (each for same in self.by_volume.values() for each in same)

    def end_from(self, volume: int, block: int) -> int:
        """The first block from that one on that no segment has."""
        return end_of_run(((e.first, e.end) for e in self.by_volume.get(volume, ())), block)

    def has(self, segment: Segment) -> bool:
        """Whether all its blocks are here, in whatever files."""
        return self.end_from(segment.volume, segment.first) >= segment.end

    def has_file(self, segment: Segment, *, is_read: bool = False) -> bool:
        """Whether a file of its name and size is there now. If it `is_read`, it must be sound."""
        path = self.folder / segment.place
        is_there = path.exists() and path.stat().st_size == segment.size_bytes
        return is_there and (not is_read or segment.is_content(path.read_bytes()))

    def look(self, *, at_all: bool = False) -> set[int]:
        """Notices files that others have moved in or out, and returns their volumes.

        It lists the new days' folders and one more, so that a long history costs no more.
        """
        names = _names_in(self.folder)
        was_restoring, days = self.is_restoring, sorted(filter(_DAY.fullmatch, names))
        due = set(days) ^ self._by_day.keys()
        if at_all or (was_restoring and RESTORING not in names):
            due.update(days)
        elif days:
            due.add(days[next(self._turns) % len(days)])
        changed = {volume for day in sorted(due) for volume in self._list(day)}
        self.is_restoring = RESTORING in names
        return changed

    def read(self, segment: Segment) -> bytes:
        """Raises `DiskError` if the file is damaged."""
        if not segment.is_content(data := (path := self.folder / segment.place).read_bytes()):
            raise damaged(path, "it does not match the checksum in its name")
        return data

    def write(self, segment: Segment, data: bytes) -> None:
        """Returns once the file would outlive a power cut. Others may write to the folder too.

        It replaces a damaged copy.
        """
        assert segment.is_content(data)
        make_folder(self.folder, 0o700)
        make_folder((path := self.folder / segment.place).parent)
        with suppress(FileNotFoundError):
            if path.read_bytes() != data:
                path.unlink()
        with suppress(FileExistsError), creating(path) as file:
            file.write(data)

    def notice(self, segment: Segment) -> set[int]:
        """As `look`, for the day of one that has been written."""
        return self._list(segment.place.partition("/")[0])

    def safe_end(self, volume: int, blocks: range) -> int:
        """As `end_from`, by the segments of these blocks that are sound and outlast a power cut."""
        ranges = []
        for each in self.by_volume.get(volume, ()):
            if each.first < blocks.stop and blocks.start < each.end:
                with suppress(DiskError):  # a search names it
                    self.read(each)
                    path = self.folder / each.place
                    for part in path, *path.parents[:3]:  # its writer may have yet to sync them
                        sync_path(part)
                    ranges.append((each.first, each.end))
        return end_of_run(ranges, blocks.start)

    def delete_some(self, volume: int) -> set[int]:
        """Deletes the volume's last few, and their folder once it is empty. Returns as `look`."""
        some = self.by_volume[volume][-_DELETED_AT_ONCE:]
        for each in reversed(some):
            (self.folder / each.place).unlink(missing_ok=True)
        with suppress(OSError):
            (self.folder / some[0].place).parent.rmdir()
        return self.notice(some[0])

    def _list(self, day: str) -> set[int]:
        names, before = _names_in(self.folder / day), self._by_day.pop(day, frozenset())
        if names:
            self._by_day[day] = names
        found = map(Segment.named, sorted(names ^ before))
        changes = [each for each in found if each and each.place.startswith(day)]
        by_volume, changed = dict(self.by_volume), {each.volume for each in changes}
        for volume in sorted(changed):
            differing = {each for each in changes if each.volume == volume}
            if now := differing.symmetric_difference(by_volume.pop(volume, ())):
                by_volume[volume] = tuple(sorted(now))
        self.by_volume = by_volume
        return changed


def _names_in(folder: Path) -> frozenset[str]:
    try:
        return frozenset(os.listdir(folder))  # noqa: PTH208, as a path for each costs 10 times more
    except FileNotFoundError:
        return frozenset()
