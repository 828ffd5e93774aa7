"""Keeps each of a map's SQLite tables small, since an erasure must rewrite every one that held it.

All writes go to the table `orders`. Once that is full, its rows move to a new table, a *shelf*, and
`shelved` says which has each key. A row comes back before it is changed, and its shelf is then
rewritten. So a shelf has no trace of any row but its own, and an erasure rewrites only two tables.

Call each function within a transaction.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import Any

from concordance.hub import erasing

FORMAT_VERSION = 3  # of a file that has any
_ROWS = 4_096
_COLUMNS = "(key TEXT PRIMARY KEY, version INTEGER NOT NULL, value TEXT) WITHOUT ROWID"
_INDEX = "IF NOT EXISTS shelved (key TEXT PRIMARY KEY, shelf INTEGER NOT NULL) WITHOUT ROWID"
_SETTLED = "key NOT LIKE 'ledger/%'"  # since those change with every write
_KEYS_AT_ONCE = 300


def every_row(database: sqlite3.Connection) -> list[Any]:
    """Each one's key, version and value."""
    tables = "orders", *map(_name, _numbers(database))
    return [
        row for table in tables for row in database.execute(f"SELECT * FROM {table}").fetchall()
    ]


def bring_back(database: sqlite3.Connection, keys: Iterable[str]) -> None:
    """Puts in `orders` those of these rows that are on shelves."""
    if not _numbers(database):
        return
    left = set[str]()
    for among, some in _in_lots(keys):
        for table in map(_name, _holding(database, among, some)):
            database.execute(f"INSERT INTO orders SELECT * FROM {table} WHERE {among}", some)
            database.execute(f"DELETE FROM {table} WHERE {among}", some)
            left.add(table)
        database.execute(f"DELETE FROM shelved WHERE {among}", some)
    for table in sorted(left):
        erasing.rewrite(database, table)


def delete(database: sqlite3.Connection, keys: Iterable[str]) -> None:
    """Takes down the shelves that hold any of these, or nearly empty ones would pile up."""
    for among, some in _in_lots(keys):
        for table in map(_name, _holding(database, among, some) if _numbers(database) else ()):
            database.execute(f"INSERT INTO orders SELECT * FROM {table}")
            database.execute(f"DELETE FROM shelved WHERE key IN (SELECT key FROM {table})")
            database.execute(f"DROP TABLE {table}")
        database.execute(f"DELETE FROM orders WHERE {among}", some)


def shelve(database: sqlite3.Connection) -> None:
    """Fills new shelves from `orders`, for as long as that has a shelf's worth."""
    first = max(_numbers(database), default=-1) + 1
    (rows,) = database.execute(f"SELECT count(*) FROM orders WHERE {_SETTLED}").fetchone()
    if rows < _ROWS:
        return
    database.execute(f"CREATE TABLE {_INDEX}")
    database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
    for number in range(first, first + rows // _ROWS):
        database.execute(f"CREATE TABLE {(table := _name(number))} {_COLUMNS}")
        database.execute(f"INSERT INTO {table} SELECT * FROM orders WHERE {_SETTLED} LIMIT {_ROWS}")
        database.execute(f"INSERT INTO shelved SELECT key, {number} FROM {table}")
        database.execute(f"DELETE FROM orders WHERE key IN (SELECT key FROM {table})")


def _in_lots(keys: Iterable[str]) -> Iterator[tuple[str, list[str]]]:
    """Each is a condition, and its parameters."""
    keys = iter(keys)
    while some := list(islice(keys, _KEYS_AT_ONCE)):
        yield f"key IN ({', '.join('?' * len(some))})", some


def _holding(database: sqlite3.Connection, among: str, keys: list[str]) -> list[int]:
    found = database.execute(f"SELECT DISTINCT shelf FROM shelved WHERE {among}", keys)
    return [number for (number,) in found]


def _numbers(database: sqlite3.Connection) -> list[int]:
    found = database.execute("SELECT name FROM sqlite_master WHERE name GLOB 'shelf_*'")
    return [int(name.removeprefix("shelf_")) for (name,) in found]


def _name(number: int) -> str:
    return f"shelf_{number}"
