"""A replica's epochs, orders, confirmations and audit summaries as a ZIP file, and merging it back.

A backup is written once: it always makes a new file, so that it can't replace one that holds more.

A restore only merges, so it neither takes the epoch backwards nor undoes a later order. The replica
then recovers from the others, as after any start. A disk whose epochs were made afresh, after the
backup's were lost, takes none of the backup's: see restored.py.

A backup is refused if the active epoch, the orders or the summaries are missing or damaged. Any
other gap is named, both then and at a restore. That includes a replica's being behind the others,
which only the running hub can know: see lag_note.py.
"""

import hashlib
import os
import secrets
import time
import zipfile
import zlib
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import IO, NamedTuple

import msgspec

from concordance.durable import creating, make_folder, sync_path
from concordance.epoch.codec import decode_records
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
)
from concordance.errors import ConcordanceError
from concordance.hub.audit.store import SummaryStore
from concordance.hub.consensus import backed_summaries
from concordance.hub.consensus.blobs import MAX_BLOB_BYTES
from concordance.hub.consensus.lag_note import NOTE_FILE, forget_rollback, has_orders_file
from concordance.hub.consensus.restored import (
    OTHER_HISTORY,
    epochs_of,
    is_other_history,
    waiting_place,
)
from concordance.hub.guide import shown_file
from concordance.hub.ledger import standing
from concordance.hub.ledger.incarnation import INCARNATION_KEYS
from concordance.hub.ledger.removed_cases import ENDING
from concordance.hub.ledger.standing import (
    CONFIRMATIONS_FOLDER,
    LOST_SERVICES,
    PRUNINGS,
    StandingOrders,
)
from concordance.wire.messages import Order

_ORDERS_FILE = "orders.json"
_BOOKKEEPING = "receipt/", "ballot/", "claim/", "ledger/", "held/", "granted/", ENDING  # no orders
_GAPS_FILE = "gaps.json"  # from format 2, like the summaries
_CONFIRMATIONS_FILE = "confirmations.json"
_MORE = "more-"  # begins the name of each further file of a map that is too large for one
_ATTEMPTS = 3
_GAP = 1 << 24  # more epochs than a backup can lack
_PIECE_BYTES = 1 << 20
_FILES_AT_ONCE = 16  # so that their fsyncs share the disk's flushes
_LIMITS_BYTES = {
    STATE_FILE: 64 << 10,
    _ORDERS_FILE: 256 << 20,
    _CONFIRMATIONS_FILE: 1 << 30,
    "more": 1 << 30,
    _GAPS_FILE: 16 << 20,
    "shown": 256 << 20,
    **backed_summaries.LIMITS_BYTES,
    "record": 16 << 20,
    "calibration": MAX_BLOB_BYTES,
}
_BEHIND = "the replica that was backed up may have been behind the others ({})"
_EXISTS = "{} exists, and a backup replaces nothing; name a new file, or a folder"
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
_WITHOUT_ORDERS = (
    "so a restore would let revoked tokens in; use another replica, or restart this one and wait "
    "until it votes"
)

_decode_orders = msgspec.json.Decoder(dict[str, Order]).decode


class Backup(NamedTuple):
    """What a backup holds."""

    epoch: int  # 0: its epochs were not restored
    orders: int
    answers: int
    gaps: list[str]  # what it lacks or may lack, in plain words


class _Overtaken(Exception):
    """A pruning has begun, or a file has gone, since the backup read the state."""


def back_up(
    store: Store,
    target: Path,
    summaries: SummaryStore | None = None,
    behind: str | None = None,
    ask_again: Callable[[], str | None] = lambda: None,
    *,
    is_in_folder: bool = False,
) -> Backup:
    """Safe while the hub runs: the state is read first, and blobs and blocks are never changed.

    `behind` says why the replica may lack what the others hold. `ask_again` says so once all is
    copied, or raises if the hub's files were rolled back meanwhile. `is_in_folder` makes a backup
    to a file incremental, as one to a folder is: see backed_summaries.py.
    """
    is_in_folder, target = is_in_folder or target.is_dir(), new_file(target)
    beside = target.parent if is_in_folder else None
    gaps = []
    if cause := behind or store.lack_of_room():
        gaps.append(_BEHIND.format(cause))
    for _ in range(_ATTEMPTS):
        try:
            return _back_up(store, target, beside, summaries, list(gaps), ask_again)
        except _Overtaken:
            continue
    raise ConcordanceError("epochs kept being pruned while they were copied; back up again")


