"""Scores a whole catalogue at once, by an index from features to the profiles that hold them."""

import zlib
from collections.abc import Callable

import numpy as np

from concordance.node.search import _scoring
from concordance.node.search.profiles import ConditionProfile
from concordance.node.search.vectors import ENTRY
from concordance.node.search.weighing import SCALE, packed_prior

_POSTING = np.dtype([("owner", np.uint32), ("weight", np.float32)])  # as in _scoring.c


class CatalogueRanker:
    """Gives the weights that `score` would give to the same conditions."""

    def __init__(
        self,
        profiles: list[ConditionProfile],
        question_vector: Callable[[str], bytes],
        fingerprint: str,
    ) -> None:
        self._question_vector = question_vector
        # Ties must fall differently at each hospital and for each question. Otherwise all would
        # spend their spare support on the same few conditions, and none on the rest.
        seed = zlib.crc32(fingerprint.encode())
        places = np.argsort(np.random.PCG64(seed).random_raw(len(profiles)), kind="stable").tolist()
        profiles = [profiles[place] for place in places]
        self._size = len(profiles)
        self._priors = b"".join(map(packed_prior, profiles, places))

        entries = np.frombuffer(b"".join([profile.vector for profile in profiles]), ENTRY)
        sizes = [len(profile.vector) // ENTRY.itemsize for profile in profiles]
        postings = np.empty(len(entries), _POSTING)
        postings["owner"] = np.arange(len(profiles), dtype=np.uint32).repeat(sizes)
        postings["weight"] = entries["weight"]
        order = np.argsort(entries["feature"], kind="stable")
        features = np.append(entries["feature"][order], np.uint64(2**64 - 1))
        starts = np.flatnonzero(np.concatenate([[True], features[1:] != features[:-1]]))
        self._index = features[starts[:-1]].tobytes(), starts.tobytes(), postings[order].tobytes()

    def best(self, question: str, count: int) -> tuple[list[int], list[float]]:
        """The places of the best conditions in the catalogue, best first, and their weights."""
        size = self._size
        if (count := min(count, size)) < 1:
            return [], []
        asked = self._question_vector(question)
        similarities, rows = _scoring.match_catalogue(asked, *self._index, size)
        turn = zlib.crc32(rows) % size
        return _scoring.weigh_best(similarities, self._priors, turn, count, SCALE)
