"""Checks a format 2 snapshot against its digest, which covers the notes' words and patients.

Everything else in the snapshot follows from those, so it is worked out again and compared.
"""

import hashlib
import sqlite3
from collections import defaultdict
from contextlib import closing
from pathlib import Path

import numpy as np

from concordance.node.search.format2 import _kernel, layout
from concordance.node.search.format2.words import stem

_BLOCK_PASSAGES = 10_000
_LENGTH_WEIGHT = 0.9  # BM25's b


def is_intact(snapshot: Path, digest: str) -> bool:
    """Whether every file agrees with the digest and with the others. It reads them all."""
    try:
        numbered, stems = _read_lexicon(snapshot / layout.LEXICON)
        passages = np.fromfile(snapshot / layout.PASSAGES, layout.PASSAGE)
        words = layout.mapped(snapshot / layout.WORDS)
        postings = layout.mapped(snapshot / layout.POSTINGS)
        return (
            [number for _, number in numbered] == list(range(len(numbered)))
            and _digest([word for word, _ in numbered], passages, words) == digest
            and _lengths_follow(passages)
            and _postings_follow(numbered, stems, postings, passages, words)
        )
    except (sqlite3.Error, ValueError, TypeError):
        return False


def _read_lexicon(path: Path) -> tuple[list[tuple[str, int]], dict[str, tuple[object, ...]]]:
    with closing(sqlite3.connect(f"{path.resolve().as_uri()}?immutable=1", uri=True)) as tables:
        # A scan can be right where a lookup by key goes astray.
        if tables.execute("PRAGMA integrity_check").fetchall() != [("ok",)]:
            raise ValueError("the lexicon is damaged")
        numbered = tables.execute("SELECT word, number FROM words ORDER BY number").fetchall()
        rows = tables.execute("SELECT stem, passages, first, stored, spellings FROM stems")
        return numbered, {row[0]: row[1:] for row in rows}


def _digest(vocabulary: list[str], passages: np.ndarray, words: memoryview) -> str:
    """The digest was taken in the corpus's own order, before the passages were shuffled."""
    shuffle = np.argsort(np.random.PCG64(0).random_raw(len(passages)), kind="stable")
    order = np.argsort(shuffle)
    ends = passages["end"].astype(np.int64)
    lengths, ends = np.diff(ends, prepend=0)[order], ends[order]
    if lengths.min(initial=1) < 1 or 4 * lengths.sum() != len(words):
        return ""
    digest = hashlib.sha256(" ".join(vocabulary).encode())
    digest.update(lengths.tobytes())
    digest.update(passages["patient"][order].tobytes())
    for first in range(0, len(order), _BLOCK_PASSAGES):
        block = slice(first, first + _BLOCK_PASSAGES)
        bounds = (4 * (ends[block] - lengths[block])).tolist(), (4 * ends[block]).tolist()
        digest.update(b"".join(map(words.__getitem__, map(slice, *bounds))))
    return digest.hexdigest()


def _lengths_follow(passages: np.ndarray) -> bool:
    lengths = np.diff(passages["end"].astype(np.int64), prepend=0)
    mean = lengths.sum() / max(1, len(lengths))
    relative = 1 - _LENGTH_WEIGHT + _LENGTH_WEIGHT * lengths / mean
    return np.array_equal(relative.astype(np.float32), passages["relative_length"])


def _postings_follow(
    numbered: list[tuple[str, int]],
    stems: dict[str, tuple[object, ...]],
    postings: memoryview,
    passages: np.ndarray,
    words: memoryview,
) -> bool:
    spellings: dict[str, list[int]] = defaultdict(list)
    for word, number in numbered:
        spellings[stem(word)].append(number)
    if spellings.keys() != stems.keys():
        return False
    stem_of = np.zeros(len(numbered), np.uint32)
    for place, (each, numbers) in enumerate(spellings.items()):
        stem_of[numbers] = place
        if stems[each][3] != np.array(numbers, layout.WORD).tobytes():
            return False
    rows = np.array([stems[each][:3] for each in spellings]).reshape(-1, 3)
    holding, firsts, stored = rows.astype(np.int64, casting="safe" if len(rows) else "unsafe").T
    return (
        np.array_equal(stored, np.minimum(holding, layout.POSTINGS_BUDGET))
        and np.array_equal(firsts, stored.cumsum() - stored)
        and _kernel.postings_follow(postings, passages.data, words, stem_of.data, rows.tobytes())
    )
