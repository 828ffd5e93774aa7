"""Scores a whole catalogue at once, by an index from features to the profiles that hold them."""

import zlib
from collections.abc import Callable

import numpy as np

from concordance.node.search import _features
from concordance.node.search.profiles import Profile
from concordance.node.search.vectors import ENTRY, Vector
from concordance.node.search.weighing import Weighing, weights_of

_PLACE_BITS = 20


class CatalogueRanker:
    """Gives the weights that `score` would give to the same conditions."""

    def __init__(
        self, profiles: list[Profile], question_vector: Callable[[str], Vector], fingerprint: str
    ) -> None:
        self._question_vector = question_vector
        # Ties must fall differently at each hospital and for each question. Otherwise all would
        # spend their spare support on the same few conditions, and none on the rest.
        seed = zlib.crc32(fingerprint.encode())
        self._places = np.argsort(np.random.PCG64(seed).random_raw(len(profiles)), kind="stable")
        self._turns = np.tile(np.arange(len(profiles)), 2)
        profiles = [profiles[place] for place in self._places]
        self._weighing = Weighing(profiles)

        entries = np.frombuffer(b"".join([profile.vector for profile in profiles]), ENTRY)
        sizes = [len(profile.vector) // ENTRY.itemsize for profile in profiles]
        order = np.argsort(entries["feature"])
        self._owners = np.arange(len(profiles), dtype=np.uint32).repeat(sizes)[order]
        self._weights = entries["weight"].astype(np.float32)[order]
        features = np.append(entries["feature"][order], np.uint64(2**64 - 1))
        self._starts = np.flatnonzero(np.concatenate([[True], features[1:] != features[:-1]]))
        self._features = features[self._starts]

    def best(self, question: str, count: int) -> tuple[list[int], list[float]]:
        """The places of the best conditions in the catalogue, best first, and their weights."""
        size = len(self._places)
        if min(count, size) < 1:
            return [], []
        features, weights = self._question_vector(question)
        rows = self._features.searchsorted(features)
        held = self._features[rows] == features
        rows, similarities = rows[held], np.zeros(size)
        _features.add_rows(
            similarities, self._starts, self._owners, self._weights, rows, weights[held]
        )
        turn = zlib.crc32(rows) % size
        keys = self._weighing.shortfalls(similarities)
        keys <<= _PLACE_BITS
        keys |= self._turns[turn : turn + size]
        keys.partition(min(count, size) - 1)
        best = np.sort(keys[:count])
        places = self._places[(best & (1 << _PLACE_BITS) - 1) - turn]
        return places.tolist(), weights_of(best >> _PLACE_BITS)
