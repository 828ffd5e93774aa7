"""The keys of wire/sealed_names.py. Their file holds them end to end, the newest first."""

import secrets
from contextlib import suppress
from pathlib import Path

from concordance.durable import write_durably

_FILE_NAME = "name-keys"
_KEY_BYTES = 32
_MOST_KEPT = 8  # since a hub may die again before a node has linked


def new_key() -> bytes:
    """For one process."""
    return secrets.token_bytes(_KEY_BYTES)


def exchange(data_dir: Path, own: bytes) -> tuple[bytes, ...]:
    """Stores this process's key, and gives the earlier ones. Call it only with the folder locked.

    A hub must start on a full disk too, so a failure only leaves some callers unnamed.
    """
    earlier = b""
    with suppress(OSError):
        earlier = (data_dir / _FILE_NAME).read_bytes()[: _MOST_KEPT * _KEY_BYTES]
    with suppress(OSError):
        write_durably(data_dir / _FILE_NAME, own + earlier, private=True)
    return tuple(earlier[at : at + _KEY_BYTES] for at in range(0, len(earlier), _KEY_BYTES))
