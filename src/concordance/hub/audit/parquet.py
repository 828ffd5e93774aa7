"""A segment's format: Parquet, which ordinary tools read. docs/formats.md lists the columns.

Rows are sorted by caller and then by time, so the row groups' statistics are the index by caller.
The footer has a checksum of each row group, and the file's name has the footer's. So a search
checks all that it reads, and reads only what it needs.

Import this only where it is used: PyArrow is an extra, and takes a process 40 MB.
"""

import io
import os
import zlib
from collections.abc import Iterable, Iterator
from itertools import accumulate
from operator import sub
from pathlib import Path
from typing import BinaryIO, cast

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from isal.isal_zlib import crc32

from concordance.epoch.store import DiskError
from concordance.hub.audit.blocks import NAMES, StoredSummary
from concordance.hub.audit.segments import Segment
from concordance.hub.ledger.sqlite_errors import damaged
from concordance.wire.api import Candidate
from concordance.wire.messages import AuditBlock

FORMAT, _WITH_IDS = b"1", b"2"  # the second has one more column, and only if some row needs it
_FORMAT_KEY, _CONDITIONS_KEY, _GROUPS_KEY = b"concordance", b"conditions", b"row_groups"
_GROUP_ROWS = 8_192
_MOST_BYTES = 64 << 20  # of summaries before compression, and one block more
_ROWS_AT_ONCE = 256  # that become Python's objects, which holds the GIL
_LAST_CHARACTER = chr(0x10FFFF)
_SCHEMA = pa.schema(
    {
        "caller": pa.string(),
        "time": pa.timestamp("ms", "UTC"),
        "answer_id": pa.string(),
        "epoch": pa.int64(),
        "question_hash": pa.binary(),
        "withdrawn": pa.bool_(),
        "unproven": pa.bool_(),
        "answers": pa.list_(pa.int32()),
        "not_excluded": pa.list_(pa.int32()),
        "answer_texts": pa.list_(pa.string()),
        "not_excluded_texts": pa.list_(pa.string()),
    }
)
_IDS = pa.field("answer_ids", pa.list_(pa.string()))
_SETTINGS = {
    "compression": "zstd",
    "use_dictionary": ["caller", "epoch", *(f"{e}.list.element" for e in _SCHEMA.names[-4:])],
    "column_encoding": {
        "time": "DELTA_BINARY_PACKED",
        "answer_id": "DELTA_BYTE_ARRAY",
        "question_hash": "DELTA_LENGTH_BYTE_ARRAY",
    },
    "write_statistics": ["caller", "time"],
    "write_page_index": False,
    "store_schema": False,
}


class _Start(msgspec.Struct, array_like=True, gc=False):
    answer_id: str
    time_ms: int
    caller: str


_decode_start = msgspec.msgpack.Decoder(_Start).decode
_decode = msgspec.msgpack.Decoder(StoredSummary).decode


def segment_of(blocks: Iterable[AuditBlock], names: list[Candidate]) -> tuple[Segment, bytes]:
    """Takes as many of one volume's blocks, which follow each other, as a segment may have."""
    taken: list[AuditBlock] = []
    rows: list[tuple[str, int, int, msgspec.Raw]] = []
    size_bytes = 0
    for block in blocks:
        taken.append(block)
        if block.second != NAMES:
            data = zlib.decompress(block.data)
            for raw in msgspec.msgpack.decode(data, type=list[msgspec.Raw]):
                start = _decode_start(raw)
                rows.append((start.caller, start.time_ms, len(rows), raw))
            if (size_bytes := size_bytes + len(data)) >= _MOST_BYTES:
                break
    rows.sort()
    data, answers = _file_of([row[-1] for row in rows], names)
    seconds = [block.second for block in taken if block.second != NAMES]
    span = taken[0].volume, taken[0].number, taken[-1].number + 1, min(seconds), max(seconds)
    footer = _footer(io.BytesIO(data))
    return Segment(*span, max(answers, 0), len(data), crc32(footer), crc32(data)), data


def _file_of(rows: list[msgspec.Raw], names: list[Candidate]) -> tuple[bytes, int]:
    file, groups, answers = io.BytesIO(), [], 0
    has_ids = not names and any(each.ids is not None for each in map(_decode, rows))
    schema, version = (_SCHEMA.append(_IDS), _WITH_IDS) if has_ids else (_SCHEMA, FORMAT)
    with pq.ParquetWriter(file, schema, **_SETTINGS) as writer:
        end = 0
        for first in range(0, len(rows), _GROUP_ROWS):
            summaries = list(map(_decode, rows[first : first + _GROUP_ROWS]))
            answers += sum(-1 if each.is_withdrawal else 1 for each in summaries)
            columns = zip(*(_row_of(each, bool(names)) for each in summaries), strict=True)
            writer.write_table(pa.table(list(columns)[: len(schema)], schema=schema))
            start, end = end, file.tell()
            groups.append((start, end, crc32(file.getbuffer()[start:end])))
        encode = msgspec.json.encode
        writer.add_key_value_metadata(
            {_FORMAT_KEY: version, _CONDITIONS_KEY: encode(names), _GROUPS_KEY: encode(groups)}
        )
    assert end + len(_footer(file)) == file.tell(), "some bytes have no checksum"
    return file.getvalue(), answers


