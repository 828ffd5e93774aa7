"""Compares a question with conditions' descriptions, by their vectors.

There is one vector for each condition, however many notes the hospital has. So the search is exact.

Vectors outlive the node, and a server can be given another model at any time. So a fixed sample is
embedded with all descriptions and after each question, and must come out as it first did.
"""

import threading
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import faiss
import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

from concordance.node.models import settings
from concordance.node.models.descriptions import Description
from concordance.node.models.lengths import cut, pieces_of
from concordance.node.models.server import BadReply, Server
from concordance.node.models.vector_files import VectorFiles, Vectors, key_of
from concordance.node.patience import patiently
from concordance.node.plugins import split_denied
from concordance.wire.catalogue import MAX_CONDITIONS

_SAMPLE = "A 54-year-old with three days of fever, a cough and pain in the chest"
_TEXTS_AT_ONCE = 31  # and the sample
_STILL_THE_MODEL = 0.95  # the sample's least cosine. Heavy noise must not stop a node.
_MOST_PIECES = 8  # of a long question
_PATIENCE_S = 600.0  # for each call, while a catalogue is prepared


class _Embedding(Struct):
    index: int
    embedding: list[float]


class _Embeddings(Struct):
    data: list[_Embedding]


class Embedder:
    """One model, for one snapshot. Threads may share it."""

    def __init__(self, served: settings.Embeddings, snapshot: Path) -> None:
        self.served, self._server = served, Server(served, "/embeddings")
        self._width = 0
        [self._sample] = self._embed([_SAMPLE])
        self._width, self._files = len(self._sample), VectorFiles(snapshot, self._sample)
        self.model = self._files.model
        self._listed: dict[Description, Vectors] = {}  # replaced whole, so reading needs no lock
        self._listing = threading.Lock()

    def of_question(self, question: str) -> Vectors:
        """Less what it denies, since such a model finds "no fever" much like "fever"."""
        prefix, most = self.served.query_prefix, self.served.most_characters
        said, _ = split_denied(cut(question, _MOST_PIECES * most))
        pieces = [*pieces_of(said, max(most - len(prefix.encode()), most // 2))] or ["."]
        lengths = np.array(list(map(len, pieces)), np.float32)
        vectors = self._embed([prefix + each for each in pieces])
        self._embed_checked([])  # alone, since a batch can change the question's vector
        return self._unit(lengths @ vectors)

    def of_list(self, descriptions: Sequence[Description]) -> Vectors:
        """Callers can make up candidates without end, so these are kept only in memory."""
        known = self._listed
        if not all(each in known for each in descriptions):
            with self._listing:  # questions with the same new list would each embed it
                known = self._listed if len(self._listed) < MAX_CONDITIONS else {}
                new = [each for each in dict.fromkeys(descriptions) if each not in known]
                for start in range(0, len(new), _TEXTS_AT_ONCE):
                    some = new[start : start + _TEXTS_AT_ONCE]
                    vectors = self._embed_checked(list(map(self._text, some)))
                    self._listed = known = known | dict(zip(some, vectors, strict=True))
        return np.array([known[each] for each in descriptions])

    def index(self, descriptions: Sequence[Description]) -> faiss.IndexIDMap2:
        """A row for each condition of a catalogue. It embeds only what no snapshot has stored."""
        texts = list(map(self._text, descriptions))
        keys = list(map(key_of, texts))
        vectors = self._files.find(keys)
        new = [each for each in dict.fromkeys(texts) if key_of(each) not in vectors]
        for start in range(0, len(new), _TEXTS_AT_ONCE):
            some = new[start : start + _TEXTS_AT_ONCE]
            vectors.update(zip(map(key_of, some), self._embed_patiently(some), strict=True))
        index = faiss.IndexIDMap2(faiss.IndexFlatIP(self._width))
        index.add_with_ids(np.array([vectors[each] for each in keys]), np.array(keys))
        self._files.keep(index)
        return index

    def _text(self, description: Description) -> str:
        return cut(f"{self.served.document_prefix}{description}", self.served.most_characters)

    def _embed_patiently(self, texts: list[str]) -> Vectors:
        until_s = time.monotonic() + _PATIENCE_S
        return patiently(partial(self._embed_checked, texts), lambda: until_s - time.monotonic())

    def _embed_checked(self, texts: list[str]) -> Vectors:
        vectors = self._embed([*texts, _SAMPLE])
        if vectors[-1] @ self._sample < _STILL_THE_MODEL:
            raise BadReply(
                f"{self._server.url} now gives another model's vectors; "
                "put the old model back, or restart the node and calibrate"
            )
        return vectors[:-1]

    def _embed(self, texts: list[str]) -> Vectors:
        reply = self._server.post(_Embeddings, input=texts, encoding_format="float")
        rows = self._server.in_order([(e.index, e.embedding) for e in reply.data], len(texts))
        if any(len(each) != (self._width or len(each)) for each in rows):
            raise BadReply(f"{self._server.url} gave a vector of another length")
        return self._unit(rows)

    def _unit(self, numbers: ArrayLike) -> Vectors:
        with np.errstate(over="ignore"):
            vectors = np.asarray(numbers, np.float32)
            norms = np.linalg.norm(vectors, axis=-1, keepdims=True)
        if not 0 < norms.min() <= norms.max() < np.inf:
            raise BadReply(f"{self._server.url} gave a vector that is zero or out of range")
        unit: Vectors = vectors / norms
        return unit


def likenesses(index: faiss.IndexIDMap2, asked: Vectors) -> Vectors:
    """The cosine with each of the index's rows."""
    _, cosines, rows = index.index.range_search(asked[None], -2)
    ordered = np.full(index.ntotal, np.nan, np.float32)
    ordered[rows] = cosines
    return ordered
