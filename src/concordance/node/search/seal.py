"""Keeps a scorer from reading files that no longer match its fingerprint."""

import os
import weakref
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TypeVar

from concordance.node.search.manifest import unusable

Key = TypeVar("Key")
Value = TypeVar("Value")


class Seal:
    """Checks a snapshot's files when it opens, and again whenever one has been written to.

    A file that is deleted or replaced does no harm, since the scorer goes on reading the old one.
    """

    def __init__(self, snapshot: Path, names: Iterable[str], is_intact: Callable[[], bool]) -> None:
        self._snapshot = snapshot
        self._is_intact = is_intact
        self._files: list[int] = []
        weakref.finalize(self, _close, self._files)
        try:
            self._files += (os.open(snapshot / name, os.O_RDONLY) for name in names)
        except OSError as error:
            raise unusable(snapshot, error) from None
        self._checked: list[tuple[int, int]] = []
        self._intact = False
        self.check()

    def check(self) -> None:
        """Call it before reading, as a mapped file that has shrunk kills the process, and after."""
        state = [(each.st_size, each.st_mtime_ns) for each in map(os.fstat, self._files)]
        if state != self._checked:
            try:
                self._intact = self._is_intact()
            except OSError as error:
                raise unusable(self._snapshot, error) from None
            self._checked = state
        if not self._intact:
            raise unusable(self._snapshot, "its files are damaged")

    def around(self, read: Callable[[Key], Value]) -> Callable[[Key], Value]:
        """The same function, with a check before and after each call."""

        def checked(key: Key) -> Value:
            self.check()
            value = read(key)
            self.check()
            return value

        return checked


def _close(files: list[int]) -> None:
    for file in files:
        os.close(file)
