"""A replica's disk: its protocol state, and every record and calibration as a file of its own.

Blobs are named by their SHA-256, so damage is found on reading, costs one file, and is repaired by
copying that file from any other replica.
"""

import errno
import fcntl
import hashlib
import logging
import os
import re
import shutil
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

import msgspec

from concordance.durable import DRAFT_SUFFIX, make_folder, replacing, sync_path
from concordance.epoch.state import Entry, Promise, State
from concordance.errors import ConcordanceError

FORMAT_VERSION = 1
BLOB_NAME = re.compile(r"(record-\d{10,19}|calibration)-[0-9a-f]{64}")
STATE_FILE = "state"
_FULL_BELOW_BYTES = 1 << 20
_ROOM_BYTES = 1 << 30  # or half of a smaller disk
_CHECKSUM_BYTES = 32

log = logging.getLogger(__name__)


class DiskError(ConcordanceError):
    """The disk did not take a write, or could not be opened."""


class Damaged(ConcordanceError):
    """Bytes that don't match their checksum."""


class _StateFile(msgspec.Struct):
    format_version: int
    consortium: str
    state: msgspec.Raw


def record_name(entry: Entry) -> str:
    """The name of a record's file. Such names sort by epoch."""
    return f"record-{entry.number:010d}-{entry.digest.hex()}"


def calibration_name(digest: bytes) -> str:
    """The name of the file that holds the calibration with this digest."""
    return f"calibration-{digest.hex()}"


def records_among(names: Iterable[str]) -> list[Entry]:
    """The epochs that these blob names hold records of, oldest first."""
    parts = (name.split("-") for name in names if name.startswith("record-"))
    return sorted(Entry(int(number), bytes.fromhex(digest)) for _, number, digest in parts)


def encode_state(state: State, consortium_id: str) -> bytes:
    """The state file's bytes: a checksum, then the format, the consortium and the state."""
    raw = msgspec.Raw(msgspec.msgpack.encode(state))
    body = msgspec.msgpack.encode(_StateFile(FORMAT_VERSION, consortium_id, raw))
    return hashlib.sha256(body).digest() + body


def decode_state(data: bytes, consortium_id: str, source: Path) -> State:
    """Reads a state file. Refuses damage, an unknown format and another consortium's file."""
    body = data[_CHECKSUM_BYTES:]
    if hashlib.sha256(body).digest() != data[:_CHECKSUM_BYTES]:
        raise Damaged(f"{source} is damaged: its state does not match its checksum")
    saved = msgspec.msgpack.decode(body, type=_StateFile)
    if saved.format_version != FORMAT_VERSION:
        raise DiskError(f"{source} has format {saved.format_version}, not {FORMAT_VERSION}")
    if saved.consortium != consortium_id:
        raise DiskError(f"{source} belongs to another consortium, {saved.consortium}")
    return msgspec.msgpack.decode(saved.state, type=State)


@contextmanager
def writing(path: Path) -> Iterator[IO[bytes]]:
    """`replacing`, with a failure that a user can read."""
    try:
        with replacing(path) as file:
            yield file
    except OSError as error:
        raise DiskError(f"cannot write to {path.parent}: {error.strerror}") from error


