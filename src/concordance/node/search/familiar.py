"""Caches the profiles of callers' candidates, laid out so that a list reads little memory."""

from collections.abc import Callable
from typing import TypeVar

from concordance.node.search import _scoring
from concordance.node.search.candidates import RUNS_HEADER, IndexedCandidate
from concordance.node.search.index import Index
from concordance.node.search.linking import NO_LINK, Linker
from concordance.node.search.profiles import Profiler
from concordance.node.search.recent import RecentlyUsed
from concordance.node.search.weighing import packed_profile
from concordance.wire.catalogue import MAX_CONDITIONS

Item = TypeVar("Item")

_PROFILES_BETWEEN_PAGINGS = 64


class FamiliarCandidates:
    """A profile depends on the longer names in its list, so it is cached with those.

    A candidate's *key* is its runs and then its text. Only making a profile needs more of it.
    Threads may share one.
    """

    def __init__(
        self,
        read: Callable[[str], IndexedCandidate],
        profiler: Profiler,
        index: Index,
        linker: Linker | None,
    ) -> None:
        self._pages = pages = _Pages(index)
        seal = index.seal
        candidates = RecentlyUsed(seal.around(read), MAX_CONDITIONS)

        def key_of(text: str) -> bytes:
            return candidates[text].runs + text.encode(errors="surrogatepass")

        def profile(keys: bytes | tuple[bytes, ...]) -> bytes:
            named = [candidates[_text_of(key)] for key in as_tuple(keys)]
            made = profiler.profile(*named)
            link = linker.link(_text_of(as_tuple(keys)[0]), made.is_known) if linker else NO_LINK
            pages.profiles += 1
            pages.give_back(after=_PROFILES_BETWEEN_PAGINGS)
            return packed_profile(made) + link

        self._keys = RecentlyUsed(key_of, MAX_CONDITIONS)
        self._profiles = RecentlyUsed(seal.around(profile), MAX_CONDITIONS)

    def profiles(self, texts: list[str]) -> list[bytes]:
        """Each one's packed profile, which is made now if need be."""
        keys = self._keys.of(texts)
        profiles = self._profiles.of(_scoring.with_longer(keys, keys))
        self._pages.give_back(after=1)
        return profiles

    def held(self, texts: list[str]) -> list[bytes] | None:
        """The same, or None if any would have to be made."""
        keys = self._keys.held(texts)
        return None if keys is None else self._profiles.held(_scoring.with_longer(keys, keys))


class _Pages:
    """Those of the index that making profiles has brought into memory."""

    def __init__(self, index: Index) -> None:
        self._index = index
        self.profiles = 0

    def give_back(self, after: int) -> None:
        if self.profiles >= after:
            self.profiles = 0
            self._index.page_out()


def as_tuple(listed: Item | tuple[Item, ...]) -> tuple[Item, ...]:
    """An item that `with_longer` gave, as the candidate and then any longer ones."""
    return listed if isinstance(listed, tuple) else (listed,)


def _text_of(key: bytes) -> str:
    _, hashes = RUNS_HEADER.unpack_from(key)
    return key[RUNS_HEADER.size + 8 * hashes :].decode(errors="surrogatepass")