def named_place(name: str) -> Path:
    """A name that ends in a slash is a folder's. That is made if need be, but not its parent."""
    place = Path(name)
    if os.path.basename(name) in ("", ".") and not place.is_dir():  # noqa: PTH119
        try:
            place.mkdir(0o700)
            sync_path(place.parent)
        except OSError as error:
            raise DiskError(f"cannot make the folder {place}: {error.strerror}") from error
    return place


def new_file(target: Path) -> Path:
    """The file that a backup to this file or folder would make. Its time is only for people."""
    if target.is_dir():
        moment = time.strftime("%Y%m%d-%H%M%S", time.gmtime())
        return target / f"backup-{moment}-{secrets.token_hex(3)}.zip"
    if os.path.lexists(target):
        raise ConcordanceError(_EXISTS.format(target))
    return target


@contextmanager
def _creating(target: Path) -> Iterator[IO[bytes]]:
    try:
        with creating(target) as file:
            yield file
    except FileExistsError:
        raise ConcordanceError(_EXISTS.format(target)) from None
    except OSError as error:
        raise DiskError(f"cannot write to {target.parent}: {error.strerror}") from error


def _back_up(
    store: Store,
    target: Path,
    beside: Path | None,
    summaries: SummaryStore | None,
    gaps: list[str],
    ask_again: Callable[[], str | None],
) -> Backup:
    data_dir, answers = store.folder.parent, 0
    state = store.read_state() if store.folder.is_dir() else None
    if state is None or state.settled is None:
        raise ConcordanceError(
            f"{store.folder} holds no active epoch, so there is nothing to back up"
        )
    records = _records(store, settled := entry_of(state.settled))
    calibrations = [calibration_name(each.calibration_digest) for each in records]
    if not records or not all(map(store.is_sound, calibrations)):
        if store.read_state().settled != state.settled:
            raise _Overtaken
        raise Damaged(
            f"{store.folder} has no sound copy of epoch {settled.number}; use another replica"
        )
    if _is_of_first_release(data_dir):
        gaps.append(
            f"the orders are those of {standing.FORMAT_1_FILE}, which is outdated if any release "
            "after 0.1.0 has run on that disk"
        )
    elif not has_orders_file(data_dir):
        raise Damaged(f"{data_dir / standing.FILE} is missing or empty, {_WITHOUT_ORDERS}")
    folder = data_dir / CONFIRMATIONS_FOLDER  # every hub that leaves a note has made it
    if (folder.exists() or (data_dir / NOTE_FILE).exists()) and not has_orders_file(folder):
        raise Damaged(f"{folder / standing.FILE} is missing or empty; use another replica")
    orders = StandingOrders(data_dir)
    if summaries and not summaries.path.exists() and not (data_dir / NOTE_FILE).exists():
        gaps.append("the backup has no audit summaries, since the hub had yet to be upgraded")
        summaries = None
    with (
        _creating(target) as file,
        zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive,
    ):
        archive.writestr(STATE_FILE, encode_state(state, store.consortium_id))
        _pack_map(archive, _ORDERS_FILE, orders.entries)
        _pack_map(archive, _CONFIRMATIONS_FILE, StandingOrders(folder).entries)
        if len(showings := shown_file.read(data_dir)[0]):
            archive.writestr(shown_file.FILE, showings.tobytes())
        for name in sorted(names := store.names()):
            if (data := store.read(name)) is not None:
                archive.writestr(name, data)
        copied, prunings = set(archive.namelist()), orders.prunings
        is_pruned = StandingOrders(data_dir).prunings != prunings
        if is_pruned or not {record_name(settled), *calibrations} <= copied:
            raise _Overtaken
        gaps += _gaps_in_epochs(store, state, names, copied, prunings)
        if summaries:
            answers = backed_summaries.pack(summaries, archive, beside, gaps)
        if (cause := ask_again()) and _BEHIND.format(cause) not in gaps:
            gaps.append(_BEHIND.format(cause))
        for each in data_dir, folder:  # a map that was rolled back and then written is damaged
            StandingOrders(each)
        archive.writestr(_GAPS_FILE, msgspec.json.encode(gaps))
        archive.comment = _seal(archive)
        try:
            _check_listing(archive)
        except zipfile.BadZipFile as error:
            raise ConcordanceError(f"a restore would refuse this backup: {error}") from error
    return Backup(settled.number, _count(orders.entries), answers, gaps)


