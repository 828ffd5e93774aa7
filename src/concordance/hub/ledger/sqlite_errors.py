"""Tells a damaged SQLite file from a disk that fails, in words that quote none of the file.

The operator acts on the difference: a sound file that is moved away at every replica is lost.
"""

import sqlite3
from pathlib import Path

from concordance.epoch.store import DiskError

# The last is what a missing table gives. The hub's statements are fixed, so the file is at fault.
_DAMAGE = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_CONSTRAINT,
    sqlite3.SQLITE_TOOBIG,
    sqlite3.SQLITE_ERROR,
)


def failure(verb: str, path: Path, error: Exception) -> DiskError:
    """What to raise, `from None`, for an error of SQLite, of the disk or of a value that was read.

    SQLite's and the decoders' messages about damage may quote a row, so they are left out.
    """
    code = getattr(error, "sqlite_errorcode", None)
    if isinstance(error, OSError) or (code is not None and code & 0xFF not in _DAMAGE):
        return DiskError(f"cannot {verb} {path}: {error}; leave it in place, and check the disk")
    return damaged(path, getattr(error, "sqlite_errorname", "it holds a malformed value"))


def damaged(path: Path, cause: str) -> DiskError:
    """For a file whose content is surely wrong."""
    return DiskError(
        f"{path} is damaged ({cause}); stop the hub and move the file away, but keep it. Any "
        "replica with a sound copy will supply it again. If none has one, restore a backup"
    )
