"""A cache whose hits cost no more than a dictionary's."""

from collections.abc import Callable
from typing import TypeVar

from concordance.node.search import _scoring

Key = TypeVar("Key")
Value = TypeVar("Value")


class RecentlyUsed(dict[Key, Value]):
    """Makes each missing value, and keeps at least the last `room` used. Threads may share one.

    A hit changes nothing. When it is full, everything moves to a second dictionary, from which a
    value returns if it is used before the next such move.
    """

    def __init__(self, make: Callable[[Key], Value], room: int) -> None:
        self._make = make
        self._room = room
        self._older: dict[Key, Value] = {}

    def of(self, keys: list[Key]) -> list[Value]:
        """Each key's value."""
        return _scoring.look_up(self, keys) or [self[key] for key in keys]

    def held(self, keys: list[Key]) -> list[Value] | None:
        """Each key's value, or None if any would have to be made."""
        if values := _scoring.look_up(self, keys):
            return values
        return self.of(keys) if all(key in self or key in self._older for key in keys) else None

    def __missing__(self, key: Key) -> Value:
        value = self._older.get(key)
        if value is None:
            value = self._make(key)
        if len(self) >= self._room:
            self._older = self.copy()
            self.clear()
        self[key] = value
        return value
