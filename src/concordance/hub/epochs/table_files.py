"""Keeps built tables on disk, so that a restart builds nothing.

A file is named by its key, and holds a checksum and then a parcel. The checksum covers the key,
and is keyed with the hubs' secret, since a parcel runs code. A table is read whole and checked
before use, so later damage can't reach a set.

They are only a cache, but are synced, since building one takes far longer than a hub's start. That
is done a piece at a time, so that a slow disk never looks stalled, and no answer's sync waits long.
"""

import errno
import hmac
import logging
import os
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from concordance.durable import DRAFT_SUFFIX, make_folder, sync_path
from concordance.epoch.store import leave_room_for_epochs
from concordance.hub.epochs.building import Built
from concordance.hub.parcels import packed, room_for, unpacked

log = logging.getLogger(__name__)

_CHECKSUM_BYTES = 64  # SHA-256 in hexadecimal, which also keeps the parcel aligned
_PIECE_BYTES = 1 << 20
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

    def keeping_only(self, tables: Mapping[str, Built]) -> Iterator[bool]:
        """The steps that make the folder hold these. Raises OSError if epochs need the room."""
        make_folder(self._folder, 0o700)
        self._remove_all_but(tables)
        try:
            self._leave_room(0)
        except OSError:
            self._remove_all_but(())
            raise
        for key, built in tables.items():
            if not (self._folder / key).exists():
                yield from self._writing(key, packed(built))

    def _writing(self, key: str, parts: list[bytes | memoryview]) -> Iterator[bool]:
        """If the steps are abandoned, the next ones delete the draft."""
        self._leave_room(sum(map(len, parts)))
        draft, unsynced_bytes = self._folder / f"{key}{DRAFT_SUFFIX}", 0
        try:
            with draft.open("wb") as file:
                for part in self._checksum(key, parts), *parts:
                    for start in range(0, len(part), _PIECE_BYTES):
                        unsynced_bytes += file.write(memoryview(part)[start:][:_PIECE_BYTES])
                        if unsynced_bytes >= _PIECE_BYTES:
                            file.flush()
                            os.fsync(file.fileno())
                            unsynced_bytes = 0
                            yield True
            sync_path(draft)
            draft.replace(self._folder / key)
        except OSError:
            draft.unlink(missing_ok=True)
            raise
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
