"""The audit summaries in a backup: the tails' blocks, and the segments.

A backup to a folder puts segments beside its ZIP file, where later backups find them and copy only
the new ones. Each also reads some of the old ones, by chance, and mends any that has rotted. A
backup to a file holds them all.

A restore needs the hub stopped only for the blocks, and for the few segments that those follow. It
copies the rest, newest first, while the hub may run.
"""

import random
import zipfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import closing
from itertools import groupby
from pathlib import Path

import msgspec

from concordance.durable import make_folder, sync_path, write_durably
from concordance.epoch.store import Damaged, DiskError
from concordance.errors import ConcordanceError
from concordance.hub.audit.blocks import summaries_in
from concordance.hub.audit.segments import FOLDER, RESTORING, Segment, Segments, end_of_run
from concordance.hub.audit.store import SummaryStore
from concordance.wire.messages import AuditBlock

_BLOCKS, _SEGMENT, _LISTING = "summaries-", "segment-", "segments.json"
LIMITS_BYTES = {"summaries": 16 << 20, "segment": 512 << 20, _LISTING: 256 << 20}
_BLOCKS_BYTES = 4 << 20  # in one file
_CHECKED_BYTES, _CHECKED_SHARE = 1 << 30, 1 / 30  # of the segments, added up

_decode_blocks = msgspec.msgpack.Decoder(list[AuditBlock]).decode


def pack(
    summaries: SummaryStore, archive: zipfile.ZipFile, beside: Path | None, gaps: list[str]
) -> int:
    """Returns how many answers the backup holds, and adds to `gaps` what it lacks."""
    answers, names, sealed = 0, [], summaries.sealed_ends()
    starts, ends = dict[int, int](), dict[int, int]()  # of the tails
    for number, blocks in enumerate(_in_files(summaries)):
        answers += _answers_in(blocks)
        for block in blocks:
            starts.setdefault(block.volume, block.number)
            ends[block.volume] = block.number + 1
        archive.writestr(f"{_BLOCKS}{number}", msgspec.msgpack.encode(blocks))
    held, shared = summaries.segments, Segments(beside / FOLDER) if beside else None
    try:
        held.look(at_all=True)
        share = _CHECKED_SHARE + _CHECKED_BYTES / (1 + sum(each.size_bytes for each in held))
        for segment in held:
            if not shared:
                archive.writestr(_SEGMENT + segment.name, held.read(segment), compresslevel=0)
            elif not shared.has_file(segment, is_read=random.random() < share):
                shared.write(segment, held.read(segment))
            answers += segment.answers
            names.append(segment.name)
    except FileNotFoundError as error:
        raise DiskError(f"{error.filename} was deleted meanwhile; back up again") from error
    except OSError as error:
        raise DiskError(f"cannot copy a segment: {error}") from error

    def is_broken(volume: int) -> bool:
        ranges = [(each.first, each.end) for each in held.by_volume.get(volume, ())]
        ranges.append((starts.get(volume, 0), ends.get(volume, 0)))
        return end_of_run(ranges) < max(sealed.get(volume, 0), *(end for _, end in ranges))

    sealed = {
        v: sealed[v] for v in sealed.keys() & summaries.sealed_ends()
    }  # some may have expired
    if held.is_restoring or any(map(is_broken, {*held.by_volume, *starts, *sealed})):
        gaps.append(f"the backup lacks some summaries, since {held.folder} does")
    if names:
        archive.writestr(_LISTING, msgspec.json.encode(names))
    return answers


def is_segment(name: str) -> bool:
    """Whether this file of a backup is one. Each is checked as it is restored."""
    return name.startswith(_SEGMENT)


