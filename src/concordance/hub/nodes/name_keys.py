"""The keys of wire/sealed_names.py.

Each process draws a name for its tree. The root comes from that, the hub's name and the hubs'
secret, so a later process of this hub can give it to any node that asks, with nothing on disk.
"""

import hmac
import secrets
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from concordance.wire.sealed_names import TREE_BYTES, key_of_period, keys_before, root_key

_FILE_OF_0_6 = "name-keys"  # each of its processes' seeds
_SEED_BYTES = 32


class NameKeys:
    """One process's, and those of the processes before it."""

    def __init__(self, secret: bytes = b"", hub: str = "", data_dir: Path | None = None) -> None:
        self._key = hmac.digest(secret, b"callers' names at " + hub.encode(), "sha256")
        self.tree = secrets.token_bytes(TREE_BYTES)
        self.root = self._root_of(self.tree)
        self._stored = _roots_in(data_dir / _FILE_OF_0_6) if data_dir else []
        self._open: dict[bytes, int] = {}  # periods, by their keys
        self._begun = 0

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
        """What every new link is given."""
        return *self._stored, *keys_before(self.root, self._begun, self._open.values())

    def earlier(self, trees: Iterable[bytes]) -> tuple[bytes, ...]:
        """The roots of these trees, but for this process's own."""
        return tuple(self._root_of(each) for each in trees if each != self.tree)

    def _root_of(self, tree: bytes) -> bytes:
        return root_key(hmac.digest(self._key, tree, "sha256"), tree)


def _roots_in(path: Path) -> list[bytes]:
    seeds = b""
    with suppress(OSError):  # a hub must start on a bad disk too
        seeds = path.read_bytes()
    return [root_key(seeds[at : at + _SEED_BYTES]) for at in range(0, len(seeds), _SEED_BYTES)]
