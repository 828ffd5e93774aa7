"""Questions together with every node's support for them, as arrays.

An open question has no list, and a column for every condition would be too many. It gets a *working
list*: its answer, all that any node named, and enough other conditions for liars to spend on. The
conditions that are left out have no support, so one column of zeros can stand for them all.
"""

import zlib
from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.merge.limits import default_budget
from concordance.merge.sparse import MOST_NAMED, gather
from concordance.wire.catalogue import Catalogue

Support = NDArray[np.uint16]
Places = NDArray[np.uint16]
Integers = NDArray[np.int64]

UNKNOWN_ANSWER = -1


@dataclass(frozen=True, eq=False)
class SupportTable:
    """Candidates are sorted by text, as a hub sends them. Shorter lists are padded with zeros."""

    questions: tuple[CalibrationQuestion, ...]
    support: Support  # (questions, nodes, candidates)
    catalogue: Catalogue | None = None  # with one, the candidates are working lists
    places: Places | None = None  # of the candidates in the catalogue: (questions, candidates)

    @classmethod
    def from_records(
        cls, records: Sequence[ScoredQuestion], nodes: int, catalogue: Catalogue | None = None
    ) -> "SupportTable":
        """Reads stored replies. One that was never given counts as zero support."""
        if catalogue is None:
            width = max((len(record.asked.candidates) for record in records), default=0)
            return cls(tuple(record.asked for record in records), _stacked(records, nodes, width))
        listed = [_with_working_list(record, catalogue) for record in records]
        width = 1 + max((len(places) for _, places in listed), default=0)
        all_places = np.zeros((len(listed), width), np.uint16)
        for row, (_, places) in zip(all_places, listed, strict=True):
            row[: len(places)] = places
        support = _stacked([record for record, _ in listed], nodes, width)
        return cls(tuple(record.asked for record, _ in listed), support, catalogue, all_places)

    def as_records(self) -> tuple[ScoredQuestion, ...]:
        """As a hub would store them."""
        return tuple(
            ScoredQuestion(self._as_sent(number), tuple(self.replies_to(number, rows)))
            for number, rows in enumerate(self.support)
        )

    def replies_to(self, number: int, rows: Support) -> list[bytes]:
        """The replies that give `rows` of support to one question's candidates."""
        if self.places is None:
            return [row.tobytes() for row in rows[:, : self.lengths[number]].astype("<u2")]
        owners, named = np.nonzero(rows)
        pairs = np.stack([self.places[number, named], rows[owners, named]], axis=1).astype("<u2")
        ends = np.searchsorted(owners, np.arange(len(rows) + 1)).tolist()
        return [pairs[start:end].tobytes() for start, end in pairwise(ends)]

    def _as_sent(self, number: int) -> CalibrationQuestion:
        asked = self.questions[number]
        if self.places is None:
            return asked
        return CalibrationQuestion(asked.question, (), int(self.places[number, asked.answer]))

    def __len__(self) -> int:
        return len(self.questions)

    @cached_property
    def answers(self) -> Integers:
        """The place of each question's right answer in its list."""
        return np.array([asked.answer for asked in self.questions], np.int64)

    @cached_property
    def lengths(self) -> Integers:
        """The length of each question's list, without padding."""
        return np.array([len(asked.candidates) for asked in self.questions], np.int64)

    @cached_property
    def keys(self) -> Integers:
        """A number for each question that separate processes agree on without talking."""
        return np.array([text_key(asked.question) for asked in self.questions], np.int64)

    @cached_property
    def order(self) -> NDArray[np.float64]:
        """(questions, candidates): numbers under 1 that break ties, differently for each question.

        In the open, they depend only on a condition's place, so liars whose working lists differ
        still choose alike.
        """
        keys, width = self.keys[:, None], self.support.shape[2]
        if self.catalogue is None or self.places is None:
            return np.asarray((np.arange(width) + keys) % width / width)
        return np.asarray((self.places - keys) % len(self.catalogue) / len(self.catalogue))

    @property
    def most_named(self) -> int:
        """How many candidates one reply may support."""
        return self.support.shape[2] if self.catalogue is None else MOST_NAMED

    @cached_property
    def in_stratum(self) -> NDArray[np.bool_]:
        """(questions, candidates): which are in the catalogue's largest stratum."""
        if self.catalogue is None or self.places is None:
            return np.zeros_like(self.is_listed)
        members = np.zeros(len(self.catalogue), np.bool_)
        members[largest_stratum(self.catalogue)] = True
        marks: NDArray[np.bool_] = members[self.places] & self.is_listed
        return marks

    @cached_property
    def is_listed(self) -> NDArray[np.bool_]:
        """(questions, candidates): false for padding."""
        return np.arange(self.support.shape[2]) < self.lengths[:, None]

    @cached_property
    def is_answer(self) -> NDArray[np.bool_]:
        """(questions, candidates): all false where the answer is unknown."""
        marks: NDArray[np.bool_] = np.arange(self.support.shape[2]) == self.answers[:, None]
        return marks

    @cached_property
    def is_wrong(self) -> NDArray[np.bool_]:
        """Marks the listed candidates that are not the answer: (questions, candidates)."""
        return self.is_listed & ~self.is_answer

    @cached_property
    def answer_support(self) -> Support:
        """Each node's support for the right answers: (nodes, questions)."""
        return self.of_answer(self.support)

    @cached_property
    def right_support(self) -> Integers:
        """All that each node gave to right answers."""
        total: Integers = self.answer_support.sum(axis=1, dtype=np.int64)
        return total

    @cached_property
    def wrong_support(self) -> Integers:
        """All that each node gave to wrong candidates."""
        total: Integers = self.support.sum(axis=(0, 2), dtype=np.int64) - self.right_support
        return total

    def of_answer(self, support: Support) -> Support:
        """Picks each node's support for the answer, as (nodes, questions)."""
        return np.ascontiguousarray(support[np.arange(len(self)), :, self.answers].T)

    def in_share(self, share: float) -> NDArray[np.bool_]:
        """Marks about this share of the questions, by their text alone."""
        return self.keys // 1024 % 1000 < share * 1000

    def set_sizes(self, kept: NDArray[np.bool_]) -> Integers:
        """From what a rule kept of each column, padding included."""
        sizes: Integers = (kept & self.is_listed).sum(axis=1)
        if self.catalogue is not None:
            sizes += kept[:, -1] * (len(self.catalogue) - self.lengths)
        return sizes

    def take(self, indices: Sequence[int] | Integers) -> "SupportTable":
        """A table of only these questions, in this order."""
        chosen = np.asarray(indices, np.int64)
        questions = tuple(self.questions[index] for index in chosen)
        places = None if self.places is None else self.places[chosen]
        return SupportTable(questions, self.support[chosen], self.catalogue, places)

    def with_rows(self, nodes: Sequence[int], rows: Support) -> "SupportTable":
        """Returns a copy in which `nodes` gave `rows`, of shape (questions, nodes, candidates)."""
        support = self.support.copy()
        support[:, list(nodes)] = rows
        return replace(self, support=support)


