"""The keys of wire/sealed_names.py. Their file holds each process's seed, the newest first."""

import secrets
from contextlib import suppress
from pathlib import Path

from concordance.durable import write_durably
from concordance.wire.sealed_names import key_of_period, keys_before, root_key

_FILE_NAME = "name-keys"
_SEED_BYTES = 32
_MOST_KEPT = 100  # since a hub may restart often before a node links again


class NameKeys:
    """One process's, and those of the processes before it."""

    def __init__(self) -> None:
        self._seed = secrets.token_bytes(_SEED_BYTES)
        self.root = root_key(self._seed)
        self._earlier: list[bytes] = []
        self._open: dict[bytes, int] = {}  # periods, by their keys
        self._begun = 0

    def exchange(self, data_dir: Path) -> None:
        """Stores this process's seed, and reads the earlier ones. The folder must be locked.

        A hub must start on a full disk too, so a failure only leaves some callers unnamed.
        """
        seeds = b""
        with suppress(OSError):
            seeds = (data_dir / _FILE_NAME).read_bytes()[: _MOST_KEPT * _SEED_BYTES]
        with suppress(OSError):
            write_durably(data_dir / _FILE_NAME, self._seed + seeds, private=True)
        starts = range(0, len(seeds), _SEED_BYTES)
        self._earlier = [root_key(seeds[at : at + _SEED_BYTES]) for at in starts]

    def begin_period(self) -> bytes:
        """The key of a new period."""
        key = key_of_period(self.root, self._begun)
        self._open[key] = self._begun
        self._begun += 1
        return key

    def close_period(self, key: bytes) -> None:
        """No reply can change the answer to any of its questions now."""
        del self._open[key]

    def spent(self) -> tuple[bytes, ...]:
        """All that a node may have."""
        return *self._earlier, *keys_before(self.root, self._begun, self._open.values())