def _is_of_first_release(data_dir: Path) -> bool:
    """Later releases leave its file of orders in place, and write their own beside it."""
    later = standing.FILE, NOTE_FILE, CONFIRMATIONS_FOLDER
    has_file = (data_dir / standing.FORMAT_1_FILE).exists()
    return has_file and not any((data_dir / name).exists() for name in later)


def restore(
    store: Store,
    source: Path,
    summaries: SummaryStore | None = None,
    *,
    has_peers: bool = False,
    on_ready: Callable[[], None] = lambda: None,
) -> tuple[Backup, int]:
    """Returns what the backup held, and the replica's epoch afterwards.

    The hub must be stopped until `on_ready` is called. Older summaries are copied after that.
    `has_peers`: other replicas may hold epochs that this disk knows nothing of.
    """
    try:
        with ExitStack() as locked:
            locked.callback(os.close, store.lock())
            with zipfile.ZipFile(source) as archive:
                _check_listing(archive)
                unpacking = backed_summaries.Unpacking(source, archive, partial(_read, archive))
                begin = partial(unpacking.begin, summaries)
                restored = _restore(store, source, archive, begin, has_peers=has_peers)
                locked.close()
                on_ready()
                unpacking.finish(summaries)
    except _UNREADABLE as error:
        raise Damaged(f"{source} is damaged, or is not a hub's backup: {error}") from error
    except OSError as error:
        raise ConcordanceError(f"cannot restore {source}: {error.strerror}") from error
    return restored


def _restore(
    store: Store,
    source: Path,
    archive: zipfile.ZipFile,
    restore_summaries: Callable[[list[str]], int],
    *,
    has_peers: bool,
) -> tuple[Backup, int]:
    theirs = decode_state(_read(archive, STATE_FILE), store.consortium_id, source)
    orders, confirmations = _unpack_map(archive, _ORDERS_FILE), {}
    if _CONFIRMATIONS_FILE in archive.namelist():
        confirmations = _unpack_map(archive, _CONFIRMATIONS_FILE)
    gaps = [_FORMAT_1_GAP]
    if _GAPS_FILE in archive.namelist():
        gaps = msgspec.json.decode(_read(archive, _GAPS_FILE), type=list[str])
    _check_contents(archive)  # before anything is written
    answers = restore_summaries(gaps)
    has_shown = shown_file.FILE in archive.namelist()
    shown = _read(archive, shown_file.FILE) if has_shown else b""
    shown_file.restore(store.folder.parent, shown)
    names = list(filter(BLOB_NAME.fullmatch, archive.namelist()))
    pruning = {key: orders.pop(key) for key in list(orders) if key.startswith(PRUNINGS)}
    backed_up, place = epochs_of(names, theirs), waiting_place(store)
    if any(_has_other_history(each, backed_up) for each in (store, place)):
        gaps, names, theirs = [*gaps, OTHER_HISTORY], [], State(theirs.promise)
        pruning, place = {}, store
    elif not (has_peers and backed_up.isdisjoint(records_among(store.names()))):
        place = store
    # One that was never offered could pass for the last before a lost epoch.
    unoffered = {record_name(e) for e in records_among(names) if e > theirs.written}
    names = [name for name in names if name not in unoffered]
    make_folder(place.folder)
    with ThreadPoolExecutor(_FILES_AT_ONCE) as threads:
        list(threads.map(partial(_unpack, archive, place), names))
    _merge_into(place.folder.parent, pruning)
    _merge_into(store.folder.parent, orders)
    _merge_into(store.folder.parent / CONFIRMATIONS_FOLDER, confirmations)
    # Later epochs may be lost with the other disks, however new this one is. The gap tells
    # the replicas so: see hub/ledger/incarnation.py.
    highest = merge(store.read_state(), theirs).promise.number
    store.write_state(merge(store.read_state(), State(Promise(highest + _GAP))))
    place.write_state(merge(place.read_state(), theirs))
    state = merge(store.read_state(), theirs)
    forget_rollback(store.folder.parent)
    backup = Backup(entry_of(theirs.settled).number, _count(orders | pruning), answers, gaps)
    return backup, entry_of(state.settled).number


