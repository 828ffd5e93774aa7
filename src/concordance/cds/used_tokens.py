"""The EHR's tokens that have been used, in a file that processes share and restarts keep.

A token is on disk before its call is served. The file knows what it can't vouch for: a token that
may have been issued before the file was made, or ends no later than one which it has forgotten.
"""

import hashlib
import json
import os
import sqlite3
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from threading import Lock

from concordance.errors import ConcordanceError
from concordance.hub.ledger.callers.sign_on import SKEW_S

_WAIT_S = 5.0  # for another process's turn
_TABLES = (
    "CREATE TABLE IF NOT EXISTS used (digest BLOB PRIMARY KEY, ends_s INTEGER) WITHOUT ROWID",
    "CREATE INDEX IF NOT EXISTS by_end ON used (ends_s)",
    "CREATE TABLE IF NOT EXISTS memory (began_s INTEGER, forgotten_s INTEGER)",
)


class CannotRemember(ConcordanceError):
    """The file can't be read or written, so no token can be accepted."""


def usual_path() -> Path:
    """The same for all of one user's processes, whatever their profiles and ports."""
    state = os.environ.get("XDG_STATE_HOME") or "~/.local/state"
    try:
        return Path(state).expanduser() / "concordance" / "used-tokens.sqlite"
    except RuntimeError:
        raise CannotRemember("this user has no home folder: give --used-tokens FILE") from None


class UsedTokens:
    """Opens the file for each use, so that all processes see one file even if it is replaced."""

    def __init__(self, path: Path) -> None:
        self._path, self._turn = path, Lock()
        with self._transaction():
            pass

    def objection_to(self, issuer: str, name: str, issued_s: int, ends_s: int) -> str | None:
        """Why the token may be a copy. If there is no reason, it now counts as used."""
        digest = hashlib.sha256(json.dumps([issuer, name]).encode()).digest()
        with self._transaction() as file:
            began_s, forgotten_s = file.execute("SELECT * FROM memory").fetchone()
            if issued_s <= began_s + SKEW_S:  # the EHR's clock may be so far ahead
                return (
                    f"the service's record of used tokens is new, so it takes none for {SKEW_S} s"
                )
            if ends_s <= forgotten_s:
                return "this token is older than the service's record of used tokens"
            adding = "INSERT OR IGNORE INTO used VALUES (?, ?)"
            if not file.execute(adding, (digest, ends_s)).rowcount:
                return "this token has been used before"
            ended = "SELECT max(ends_s) FROM used WHERE ends_s < ?"
            if last_s := file.execute(ended, (time.time(),)).fetchone()[0]:
                file.execute("DELETE FROM used WHERE ends_s <= ?", (last_s,))
                file.execute("UPDATE memory SET forgotten_s = ?", (last_s,))
        return None

    @contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
            with self._turn, closing(sqlite3.connect(self._path, _WAIT_S)) as file, file:
                file.execute("PRAGMA synchronous = EXTRA")
                file.execute("BEGIN IMMEDIATE")
                for table in _TABLES:
                    file.execute(table)
                if not file.execute("SELECT * FROM memory").fetchone():
                    file.execute("INSERT INTO memory VALUES (?, 0)", (int(time.time()),))
                yield file
        except (OSError, sqlite3.Error) as error:
            raise CannotRemember(
                f"can't keep the used tokens in {self._path} (see --used-tokens): {error}"
            ) from None
