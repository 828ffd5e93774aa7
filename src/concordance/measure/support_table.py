"""Questions together with every node's support for them, as arrays."""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion

Support = NDArray[np.uint16]
Integers = NDArray[np.int64]

UNKNOWN_ANSWER = -1


@dataclass(frozen=True, eq=False)
class SupportTable:
    """Candidates are sorted by text, as a hub sends them. Shorter lists are padded with zeros."""

    questions: tuple[CalibrationQuestion, ...]
    support: Support  # (questions, nodes, candidates)

    @classmethod
    def from_records(cls, records: Sequence[ScoredQuestion], nodes: int) -> "SupportTable":
        """Reads stored replies. One that was never given counts as zero support."""
        width = max((len(record.asked.candidates) for record in records), default=0)
        padded = b"".join(
            (reply or b"").ljust(2 * width, b"\0") for record in records for reply in record.replies
        )
        support = np.frombuffer(padded, "<u2").reshape(len(records), nodes, width)
        return cls(tuple(record.asked for record in records), support)

    def as_records(self) -> tuple[ScoredQuestion, ...]:
        return tuple(
            ScoredQuestion(asked, tuple(row.tobytes() for row in rows[:, : len(asked.candidates)]))
            for asked, rows in zip(self.questions, self.support.astype("<u2"), strict=True)
        )

    def __len__(self) -> int:
        return len(self.questions)

    @cached_property
    def answers(self) -> Integers:
        return np.array([asked.answer for asked in self.questions], np.int64)

    @cached_property
    def lengths(self) -> Integers:
        return np.array([len(asked.candidates) for asked in self.questions], np.int64)

    @cached_property
    def keys(self) -> Integers:
        """A number for each question that separate processes agree on without talking."""
        return np.array([text_key(asked.question) for asked in self.questions], np.int64)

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
        return self.is_listed & ~self.is_answer

    @cached_property
    def answer_support(self) -> Support:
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

    def take(self, indices: Sequence[int] | Integers) -> "SupportTable":
        chosen = np.asarray(indices, np.int64)
        return SupportTable(tuple(self.questions[index] for index in chosen), self.support[chosen])

    def with_rows(self, nodes: Sequence[int], rows: Support) -> "SupportTable":
        """Returns a copy in which `nodes` gave `rows`, of shape (questions, nodes, candidates)."""
        support = self.support.copy()
        support[:, list(nodes)] = rows
        return replace(self, support=support)


def join(parts: Sequence[SupportTable]) -> SupportTable:
    """Puts parts end to end. A question that occurs again counts once."""
    width = max(part.support.shape[2] for part in parts)
    padded = [
        np.pad(part.support, ((0, 0), (0, 0), (0, width - part.support.shape[2]))) for part in parts
    ]
    whole = SupportTable(sum((part.questions for part in parts), ()), np.concatenate(padded))
    first: dict[str, int] = {}
    for index, asked in enumerate(whole.questions):
        first.setdefault(asked.question, index)
    return whole.take(list(first.values()))


def text_key(text: str) -> int:
    return zlib.crc32(text.encode())
