"""Keeps descriptions' vectors in their snapshot, so that they are deleted with it.

A new snapshot takes what it can from the others, and a restart embeds nothing.
"""

import hashlib
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import cast

import faiss
import numpy as np
from numpy.typing import NDArray

from concordance.node.models import kept

Vectors = NDArray[np.float32]

_SAME_MODEL = 0.995  # the least cosine of one text's two vectors, which noise can part
_KEPT_CATALOGUES = 4


def key_of(text: str) -> int:
    """Names a text in an index."""
    return int.from_bytes(hashlib.sha256(text.encode()).digest()[:8]) >> 1


class VectorFiles:
    """Those of one model. It is known by its vector for a fixed text, since names get reused."""

    def __init__(self, snapshot: Path, sample: Vectors) -> None:
        self._snapshot = snapshot
        seen = (np.frombuffer(each, np.float32) for each in self._read("embedder-*.sample"))
        same = (e for e in seen if e.shape == sample.shape and e @ sample > _SAME_MODEL)
        first = next(same, sample).tobytes()
        self.model = hashlib.sha256(first).hexdigest()[:16]
        kept.write(snapshot / f"embedder-{self.model}.sample", first)

    def find(self, keys: Sequence[int]) -> dict[int, Vectors]:
        """The vectors that any snapshot has for these keys. This snapshot's own come first."""
        wanted, found = set(keys), dict[int, Vectors]()
        for content in self._read(f"embedder-{self.model}-*.faiss"):
            index = cast(faiss.IndexIDMap2, faiss.deserialize_index(np.frombuffer(content, "u1")))
            for key in wanted.intersection(faiss.vector_to_array(index.id_map).tolist()):
                found[key] = index.reconstruct(key)
            if not (wanted := wanted - found.keys()):
                break
        return found

    def keep(self, index: faiss.IndexIDMap2) -> None:
        """Saves one catalogue's index, and deletes those that have been unused the longest."""
        name = hashlib.sha256(faiss.vector_to_array(index.id_map).tobytes()).hexdigest()[:16]
        path = self._snapshot / f"embedder-{self.model}-{name}.faiss"
        kept.write(path, faiss.serialize_index(index).tobytes())
        with suppress(OSError):
            every = self._snapshot.glob(f"embedder-{self.model}-*.faiss")
            for path in sorted(every, key=lambda each: each.stat().st_mtime)[:-_KEPT_CATALOGUES]:
                path.unlink()

    def _read(self, pattern: str) -> Iterator[memoryview]:
        paths = sorted(self._snapshot.parent.glob(f"*/{pattern}"), reverse=True)
        for path in sorted(paths, key=lambda each: each.parent != self._snapshot):
            if content := kept.read(path):
                yield content