def _has_other_history(store: Store, backed_up: set[Entry]) -> bool:
    on_disk = records_among(store.names()) if store.folder.is_dir() else []
    return bool(on_disk) and is_other_history(store.read_state(), on_disk, backed_up)


def _merge_into(folder: Path, entries: dict[str, Order]) -> None:
    make_folder(folder, 0o700)
    held = StandingOrders(folder)
    held.merge(entries)
    held.write(*held.unwritten())


def _pack_map(archive: zipfile.ZipFile, name: str, entries: dict[str, Order]) -> None:
    """Halves the map until each part is within the limit of one file."""
    parts, number = [list(entries.items())], 0
    while parts:
        data = msgspec.json.encode(dict(part := parts.pop()))
        if len(data) > _LIMITS_BYTES[name] and len(part) > 1:
            parts += part[len(part) // 2 :], part[: len(part) // 2]
        else:
            archive.writestr(f"{_MORE}{name}-{number}" if number else name, data)
            number += 1


def _unpack_map(archive: zipfile.ZipFile, name: str) -> dict[str, Order]:
    entries = _decode_orders(_read(archive, name))
    for more in archive.namelist():
        if more.startswith(f"{_MORE}{name}"):
            entries |= _decode_orders(_read(archive, more))
    return entries


def _count(orders: dict[str, Order]) -> int:
    return sum(
        not key.startswith((*_BOOKKEEPING, *INCARNATION_KEYS, standing.CASES_SHOWN, f"{PRUNINGS}/"))
        for key in orders
    )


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


def _check_contents(archive: zipfile.ZipFile) -> None:
    for name in (each for each in archive.namelist() if not backed_summaries.is_segment(each)):
        with archive.open(name) as member:
            while member.read(_PIECE_BYTES):  # which checks its header and its CRC
                pass


def _read(archive: zipfile.ZipFile, name: str) -> bytes:
    """Unpack no more than the listing said, even if it lied."""
    with archive.open(name) as member:
        return member.read(archive.getinfo(name).file_size + 1)


def _seal(archive: zipfile.ZipFile) -> bytes:
    """ZIP checks each file but not the list of them, where damage could hide one."""
    return hashlib.sha256("\n".join(archive.namelist()).encode()).hexdigest().encode()


def _records(store: Store, entry: Entry) -> list[EpochRecord]:
    data = store.read(record_name(entry))
    return [] if data is None else list(decode_records(data).values())


def _gaps_in_epochs(
    store: Store, state: State, names: set[str], copied: set[str], prunings: Mapping[str, int]
) -> list[str]:
    """Each unpruned epoch that the state, a file's name or a later epoch tells of must be whole."""
    entries = {*records_among(names), *named_in(state)}
    found = {e: _records(store, e) for e in entries if record_name(e) in copied}
    wanted, whole = {entry.number for entry in entries}, {0}
    services = {each.service for records in found.values() for each in records}
    firsts = {name: prunings.get(name, prunings.get(LOST_SERVICES, 0)) for name in services}
    first_kept = min(firsts.values(), default=0)
    for entry, records in found.items():
        wanted.update(each.parent for each in records)
        kept = (each for each in records if entry.number >= firsts[each.service])
        if records and all(calibration_name(each.calibration_digest) in copied for each in kept):
            whole.add(entry.number)
    lacking = ", ".join(str(number) for number in sorted(wanted - whole) if number >= first_kept)
    return [f"the backup lacks these epochs, as missing or damaged: {lacking}"] if lacking else []
