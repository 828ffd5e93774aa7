"""A replica's epochs and standing orders as one ZIP file, and merging such a file back.

A restore only merges, so it neither takes the epoch backwards nor undoes a later order. The replica
then recovers from the others, as after any start.
"""

import hashlib
import os
import time
import zipfile
import zlib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from concordance.epoch.record import EpochRecord
from concordance.epoch.state import Entry, Promise, State, entry_of, merge
from concordance.epoch.store import (
    BLOB_NAME,
    STATE_FILE,
    Damaged,
    Store,
    calibration_name,
    decode_state,
    encode_state,
    record_name,
    writing,
)
from concordance.errors import ConcordanceError
from concordance.hub.consensus.blobs import MAX_BLOB_BYTES
from concordance.hub.orders.standing import StandingOrders
from concordance.wire.messages import Order

_ORDERS_FILE = "orders.json"
_PIECE_BYTES = 1 << 20
_FILES_AT_ONCE = 16  # so that their fsyncs share the disk's flushes
_LIMITS_BYTES = {
    STATE_FILE: 64 << 10,
    _ORDERS_FILE: 256 << 20,  # over a million tokens
    "record": 16 << 20,
    "calibration": MAX_BLOB_BYTES,
}
_UNREADABLE = (
    zipfile.BadZipFile,
    zlib.error,
    msgspec.DecodeError,
    EOFError,
    KeyError,
    RuntimeError,
    UnicodeError,
)


class Backup(NamedTuple):
    """What a backup holds."""

    epoch: int
    damaged: list[str]  # files of past epochs that were left out


class Restored(NamedTuple):
    """The newest epochs of a backup, and of the replica that took it."""

    backup_epoch: int
    epoch: int  # the replica's, afterwards


def back_up(store: Store, target: Path) -> Backup:
    """Safe while the hub runs: the state is read first, and blobs are never changed."""
    state = store.read_state() if store.folder.is_dir() else None
    if state is None or state.settled is None:
        raise ConcordanceError(
            f"{store.folder} holds no active epoch, so there is nothing to back up"
        )
    _require(store, entry_of(state.settled))
    damaged = []
    with (
        writing(target) as file,
        zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive,
    ):
        archive.writestr(STATE_FILE, encode_state(state, store.consortium_id))
        orders = StandingOrders(store.folder.parent).entries
        archive.writestr(_ORDERS_FILE, msgspec.json.encode(orders))
        for name in sorted(store.names()):
            if (data := store.read(name)) is not None:
                archive.writestr(name, data)
            elif (store.folder / name).exists():  # or else it was pruned just now
                damaged.append(name)
        archive.comment = _seal(archive)
    return Backup(state.settled.number, damaged)


def restore(store: Store, source: Path) -> Restored:
    """The hub must be stopped."""
    lock = store.lock()
    try:
        with zipfile.ZipFile(source) as archive:
            _check_listing(archive)
            theirs = decode_state(_read(archive, STATE_FILE), store.consortium_id, source)
            orders = msgspec.json.decode(_read(archive, _ORDERS_FILE), type=dict[str, Order])
            names = filter(BLOB_NAME.fullmatch, archive.namelist())
            with ThreadPoolExecutor(_FILES_AT_ONCE) as threads:
                list(threads.map(partial(_unpack, archive, store), names))
        if orders:
            standing = StandingOrders(store.folder.parent)
            standing.merge(orders)
            standing.write(*standing.unwritten())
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
    return Restored(entry_of(theirs.settled).number, entry_of(state.settled).number)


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


def _require(store: Store, entry: Entry) -> None:
    data = store.read(record_name(entry))
    record = data and msgspec.msgpack.decode(data, type=EpochRecord)
    if not record or not store.is_sound(calibration_name(record.calibration_digest)):
        raise Damaged(
            f"{store.folder} has no sound copy of epoch {entry.number}; use another replica"
        )