def leave_room_for_epochs(folder: Path, data_dir: Path, share: float, size_bytes: int) -> None:
    """Raises OSError if a write to `folder` would leave epochs under this share of their room."""
    if folder.stat().st_dev == data_dir.stat().st_dev:
        disk = shutil.disk_usage(folder)
        room_bytes = min(_ROOM_BYTES, disk.total // 2) * share
        if disk.free - size_bytes < room_bytes:
            reason = f"the disk's last {room_bytes / 2**20:,.0f} MiB are kept for epochs"
            raise OSError(errno.ENOSPC, reason)


class Store:
    """Every method blocks. Any thread may call them, but only one at a time may write the state."""

    def __init__(self, data_dir: Path, consortium_id: str) -> None:
        self.folder = data_dir / "epochs"
        self.consortium_id = consortium_id

    def lock(self) -> int:
        """Become the folder's only writer, until the descriptor returned is closed."""
        try:
            make_folder(self.folder.parent, 0o700)
            make_folder(self.folder)
            descriptor = os.open(self.folder, os.O_RDONLY)
        except OSError as error:
            raise DiskError(f"cannot open {self.folder}: {error.strerror}") from error
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            for path in self.folder.glob(f"*{DRAFT_SUFFIX}"):
                path.unlink()
            # The last run may have died between a rename and this fsync.
            os.fsync(descriptor)
        except OSError as error:
            os.close(descriptor)
            cause = (
                "a hub is running on it" if isinstance(error, BlockingIOError) else error.strerror
            )
            raise DiskError(f"cannot use {self.folder}: {cause}") from error
        return descriptor

    def is_locked(self) -> bool:
        """Whether a hub is running on the folder."""
        if not self.folder.is_dir():
            return False
        descriptor = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        finally:
            os.close(descriptor)
        return False

    def read_state(self) -> State:
        """The state on disk. A damaged one counts as a lost disk, which recovery makes good."""
        path = self.folder / STATE_FILE
        try:
            return decode_state(path.read_bytes(), self.consortium_id, path)
        except (OSError, Damaged) as error:
            if not isinstance(error, FileNotFoundError):
                log.warning("starting without this replica's state: %s", error)
        highest = max(records_among(self.names()), default=Entry())
        return State(Promise(highest.number))

    def write_state(self, state: State) -> None:
        """Replaces the state file, and returns once it is synced."""
        with writing(self.folder / STATE_FILE) as file:
            file.write(encode_state(state, self.consortium_id))

    def names(self) -> set[str]:
        """The records and calibrations that have a file, sound or not."""
        return {path.name for path in self.folder.iterdir() if BLOB_NAME.fullmatch(path.name)}

    def write(self, name: str, pieces: Iterable[bytes]) -> None:
        """Writes and syncs a blob. Raises `Damaged` if the bytes don't match the name's digest."""
        checksum = hashlib.sha256()
        with writing(self.folder / name) as file:
            for piece in pieces:
                checksum.update(piece)
                file.write(piece)
            if not name.endswith(checksum.hexdigest()):
                raise Damaged(f"the contents of {name} do not match its digest")

    def move_in(self, other: "Store", names: Iterable[str]) -> None:
        """Takes these blobs out of another store on the same disk."""
        try:
            for name in names:
                with suppress(FileNotFoundError):  # an earlier attempt moved it
                    (other.folder / name).replace(self.folder / name)
            sync_path(self.folder)
        except OSError as error:
            raise DiskError(f"cannot write to {self.folder}: {error.strerror}") from error

    def lack_of_room(self) -> DiskError | None:
        """Says that the disk is full, before any write has to fail."""
        try:
            is_full = shutil.disk_usage(self.folder).free < _FULL_BELOW_BYTES
        except OSError as error:
            return DiskError(f"cannot write to {self.folder}: {error.strerror}")
        return DiskError(f"cannot write to {self.folder}: the disk is full") if is_full else None

    def try_writing(self, size_bytes: int) -> None:
        """Raises `DiskError` unless the disk takes this much. It leaves nothing behind."""
        path = self.folder / f"trial{DRAFT_SUFFIX}"
        with writing(path) as file:
            file.write(bytes(size_bytes))
        with suppress(OSError):  # the next start sweeps it up
            path.unlink()

    def retire(self, name: str) -> Path:
        """Take a blob out of the store at once. Deleting the path returned may take longer."""
        retired = self.folder / f"{name}{DRAFT_SUFFIX}"
        try:
            with suppress(FileNotFoundError):
                (self.folder / name).replace(retired)
        except OSError as error:
            raise DiskError(f"cannot delete {self.folder / name}: {error.strerror}") from error
        return retired

    def read(self, name: str) -> bytes | None:
        """A blob, or None if it is absent, unreadable or damaged."""
        try:
            data = (self.folder / name).read_bytes()
        except OSError:
            return None
        return data if name.endswith(hashlib.sha256(data).hexdigest()) else None

    def is_sound(self, name: str) -> bool:
        """Whether the blob's file can be read, and matches the digest in its name."""
        try:
            with (self.folder / name).open("rb") as file:
                return name.endswith(hashlib.file_digest(file, "sha256").hexdigest())
        except OSError:
            return False

    def read_part(self, name: str, offset: int, length: int) -> tuple[bytes, int] | None:
        """Unchecked bytes of a blob, and its whole size."""
        try:
            with (self.folder / name).open("rb") as file:
                return os.pread(file.fileno(), length, offset), os.fstat(file.fileno()).st_size
        except OSError:
            return None