class Unpacking:
    """One restore's summaries. `read` gives a file of the archive."""

    def __init__(
        self, source: Path, archive: zipfile.ZipFile, read: Callable[[str], bytes]
    ) -> None:
        self._beside, self._read = source.resolve().parent / FOLDER, read
        self._inside = set(archive.namelist())
        self._blocks = [name for name in archive.namelist() if name.startswith(_BLOCKS)]
        names = read(_LISTING) if _LISTING in self._inside else b"[]"
        named = map(Segment.named, msgspec.json.decode(names, type=list[str]))
        self._segments = sorted(filter(None, named), reverse=True)

    def begin(self, summaries: SummaryStore | None, gaps: list[str]) -> int:
        """The hub must be stopped. Returns how many answers the backup holds."""
        if summaries is None:
            if self._blocks or self._segments:
                raise ConcordanceError(
                    "the backup holds audit summaries; configure [audit] for them"
                )
            return 0
        listed, self._segments = self._segments, list(filter(self._is_there, self._segments))
        if absent := len(listed) - len(self._segments):
            gaps.append(f"{absent:,} of its {len(listed):,} segments are not in {self._beside}")
        answers, begun = sum(each.answers for each in self._segments), set[int]()
        with closing(summaries):
            summaries.add()
            if self._segments:
                make_folder(summaries.segments.folder, 0o700)
                write_durably(summaries.segments.folder / RESTORING, b"")
                self._bring(summaries, self._segments[0])  # whose day retention counts from
            apart: list[AuditBlock] = []
            for name in self._blocks:
                blocks = _decode_blocks(self._read(name))
                for volume in sorted({block.volume for block in blocks} - begun):
                    begun.add(volume)
                    self._make_way(summaries, volume)
                summaries.add(blocks, after_gaps=True)
                apart += (block for block in blocks if not summaries.holds(block))
                answers += _answers_in(blocks)
            for _, run in groupby(enumerate(apart), lambda e: (e[1].volume, e[1].number - e[0])):
                try:
                    summaries.add_sealed([block for _, block in run])
                except DiskError as error:
                    gaps.append(f"some summaries could not be restored: {error}")
        return answers

    def finish(self, summaries: SummaryStore | None) -> None:
        """The hub may be running. Every sound segment is copied before a damaged one is named."""
        if not (summaries and self._segments):
            return
        damaged = []
        for segment in (each for each in self._segments if not summaries.has(each)):
            if data := self._content(segment):
                summaries.write_segment(segment, data)
            else:
                damaged.append(segment.place)
        (summaries.segments.folder / RESTORING).unlink(missing_ok=True)
        sync_path(summaries.segments.folder)
        if damaged:
            raise Damaged(
                f"all is restored but {len(damaged):,} damaged segments, such as {damaged[0]}"
            )

    def _make_way(self, summaries: SummaryStore, volume: int) -> None:
        """A tail needs its catalogue from a segment, and can't follow an older tail with a gap."""
        tail = summaries.tails.get(volume, range(0))
        for place, each in enumerate(e for e in self._segments if e.volume == volume):
            if not place or (each.first < tail.stop and tail.start < each.end):
                self._bring(summaries, each)

    def _bring(self, summaries: SummaryStore, segment: Segment) -> None:
        if not summaries.segments.has(segment) and (data := self._content(segment)):
            summaries.add_segment(segment, data)

    def _is_there(self, segment: Segment) -> bool:
        return _SEGMENT + segment.name in self._inside or (self._beside / segment.place).exists()

    def _content(self, segment: Segment) -> bytes | None:
        try:
            if _SEGMENT + segment.name in self._inside:
                data = self._read(_SEGMENT + segment.name)
            else:
                data = (self._beside / segment.place).read_bytes()
        except (zipfile.BadZipFile, zlib.error, EOFError):
            return None
        return data if segment.is_content(data) else None


def _answers_in(blocks: list[AuditBlock]) -> int:
    return sum(-1 if each.is_withdrawal else 1 for block in blocks for each in summaries_in(block))


def _in_files(summaries: SummaryStore) -> Iterator[list[AuditBlock]]:
    blocks, size_bytes = [], 0
    for block in summaries.every_block():
        blocks.append(block)
        if (size_bytes := size_bytes + len(block.data)) >= _BLOCKS_BYTES:
            yield blocks
            blocks, size_bytes = [], 0
    if blocks:
        yield blocks