def _stacked(records: Sequence[ScoredQuestion], nodes: int, width: int) -> Support:
    padded = b"".join(
        (reply or b"").ljust(2 * width, b"\0") for record in records for reply in record.replies
    )
    return np.frombuffer(padded, "<u2").reshape(len(records), nodes, width)


def _with_working_list(
    record: ScoredQuestion, catalogue: Catalogue
) -> tuple[ScoredQuestion, list[int]]:
    """The spare conditions are those that come first in `SupportTable.order`."""
    asked, size = record.asked, len(catalogue)
    start = text_key(asked.question) % size
    spares = MOST_NAMED * (default_budget(len(record.replies)) + 1)
    wanted = [] if asked.answer == UNKNOWN_ANSWER else [asked.answer]
    for places in (range(size), largest_stratum(catalogue)):
        first = bisect_left(places, start)
        wanted += [*places[first : first + spares], *places[: max(first + spares - len(places), 0)]]
    listed, replies = gather(record.replies, wanted)
    answer = UNKNOWN_ANSWER if asked.answer == UNKNOWN_ANSWER else listed.index(asked.answer)
    texts = tuple(map(catalogue.texts.__getitem__, listed))
    return ScoredQuestion(
        CalibrationQuestion(asked.question, texts, answer), tuple(replies)
    ), listed


def largest_stratum(catalogue: Catalogue) -> list[int]:
    """The places of the conditions in the largest stratum, or none if there is no stratum."""
    return max(catalogue.strata.values(), key=len, default=[])


def text_key(text: str) -> int:
    """A hash of the text that is the same in every process."""
    return zlib.crc32(text.encode())
