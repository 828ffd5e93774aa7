"""Weighs candidates by how well the question matches the passages that are about them."""

import hashlib
import mmap
from collections.abc import Sequence
from pathlib import Path
from statistics import median_low
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.node.reference import _search, layout
from concordance.node.reference.passages import Passage
from concordance.node.search.layout import Column, term_of
from concordance.node.search.manifest import digest_of
from concordance.node.search.seal import Seal
from concordance.reading.questions import FIRST_READER, packed, read_question, unpacked
from concordance.reading.rules import Reader, rules_of

# Part of the fingerprint. Change it with any change that could alter a score.
_METHOD = "passages-1"
_HALF_AT = 0.6  # a candidate with this share of the best one's lead gets half of the most weight
_LEAST_LEAD = 0.25  # of its evidence, so that one below the median keeps a little


class Found(NamedTuple):
    """For each candidate: its weight, and the number of its best passage, or -1."""

    weights: list[float]
    passages: list[int]


class ReferenceScorer:
    """It keeps nothing from one question to the next. Threads may share one."""

    inline = True

    def __init__(self, snapshot: Path, contents: layout.Contents) -> None:
        files = [snapshot / each.name for each in layout.COLUMNS]
        self._seal = Seal(
            snapshot, [each.name for each in files], lambda: digest_of(files, 0) == contents.digest
        )
        self._index = [_mapped(snapshot, each, is_hot=True) for each in layout.SEARCHED]
        self._texts, self._spans = (_mapped(snapshot, e) for e in (layout.TEXTS, layout.SPANS))
        # The search's working space: four bytes for each word and one more, and a bit a passage.
        self._table = bytearray(self._index[0].nbytes + 4 + contents.passages // 8 + 1)
        self._read = Reader(term_of, edition=contents.reading).read_questions
        identity = f"{_METHOD} {rules_of(contents.reading)} {contents.digest}"
        self.fingerprint = hashlib.sha256(identity.encode()).hexdigest()[:32]

    def score(self, question: str | bytes, candidates: Sequence[str]) -> list[float]:
        """The question is the findings that a hub has packed, or a text to read as a hub would."""
        return self.search(question, candidates).weights

    def search(self, question: str | bytes, candidates: Sequence[str]) -> Found:
        """As `score`, with the passages."""
        if isinstance(question, str):
            question = packed(read_question(question, FIRST_READER).findings)
        named = self._read(candidates)
        self._seal.check()
        evidence, passages = _search.search(self._index, self._table, unpacked(question), named)
        self._seal.check()
        return Found(_weights(evidence), passages)

    def passage(self, number: int) -> Passage:
        """One that `search` has named."""
        self._seal.check()
        start, end = self._spans[2 * number : 2 * number + 2].tolist()
        heading, _, body = self._texts[start:end].tobytes().decode().partition("\n")
        self._seal.check()
        return Passage(heading, body)


class NoReference:
    """The scorer of a node that has no reference documents. Its searches find nothing."""

    inline, fingerprint = True, ""

    def score(self, question: str | bytes, candidates: Sequence[str]) -> list[float]:
        """Zeros, which are an opinion."""
        return [0.0] * len(candidates)


def open_reference(snapshot: Path | None) -> ReferenceScorer | None:
    """None if there are no reference documents."""
    contents = layout.contents_of(snapshot) if snapshot else None
    return ReferenceScorer(snapshot, contents) if snapshot and contents else None


def _weights(evidence: list[float]) -> list[float]:
    """About the same for all whose lead over the median is near the best's, and else far less.

    A rival that this hospital happens to hold must not take the right answer's vote, as it would
    in a softmax. Each product is rounded alike on every machine, which a power would not be.
    """
    if not any(evidence):
        return evidence
    found = np.array(evidence)
    odds = np.maximum(found - median_low(evidence), _LEAST_LEAD * found)
    odds /= _HALF_AT * odds.max()
    for _ in range(3):
        odds *= odds
    weights: list[float] = (odds / (1 + odds)).tolist()
    return weights


def _mapped(snapshot: Path, column: Column, *, is_hot: bool = False) -> NDArray[Any]:
    """A hot file's pages are all mapped now, where the system can, so that no question waits."""
    with (path := snapshot / column.name).open("rb") as file:
        if not path.stat().st_size:
            return np.empty(0, column.dtype)
        flags = mmap.MAP_SHARED | getattr(mmap, "MAP_POPULATE", 0) * is_hot
        return np.frombuffer(mmap.mmap(file.fileno(), 0, flags, mmap.PROT_READ), column.dtype)
