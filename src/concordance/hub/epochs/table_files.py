"""Keeps built tables on disk, so that a restart builds nothing.

A file is named by its key, and holds a checksum and then a parcel. The checksum covers the key,
and is keyed with the hubs' secret, since a parcel runs code. A table is read whole and checked
before use, so later damage can't reach a set.

They are only a cache. Small ones are synced, since planes are the slowest to build again after a
power loss. Syncing a large table could make a slow disk look stalled.
"""

import errno
import hmac
import logging
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from concordance.durable import DRAFT_SUFFIX, make_folder, sync_path
from concordance.epoch.store import leave_room_for_epochs
from concordance.hub.epochs.building import Built
from concordance.hub.parcels import packed, room_for, unpacked

log = logging.getLogger(__name__)

_CHECKSUM_BYTES = 64  # SHA-256 in hexadecimal, which also keeps the parcel aligned
_MOST_SYNCED_BYTES = 8 << 20
_SHARE_OF_ROOM = 1.5  # more than the audit record leaves, so that tables give way first


class TableFiles:
    """Every method blocks, though nearly always without the GIL."""

    def __init__(self, data_dir: Path, secret: bytes) -> None:
        self._folder = data_dir / "tables"
        self._secret = secret

    def read(self, key: str) -> Built | None:
        """The table with this key, or None if no sound one is kept."""
        path = self._folder / key
        try:
            with path.open("rb") as file:
                data = room_for(path.stat().st_size)
                data = data[: file.readinto(data)]
            checksum, parcel = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
            if not hmac.compare_digest(checksum, self._checksum(key, [parcel])):
                raise OSError(errno.EBADMSG, "it is damaged")
        except FileNotFoundError:
            return None
        except OSError as error:
            log.warning("building again in place of %s: %s", path, error.strerror)
            with suppress(OSError):
                path.unlink()
            return None
        built: Built = unpacked(parcel)
        return built

    def keep_only(self, tables: Mapping[str, Built]) -> None:
        """Makes the folder hold these. Raises OSError if it can't, or if epochs need the room."""
        make_folder(self._folder, 0o700)
        self._remove_all_but(tables)
        try:
            self._leave_room(0)
        except OSError:
            self._remove_all_but(())
            raise
        for key, built in tables.items():
            if not (self._folder / key).exists():
                self._write(key, packed(built))

    def _write(self, key: str, pieces: list[bytes | memoryview]) -> None:
        self._leave_room(size_bytes := sum(map(len, pieces)))
        draft = self._folder / f"{key}{DRAFT_SUFFIX}"
        try:
            with draft.open("wb") as file:
                file.writelines([self._checksum(key, pieces), *pieces])
            draft.replace(self._folder / key)
        finally:
            draft.unlink(missing_ok=True)
        if size_bytes <= _MOST_SYNCED_BYTES:
            sync_path(self._folder / key)
            sync_path(self._folder)

    def _remove_all_but(self, keys: Iterable[str]) -> None:
        for name in {path.name for path in self._folder.iterdir()}.difference(keys):
            (self._folder / name).unlink(missing_ok=True)

    def _leave_room(self, size_bytes: int) -> None:
        leave_room_for_epochs(self._folder, self._folder.parent, _SHARE_OF_ROOM, size_bytes)

    def _checksum(self, key: str, pieces: Iterable[bytes | memoryview]) -> bytes:
        checksum = hmac.new(self._secret, f"table {key}".encode(), "sha256")
        for piece in pieces:
            checksum.update(piece)
        return checksum.hexdigest().encode()
