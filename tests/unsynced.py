"""SQLite for simulations, in which a real sync would only slow the test."""

import sqlite3
from contextlib import suppress

_connect = sqlite3.connect


def open_database(*arguments, **named):
    database = _connect(*arguments, **named)
    with suppress(sqlite3.Error):  # the product is to find any damage
        database.execute("PRAGMA synchronous = OFF")
    database.set_authorizer(_all_but_syncing)
    return database


def _all_but_syncing(action, name, *_):
    is_syncing = action == sqlite3.SQLITE_PRAGMA and name == "synchronous"
    return sqlite3.SQLITE_IGNORE if is_syncing else sqlite3.SQLITE_OK
