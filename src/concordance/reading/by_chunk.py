"""A bounded cache, which is as quick as a dictionary when it has the answer."""

from collections.abc import Callable
from typing import Generic, TypeVar

CACHED, LONGEST_CACHED = 30_000, 40

_Value = TypeVar("_Value")


class ByChunk(dict[str, _Value], Generic[_Value]):
    """Caches a function of the short texts that were met lately."""

    def __init__(self, function: Callable[[str], _Value], longest: int = LONGEST_CACHED) -> None:
        self._function, self._longest = function, longest

    def __missing__(self, chunk: str) -> _Value:
        value = self._function(chunk)
        if len(chunk) <= self._longest:
            if len(self) >= CACHED:
                self.clear()
            self[chunk] = value
        return value