def _row_of(each: StoredSummary, has_names: bool) -> tuple[object, ...]:
    start = each.caller, each.time_ms, each.answer_id, each.epoch, each.question_hash
    marks, sets = (each.is_withdrawal, each.unproven), (each.answers, each.not_excluded)
    if not has_names:
        return *start, *marks, None, None, *sets, each.ids
    places = (steps and list(accumulate(cast(list[int], steps))) for steps in sets)
    return *start, *marks, *places, None, None


def _summaries_of(rows: pa.Table) -> Iterator[StoredSummary]:
    for row in zip(*rows.to_pydict().values(), strict=True):
        caller, time_ms, answer_id, epoch, hashed, is_withdrawal, unproven, *sets = row
        steps = [places and list(map(sub, places, [0, *places])) for places in sets[:2]]
        answers, not_excluded = sets[2:4] if sets[0] is None else steps
        start = answer_id, time_ms, caller, epoch, hashed
        marks, ids = (is_withdrawal, unproven), sets[4] if sets[4:] else None
        yield StoredSummary(*start, answers, not_excluded, None, *marks, ids=ids)


def _footer(file: BinaryIO) -> bytes:
    """Parquet ends in its metadata, the length of that, and four letters."""
    end = file.seek(0, os.SEEK_END)
    file.seek(max(end - 8, 0))
    file.seek(max(end - 8 - int.from_bytes(file.read(4), "little"), 0))
    return file.read()


def _metadata(file: BinaryIO, path: Path, segment: Segment) -> pq.FileMetaData:
    if crc32(footer := _footer(file)) != segment.footer_checksum:
        raise damaged(path, "its footer does not match the checksum in its name")
    metadata = pq.read_metadata(pa.BufferReader(footer))
    if (version := metadata.metadata[_FORMAT_KEY]) not in (FORMAT, _WITH_IDS):
        raise DiskError(f"{path} has format {version.decode()}, not {FORMAT.decode()}")
    return metadata


def names_in(path: Path, segment: Segment) -> list[Candidate]:
    """The volume's catalogue. It raises OSError or `DiskError`."""
    with path.open("rb") as file:
        encoded = _metadata(file, path, segment).metadata[_CONDITIONS_KEY]
    return msgspec.json.decode(encoded, type=list[Candidate])


def summaries_in(
    path: Path, segment: Segment, times_ms: range, caller: str | None, hashed: bytes
) -> Iterator[StoredSummary]:
    """Those of that time whose callers' names begin so, oldest first. It raises as `names_in`.

    Unless `hashed` is empty, they are only of the question that has that hash.
    """
    since_ms, until_ms = times_ms.start, times_ms.stop
    with path.open("rb") as file:
        metadata = _metadata(file, path, segment)
        checked = []
        for number, group in enumerate(msgspec.json.decode(metadata.metadata[_GROUPS_KEY])):
            if caller is None or _may_have(metadata.row_group(number), caller):
                start, end, checksum = group
                if crc32(os.pread(file.fileno(), end - start, start)) != checksum:
                    raise damaged(path, "a row group does not match its checksum")
                checked.append(number)
    found = []
    with pq.ParquetFile(path, metadata=metadata, pre_buffer=False) as reader:
        for number in checked:
            keys = _in_ms(reader.read_row_group(number, ["caller", "time"], use_threads=False))
            wanted = pc.and_(pc.greater_equal(keys[1], since_ms), pc.less(keys[1], until_ms))
            if caller is not None:
                wanted = pc.and_(wanted, pc.starts_with(keys[0], caller))
            if pc.any(wanted).as_py():
                group = reader.read_row_group(number, use_threads=False)
                if hashed:
                    wanted = pc.and_(wanted, pc.equal(group["question_hash"], hashed))
                found.append(group.filter(wanted))
    if found:
        rows = _in_ms(pa.concat_tables(found)).combine_chunks()
        order = pc.sort_indices(rows["time"])
        for first in range(0, len(rows), _ROWS_AT_ONCE):
            yield from _summaries_of(rows.take(order[first : first + _ROWS_AT_ONCE]))


def _may_have(group: pq.RowGroupMetaData, caller: str) -> bool:
    callers = group.column(0).statistics
    if not (callers and callers.has_min_max):  # Parquet leaves out very long ones
        return True
    return bool(callers.min <= caller + _LAST_CHARACTER and caller <= callers.max)


def _in_ms(rows: pa.Table) -> pa.Table:
    return rows.set_column(1, "time", rows["time"].cast(pa.int64()))
