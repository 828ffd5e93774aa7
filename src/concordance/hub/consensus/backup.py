"""A replica's epochs, orders, confirmations and audit summaries as a ZIP file, and merging it back.

A restore only merges, so it neither takes the epoch backwards nor undoes a later order. The replica
then recovers from the others, as after any start.

A backup is refused if the active epoch, the orders or the summaries are missing or damaged. Any
other gap is named, both then and at a restore. That includes a replica's being behind the others,
which only the running hub can know, and so it leaves a note.
"""

import asyncio
import hashlib
import os
import time
import zipfile
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from concordance.durable import make_folder, write_durably
from concordance.epoch.record import EpochRecord
from concordance.epoch.state import Entry, Promise, State, entry_of, merge, named_in
from concordance.epoch.store import (
    BLOB_NAME,
    STATE_FILE,
    Damaged,
    DiskError,
    Store,
    calibration_name,
    decode_state,
    encode_state,
    record_name,
    records_among,
    writing,
)
from concordance.errors import ConcordanceError
from concordance.hub.consensus.archive import PRUNED_BEFORE
from concordance.hub.consensus.blobs import MAX_BLOB_BYTES
from concordance.hub.consensus.summary_blocks import summaries_in
from concordance.hub.consensus.summary_store import SummaryStore
from concordance.hub.orders import standing
from concordance.hub.orders.standing import CONFIRMATIONS_FOLDER, StandingOrders
from concordance.wire.messages import AuditBlock, Order

_ORDERS_FILE = "orders.json"
_GAPS_FILE = "gaps.json"  # from format 2, like the summaries
_CONFIRMATIONS_FILE = "confirmations.json"
_SUMMARIES = "summaries-"
_NOTE_FILE = "behind"  # in `data_dir`
_NOTE_EVERY_S = 0.1
_PIECE_BYTES = 1 << 20
_SUMMARY_FILE_BYTES = 4 << 20
_FILES_AT_ONCE = 16  # so that their fsyncs share the disk's flushes
_LIMITS_BYTES = {
    STATE_FILE: 64 << 10,
    _ORDERS_FILE: 256 << 20,  # over a million tokens
    _CONFIRMATIONS_FILE: 1 << 30,
    _GAPS_FILE: 16 << 20,
    "summaries": 16 << 20,
    "record": 16 << 20,
    "calibration": MAX_BLOB_BYTES,
}
_FORMAT_1_GAP = "a backup this old has no audit summaries, and may lack orders without saying so"
_UNREADABLE = (
    zipfile.BadZipFile,
    zlib.error,
    msgspec.DecodeError,
    EOFError,
    KeyError,
    RuntimeError,
    UnicodeError,
)

_decode_orders = msgspec.json.Decoder(dict[str, Order]).decode
_decode_blocks = msgspec.msgpack.Decoder(list[AuditBlock]).decode


class Backup(NamedTuple):
    """What a backup holds."""

    epoch: int
    orders: int
    answers: int
    gaps: list[str]  # what it lacks or may lack, in plain words


async def keep_note(data_dir: Path, orders: StandingOrders, lag: Callable[[], str | None]) -> None:
    """Leaves word for `back_up` of why the hub may be behind, or none, until cancelled."""
    noted = None
    while True:
        with suppress(OSError, DiskError):  # the hub's alerts report a failing disk
            if (cause := lag() or "") != noted:
                if not (cause or orders.entries or _has_orders_file(data_dir)):
                    orders.write(*orders.unwritten())  # so that having none is not like a lost file
                await asyncio.to_thread(write_durably, data_dir / _NOTE_FILE, cause.encode())
                noted = cause
        await asyncio.sleep(_NOTE_EVERY_S)


