"""Writes the reference index. Only a batch of passages' words is in memory at once."""

from array import array
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryFile
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from concordance.errors import ConcordanceError
from concordance.files.references import Reference
from concordance.node.reference import layout
from concordance.node.reference.passages import Passage, passages_of
from concordance.node.search.arithmetic import Integers, log, ranges
from concordance.node.search.index import mapped
from concordance.node.search.layout import NEGATION, Column, term_of
from concordance.node.search.manifest import digest_of
from concordance.reading.rules import EDITION, Context, Reader
from concordance.reading.rules.marks import contexts

_K1, _B = 1.2, 0.75  # BM25's usual constants
_BATCH = 8192  # passages
_COUNTED = Column(
    "", np.dtype([("word", "<u4"), ("near", "<u4"), ("count", "<u2"), ("in_heading", "?")])
)

_Numbers = NDArray[np.uint32]


class ReferenceWriter:
    """Takes documents one at a time. With none, it leaves no file."""

    def __init__(self, snapshot: Path) -> None:
        self._snapshot = snapshot
        self.documents = 0
        self._reader = Reader(term_of)
        self._batch: list[Passage] = []
        self._words = np.empty(0, np.uint32)
        # For each passage: its distinct words, all its words, and its place in the index's order.
        self._widths, self._lengths, self._keys = array("q"), array("q"), array("q")
        self._text_ends = array("q", [0])

    def __enter__(self) -> Self:
        with ExitStack() as files:
            self._counted = files.enter_context(TemporaryFile(dir=self._snapshot))
            self._texts = files.enter_context(TemporaryFile(dir=self._snapshot))
            self._files = files.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._files.close()

    def add(self, document: Reference) -> None:
        """The same documents in the same order give the same index."""
        assert type(document) is Reference, "only the reader of reference documents makes these"
        self.documents += 1
        self._batch += passages_of(document)
        if len(self._batch) >= _BATCH:
            self._count()

    def finish(self) -> None:
        """Call it once the snapshot has its manifest."""
        if not self.documents:
            return
        self._count()
        self._counted.flush()
        self._texts.flush()
        # Passages under one heading lie together, and the shortest headings are found first.
        order = np.argsort(self._keys, kind="stable")
        ends = np.array(self._text_ends)
        self._write(layout.TEXTS, mapped(self._texts, layout.TEXTS))
        self._write(layout.SPANS, np.column_stack([ends[order], ends[order + 1]]))
        self._write(layout.WORDS, self._words)
        self._write(layout.ROW_STARTS, np.append(0, np.array(self._widths)[order].cumsum()))
        sizes = np.zeros(2 * len(self._words), np.int64)
        with (self._snapshot / layout.ROWS.name).open("wb") as file:
            for rows, *_ in self._rows(order):
                file.write(rows.tobytes())
                sizes += np.bincount(_lists_of(rows), minlength=len(sizes))
        self._write_lists(order, sizes)
        counts = np.append(sizes[::2] + sizes[1::2], 0)
        rarities = log(1 + (len(order) - counts + 0.5) / (counts + 0.5))
        self._write(layout.RARITIES, np.ceil(rarities * layout.RARITY_SCALE).clip(1, 0xFFFF))
        digest = digest_of([self._snapshot / each.name for each in layout.COLUMNS], 0)
        contents = layout.Contents(layout.FORMAT, self.documents, len(order), digest, EDITION)
        (self._snapshot / layout.FILE_NAME).write_bytes(msgspec.json.encode(contents))
        layout.list_files(self._snapshot)

    def _count(self) -> None:
        """Each passage's distinct words go to disk, with those of its heading first."""
        batch, self._batch = self._batch, []
        for heading, body in batch:
            text = f"{heading}\n{body}".encode(errors="replace")
            self._text_ends.append(self._text_ends[-1] + self._texts.write(text))
        terms, marks, ends = self._reader.read(part for each in batch for part in each)
        words = np.where(contexts(marks) == Context.NEGATED, terms ^ np.uint32(NEGATION), terms)
        parts = np.arange(len(ends)).repeat(sizes := np.diff(ends, prepend=0))
        found, firsts, places, counts = np.unique(parts >> 1 << 32 | words, True, True, True)
        counted = np.empty(len(found), _COUNTED.dtype)
        counted["word"], counted["count"] = words[firsts], counts.clip(max=0xFFFF)
        counted["in_heading"] = parts[firsts] % 2 == 0
        near = np.zeros(len(found), np.uint32)
        np.bitwise_or.at(near, places, _neighbours(words, parts) * (parts == parts[firsts][places]))
        counted["near"] = near
        counted = counted[np.argsort(parts[firsts], kind="stable")]
        self._counted.write(counted.tobytes())
        self._widths.extend(np.bincount(found >> 32, minlength=len(batch)).tolist())
        self._lengths.extend((sizes[::2] + sizes[1::2]).tolist())
        for (heading, _), size in zip(batch, sizes[::2].tolist(), strict=True):
            self._keys.append(size << 32 | term_of(heading))
        self._words = np.union1d(self._words, counted["word"])
        if len(self._words) >= layout.MOST_WORDS:
            raise ConcordanceError(
                f"the reference documents have over {layout.MOST_WORDS:,} different words"
            )

    def _rows(self, order: Integers) -> Iterator[tuple[_Numbers, Integers, _Numbers]]:
        """A batch of entries at a time, with each one's passage and neighbours."""
        counted = mapped(self._counted, _COUNTED)
        widths, lengths = np.array(self._widths), np.array(self._lengths)
        starts, usual = widths.cumsum() - widths, max(int(lengths.sum()), 1) / len(lengths)
        for first in range(0, len(order), _BATCH):
            some = order[first : first + _BATCH]
            own = counted[ranges(starts[some], widths[some])]
            damping = (_K1 * (1 - _B + _B * lengths[some] / usual)).repeat(widths[some])
            weights = np.ceil(layout.FULL_COUNT * (own["count"] / (own["count"] + damping)))
            rows = self._words.searchsorted(own["word"]) << 8 | weights.astype(np.int64)
            rows |= own["in_heading"] * layout.IN_HEADING
            passages = np.arange(first, first + len(some)).repeat(widths[some])
            yield rows.astype(layout.ROWS.dtype), passages, own["near"]

    def _write_lists(self, order: Integers, sizes: Integers) -> None:
        self._write(layout.LIST_STARTS, ends := np.append(0, sizes.cumsum()))
        lists = np.empty(ends[-1], layout.LISTS.dtype)
        for rows, passages, near in self._rows(order):
            by_list = np.argsort(keys := _lists_of(rows), kind="stable")
            numbers, counts = np.unique(keys, return_counts=True)
            lists[ranges(ends[numbers], counts)] = (near.astype(np.int64) << 32 | passages)[by_list]
            ends[numbers] += counts
        self._write(layout.LISTS, lists)

    def _write(self, column: Column, values: NDArray[Any]) -> None:
        values.astype(column.dtype, copy=False).tofile(self._snapshot / column.name)


def _lists_of(rows: _Numbers) -> Integers:
    return (rows // layout.IN_HEADING).astype(np.int64)


def _neighbours(words: _Numbers, parts: Integers) -> _Numbers:
    """For each word, the bits of those near it. Even parts are headings, which are all near."""
    bits = np.uint32(1) << (words & np.uint32(31))
    near, whole = bits.copy(), np.zeros(parts.max(initial=0) + 1, np.uint32)
    for apart in range(1, layout.NEAR + 1):
        is_same = parts[apart:] == parts[:-apart]
        near[apart:] |= bits[:-apart] * is_same
        near[:-apart] |= bits[apart:] * is_same
    np.bitwise_or.at(whole, parts, bits)
    return np.where(parts % 2, near, whole[parts])
