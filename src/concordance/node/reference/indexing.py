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
_COUNTED = Column("", np.dtype([("word", "<u4"), ("count", "<u2"), ("in_heading", "?")]))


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
        starts = np.append(0, np.array(self._widths)[order].cumsum())
        ends = np.array(self._text_ends)
        self._write(layout.TEXTS, mapped(self._texts, layout.TEXTS))
        self._write(layout.SPANS, np.column_stack([ends[order], ends[order + 1]]))
        self._write(layout.WORDS, self._words)
        self._write(layout.ROW_STARTS, starts)
        sizes = np.zeros(2 * len(self._words), np.int64)
        with (self._snapshot / layout.ROWS.name).open("w+b") as file:
            for rows in self._rows(order):
                file.write(rows.tobytes())
                sizes += np.bincount(_lists_of(rows), minlength=len(sizes))
            file.flush()
            self._write_lists(mapped(file, layout.ROWS), starts, sizes)
        counts = np.append(sizes[::2], 0)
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
        found, firsts, counts = np.unique(
            parts >> 1 << 32 | words, return_index=True, return_counts=True
        )
        order = np.argsort(parts[firsts], kind="stable")
        counted = np.empty(len(found), _COUNTED.dtype)
        counted["word"], counted["count"] = words[firsts[order]], counts[order].clip(max=0xFFFF)
        counted["in_heading"] = parts[firsts[order]] % 2 == 0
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

    def _rows(self, order: Integers) -> Iterator[NDArray[np.uint32]]:
        counted = mapped(self._counted, _COUNTED)
        widths, lengths = np.array(self._widths), np.array(self._lengths)
        starts, usual = widths.cumsum() - widths, max(int(lengths.sum()), 1) / len(lengths)
        for first in range(0, len(order), _BATCH):
            some = order[first : first + _BATCH]
            own = counted[ranges(starts[some], widths[some])]
            damping = (_K1 * (1 - _B + _B * lengths[some] / usual)).repeat(widths[some])
            weights = np.ceil(layout.FULL_COUNT * (own["count"] / (own["count"] + damping)))
            rows = self._words.searchsorted(own["word"]) << 8 | weights.astype(np.int64)
            yield (rows | own["in_heading"] * layout.IN_HEADING).astype(layout.ROWS.dtype)

    def _write_lists(self, rows: NDArray[np.uint32], starts: Integers, sizes: Integers) -> None:
        self._write(layout.LIST_STARTS, ends := np.append(0, sizes.cumsum()))
        lists = np.empty(ends[-1], layout.LISTS.dtype)
        for first in range(0, len(starts) - 1, _BATCH):
            bounds = starts[first : first + _BATCH + 1]
            own = rows[bounds[0] : bounds[-1]]
            passages = np.arange(first, first + len(bounds) - 1).repeat(np.diff(bounds))
            passages = np.append(passages, passages[own & layout.IN_HEADING > 0])
            pairs = np.sort(_lists_of(own) << 32 | passages)
            numbers, counts = np.unique(pairs >> 32, return_counts=True)
            lists[ranges(ends[numbers], counts)] = pairs & 0xFFFFFFFF
            ends[numbers] += counts
        self._write(layout.LISTS, lists)

    def _write(self, column: Column, values: NDArray[Any]) -> None:
        values.astype(column.dtype, copy=False).tofile(self._snapshot / column.name)


def _lists_of(rows: NDArray[np.uint32]) -> Integers:
    """The list that each entry is in, and then the second one of each that is in a heading."""
    numbers = (rows >> 8).astype(np.int64)
    return np.append(2 * numbers, 2 * numbers[rows & layout.IN_HEADING > 0] + 1)