def back_up(store: Store, target: Path, summaries: SummaryStore | None = None) -> Backup:
    """Safe while the hub runs: the state is read first, and blobs and blocks are never changed."""
    data_dir, gaps, answers = store.folder.parent, [], 0
    note = data_dir / _NOTE_FILE
    if cause := (note.exists() and note.read_text()) or store.lack_of_room():
        gaps.append(f"the replica that was backed up may have been behind the others ({cause})")
    state = store.read_state() if store.folder.is_dir() else None
    if state is None or state.settled is None:
        raise ConcordanceError(
            f"{store.folder} holds no active epoch, so there is nothing to back up"
        )
    record = _record(store, settled := entry_of(state.settled))
    if not record or not store.is_sound(calibration_name(record.calibration_digest)):
        raise Damaged(
            f"{store.folder} has no sound copy of epoch {settled.number}; use another replica"
        )
    if not _has_orders_file(data_dir):
        raise Damaged(
            f"{data_dir / standing.FILE} is missing or empty, so a restore would let revoked "
            "tokens in; use another replica, or restart this one and wait until it votes"
        )
    if (folder := data_dir / CONFIRMATIONS_FOLDER).exists() and not _has_orders_file(folder):
        raise Damaged(f"{folder / standing.FILE} is missing or empty; use another replica")
    orders = StandingOrders(data_dir)
    if summaries and not summaries.path.exists() and not note.exists():
        gaps.append("the backup has no audit summaries, since the hub had yet to be upgraded")
        summaries = None
    with (
        writing(target) as file,
        zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive,
    ):
        archive.writestr(STATE_FILE, encode_state(state, store.consortium_id))
        archive.writestr(_ORDERS_FILE, msgspec.json.encode(orders.entries))
        confirmations = StandingOrders(folder).entries
        archive.writestr(_CONFIRMATIONS_FILE, msgspec.json.encode(confirmations))
        for name in sorted(names := store.names()):
            if (data := store.read(name)) is not None:
                archive.writestr(name, data)
        for number, blocks in enumerate(_in_files(summaries) if summaries else ()):
            answers += sum(len(summaries_in(block)) for block in blocks)
            archive.writestr(f"{_SUMMARIES}{number}", msgspec.msgpack.encode(blocks))
        gaps += _gaps_in_epochs(store, state, names, set(archive.namelist()))
        archive.writestr(_GAPS_FILE, msgspec.json.encode(gaps))
        archive.comment = _seal(archive)
    return Backup(settled.number, len(orders.entries), answers, gaps)


def restore(
    store: Store, source: Path, summaries: SummaryStore | None = None
) -> tuple[Backup, int]:
    """The hub must be stopped. Returns what the backup held, and the replica's epoch afterwards."""
    lock = store.lock()
    try:
        with zipfile.ZipFile(source) as archive:
            _check_listing(archive)
            theirs = decode_state(_read(archive, STATE_FILE), store.consortium_id, source)
            orders, confirmations = _decode_orders(_read(archive, _ORDERS_FILE)), {}
            if _CONFIRMATIONS_FILE in archive.namelist():
                confirmations = _decode_orders(_read(archive, _CONFIRMATIONS_FILE))
            gaps = [_FORMAT_1_GAP]
            if _GAPS_FILE in archive.namelist():
                gaps = msgspec.json.decode(_read(archive, _GAPS_FILE), type=list[str])
            answers = _unpack_summaries(archive, summaries)
            names = filter(BLOB_NAME.fullmatch, archive.namelist())
            with ThreadPoolExecutor(_FILES_AT_ONCE) as threads:
                list(threads.map(partial(_unpack, archive, store), names))
        _merge_into(store.folder.parent, orders)
        _merge_into(store.folder.parent / CONFIRMATIONS_FOLDER, confirmations)
        ours = store.read_state()
        state = merge(ours, theirs)
        if entry_of(ours.settled) < entry_of(theirs.settled):
            # Later epochs may be lost with every disk, and clients may have seen them. Hubs make
            # far fewer than one a second, so no epoch ever had as high a number as the Unix time.
            state = merge(state, State(Promise(int(time.time()))))
        store.write_state(state)
    except _UNREADABLE as error:
        raise Damaged(f"{source} is damaged, or is not a hub's backup: {error}") from error
    except OSError as error:
        raise ConcordanceError(f"cannot restore {source}: {error.strerror}") from error
    finally:
        os.close(lock)
    backup = Backup(entry_of(theirs.settled).number, len(orders), answers, gaps)
    return backup, entry_of(state.settled).number


