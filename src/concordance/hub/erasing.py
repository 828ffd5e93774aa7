"""SQLite files whose erased text is overwritten, and never just handed back to the file system.

SQLite copies each page that it changes to a journal, and then unlinks that. `VACUUM` cuts the end
off the file. Either frees blocks that hold text which may be erased later, and by then nothing can
reach them. So here the file never shrinks, and the journal only once it has been zeroed in place.
"""

import os
import sqlite3
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

_LOCK_WAIT_S = 60.0  # a backup reads the file, and a scrubbing writes all of it
_ZEROS = bytes(1 << 20)


@contextmanager
def opened(path: Path) -> Iterator[sqlite3.Connection]:
    """A connection that zeroes what it replaces, and keeps its journal."""
    with ExitStack() as stack:
        # SQLite undoes a crashed write, and unlinks its journal, before it takes any setting.
        with suppress(OSError):
            stack.callback(_zero_if_unlinked, stack.enter_context(_journal_of(path).open("r+b")))
        database = stack.enter_context(closing(sqlite3.connect(path, _LOCK_WAIT_S)))
        database.execute("PRAGMA journal_mode = PERSIST")
        database.execute("PRAGMA synchronous = EXTRA")
        database.execute("PRAGMA secure_delete = ON")
        database.execute("PRAGMA temp_store = MEMORY")  # or text could pass through /tmp
        yield database


def rewrite(database: sqlite3.Connection, table: str) -> None:
    """Within a transaction, leaves the table's pages no trace of the rows that it has lost.

    `secure_delete` misses the copies of a row that SQLite leaves behind when it moves one. So every
    page of the table is zeroed, and filled again.
    """
    database.execute(f"CREATE TEMP TABLE kept AS SELECT * FROM {table}")
    database.execute(f"DELETE FROM {table}")
    database.execute(f"INSERT INTO {table} SELECT * FROM kept")
    database.execute("DROP TABLE kept")


def scrub(database: sqlite3.Connection, path: Path, table: str) -> None:
    """Rewrites the table, and leaves no trace in the journal either.

    Only the file's one writer may call it. It raises `sqlite3.Error` or `OSError`.
    """
    with database:
        database.execute("BEGIN IMMEDIATE")
        rewrite(database, table)
    with _journal_of(path).open("r+b") as journal:
        _zero(journal)
        journal.truncate(0)  # or every scrubbing would zero as much as the largest write had taken


def _journal_of(path: Path) -> Path:
    return path.with_name(f"{path.name}-journal")


def _zero_if_unlinked(journal: BinaryIO) -> None:
    if not os.fstat(journal.fileno()).st_nlink:
        _zero(journal)


def _zero(file: BinaryIO) -> None:
    size = os.fstat(file.fileno()).st_size
    for start in range(0, size, len(_ZEROS)):
        file.write(_ZEROS[: size - start])
    file.flush()
    os.fsync(file.fileno())