def _merge_into(folder: Path, entries: dict[str, Order]) -> None:
    make_folder(folder, 0o700)
    held = StandingOrders(folder)
    held.merge(entries)
    held.write(*held.unwritten())


def _has_orders_file(data_dir: Path) -> bool:
    return (path := data_dir / standing.FILE).exists() and path.stat().st_size > 0


def _in_files(summaries: SummaryStore) -> Iterator[list[AuditBlock]]:
    blocks, size_bytes = [], 0
    for block in summaries.every_block():
        blocks.append(block)
        if (size_bytes := size_bytes + len(block.data)) >= _SUMMARY_FILE_BYTES:
            yield blocks
            blocks, size_bytes = [], 0
    if blocks:
        yield blocks


def _unpack_summaries(archive: zipfile.ZipFile, summaries: SummaryStore | None) -> int:
    """Returns how many the backup holds."""
    names, answers = [name for name in archive.namelist() if name.startswith(_SUMMARIES)], 0
    if summaries is None:
        if names:
            raise ConcordanceError("the backup holds audit summaries; configure [audit] for them")
        return 0
    with closing(summaries):
        summaries.add()
        for name in names:
            summaries.add(blocks := _decode_blocks(_read(archive, name)))
            answers += sum(len(summaries_in(block)) for block in blocks)
    return answers


def _unpack(archive: zipfile.ZipFile, store: Store, name: str) -> None:
    if not store.is_sound(name):
        with archive.open(name) as blob:
            store.write(name, iter(lambda: blob.read(_PIECE_BYTES), b""))


def _check_listing(archive: zipfile.ZipFile) -> None:
    """Refuse, before unpacking anything, what `back_up` could not have written."""
    if archive.comment != _seal(archive):
        raise zipfile.BadZipFile("its list of files does not match its checksum")
    for member in archive.infolist():
        limit = _LIMITS_BYTES.get(member.filename.partition("-")[0], 0)
        if member.file_size > limit:
            detail = f"{member.filename[:100]!r} unpacks to more than its limit of {limit:,} bytes"
            raise zipfile.BadZipFile(detail)
        if member.compress_type != zipfile.ZIP_DEFLATED:  # only this one unpacks in bounded steps
            raise zipfile.BadZipFile("it uses another kind of compression")


def _read(archive: zipfile.ZipFile, name: str) -> bytes:
    """Unpack no more than the listing said, even if it lied."""
    with archive.open(name) as member:
        return member.read(archive.getinfo(name).file_size + 1)


def _seal(archive: zipfile.ZipFile) -> bytes:
    """ZIP checks each file but not the list of them, where damage could hide one."""
    return hashlib.sha256("\n".join(archive.namelist()).encode()).hexdigest().encode()


def _record(store: Store, entry: Entry) -> EpochRecord | None:
    data = store.read(record_name(entry))
    return None if data is None else msgspec.msgpack.decode(data, type=EpochRecord)


def _gaps_in_epochs(store: Store, state: State, names: set[str], copied: set[str]) -> list[str]:
    """Every epoch that the state, a file's name or a later epoch tells of must be there, whole."""
    # Read again, since a calibration may have been pruned while the files were copied.
    first_kept = int(StandingOrders(store.folder.parent).of("switch").get(PRUNED_BEFORE) or 0)
    entries = {*records_among(names), *named_in(state)}
    wanted, whole = {entry.number for entry in entries}, {0}
    for entry in entries:
        if record_name(entry) in copied and (record := _record(store, entry)):
            wanted.add(record.parent)
            if entry.number < first_kept or calibration_name(record.calibration_digest) in copied:
                whole.add(entry.number)
    lacking = ", ".join(map(str, sorted(wanted - whole)))
    return [f"the backup lacks these epochs, as missing or damaged: {lacking}"] if lacking else []
