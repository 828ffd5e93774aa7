"""Questions together with every node's levels for them, as arrays.

An open question has no list, and a column for every condition would be too many. It gets a *working
list*: its answer, all that any node named, and enough other conditions for liars to spend on. The
conditions that are left out have no support, so one column of zeros can stand for them all.
"""

import zlib
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.labelled_sample import cases_to_sample
from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.merge.levels import FULL_REACH, MOST_NAMED, UNNAMED
from concordance.merge.scaling import UNIT
from concordance.merge.votes import Levels, gather
from concordance.wire.catalogue import Catalogue

Support = NDArray[np.floating]  # chances in 1,024ths, which need not be whole
Places = NDArray[np.uint16]
Integers = NDArray[np.int64]

UNKNOWN_ANSWER = -1
SUPPORT_OF_LEVEL = np.zeros(UNNAMED + 1, np.float32)
SUPPORT_OF_LEVEL[:FULL_REACH] = UNIT * 2 ** (np.arange(FULL_REACH) / -8)
_ENTRY = np.dtype([("place", "<u2"), ("level", "u1")])
_QUESTIONS_AT_ONCE = 250
_SPARES = 2 * MOST_NAMED


def levels_of(support: NDArray[np.number]) -> Levels:
    """Rounded down as a node would, but for a little slack for the arithmetic that made it."""
    exact = -8 * np.log2(np.maximum(support, 1e-9, dtype=np.float32) / UNIT) - 1e-3
    return np.where(exact <= FULL_REACH - 1, np.ceil(exact).clip(0), UNNAMED).astype(np.uint8)


@dataclass(frozen=True, eq=False)
class SupportTable:
    """Candidates are sorted by text, as a hub sends them. Shorter lists are padded."""

    questions: tuple[CalibrationQuestion, ...]
    levels: Levels  # (questions, nodes, candidates)
    catalogue: Catalogue | None = None  # with one, the candidates are working lists
    places: Places | None = None  # of the candidates in the catalogue: (questions, candidates)

    @classmethod
    def from_records(
        cls, records: Sequence[ScoredQuestion], nodes: int, catalogue: Catalogue | None = None
    ) -> "SupportTable":
        """Reads stored replies. One that was never given counts as zero support."""
        lists = [_with_every_candidate(record, catalogue) for record in records]
        width = (catalogue is not None) + max((len(places) for _, places, _ in lists), default=0)
        all_places = np.zeros((len(lists), width), np.uint16)
        all_levels = np.full((len(lists), nodes, width), UNNAMED, np.uint8)
        for at, (_, places, levels) in enumerate(lists):
            all_places[at, : len(places)], all_levels[at, :, : len(places)] = places, levels
        questions = tuple(asked for asked, _, _ in lists)
        return cls(questions, all_levels, catalogue, all_places if catalogue else None)

    @property
    def nodes(self) -> int:
        """How many there are."""
        return int(self.levels.shape[1])

    @property
    def support(self) -> Support:
        """A new array, of four times the size of `levels`."""
        return SUPPORT_OF_LEVEL.take(self.levels)

    def as_calibration(self) -> Calibration:
        """As a hub would store it, with whole replies only for a sample."""
        sampled, answers = cases_to_sample(len(self), self.nodes), self.answer_levels.T
        cutoff = (
            ScoredQuestion(self._as_sent(number), tuple(self.replies_to(number, rows)))
            if number in sampled
            else ScoredQuestion(self._as_sent(number), (), answers[number].tobytes())
            for number, rows in enumerate(self.levels)
        )
        return Calibration(tuple(cutoff), catalogue=self.catalogue)

    def as_records(self) -> tuple[ScoredQuestion, ...]:
        """Each question with its whole replies."""
        return tuple(
            ScoredQuestion(self._as_sent(number), tuple(self.replies_to(number, rows)))
            for number, rows in enumerate(self.levels)
        )

    def replies_to(self, number: int, rows: Levels) -> list[bytes]:
        """The replies that give `rows` of levels to one question's candidates."""
        owners, named = np.nonzero(rows[:, : self.lengths[number]] != UNNAMED)
        pairs = np.empty(len(named), _ENTRY)
        pairs["place"] = named if self.places is None else self.places[number, named]
        pairs["level"] = rows[owners, named]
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
        keys, width = self.keys[:, None], self.levels.shape[2]
        if self.catalogue is None or self.places is None:
            return np.asarray((np.arange(width) + keys) % width / width)
        return np.asarray((self.places - keys) % len(self.catalogue) / len(self.catalogue))

    @property
    def most_named(self) -> int:
        """How many candidates one reply may support."""
        return self.levels.shape[2] if self.catalogue is None else MOST_NAMED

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
        return np.arange(self.levels.shape[2]) < self.lengths[:, None]

    @cached_property
    def is_answer(self) -> NDArray[np.bool_]:
        """(questions, candidates): all false where the answer is unknown."""
        marks: NDArray[np.bool_] = np.arange(self.levels.shape[2]) == self.answers[:, None]
        return marks

    @cached_property
    def is_wrong(self) -> NDArray[np.bool_]:
        """Marks the listed candidates that are not the answer: (questions, candidates)."""
        return self.is_listed & ~self.is_answer

    @cached_property
    def answer_levels(self) -> Levels:
        """Each node's level for the right answers: (nodes, questions)."""
        return np.ascontiguousarray(self.levels[np.arange(len(self)), :, self.answers].T)

    @cached_property
    def answer_support(self) -> Support:
        """The same as support."""
        return SUPPORT_OF_LEVEL.take(self.answer_levels)

    @cached_property
    def right_support(self) -> Support:
        """All that each node gave to right answers."""
        total: Support = self.answer_support.sum(axis=1, dtype=np.float64)
        return total

    @cached_property
    def wrong_support(self) -> Support:
        """All that each node gave to wrong candidates."""
        totals = (piece.support.sum(axis=(0, 2), dtype=np.float64) for piece in self.pieces())
        return sum(totals, -self.right_support)

    def pieces(self) -> Iterator["SupportTable"]:
        """Runs of the questions whose support takes little memory."""
        for first in range(0, len(self), _QUESTIONS_AT_ONCE):
            yield self.take(range(len(self))[first : first + _QUESTIONS_AT_ONCE])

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
        return SupportTable(questions, self.levels[chosen], self.catalogue, places)

    def with_rows(self, nodes: Sequence[int], rows: Levels) -> "SupportTable":
        """Returns a copy in which `nodes` gave `rows`, of shape (questions, nodes, candidates)."""
        levels = self.levels.copy()
        levels[:, list(nodes)] = rows
        return replace(self, levels=levels)


def _with_every_candidate(
    record: ScoredQuestion, catalogue: Catalogue | None
) -> tuple[CalibrationQuestion, Places, Levels]:
    """Those of its list, or of a working list, whose spares come first in `SupportTable.order`."""
    asked = record.asked
    if catalogue is None:
        return asked, *gather(record.replies, range(len(asked.candidates)))
    start = text_key(asked.question) % len(catalogue)
    wanted = [] if asked.answer == UNKNOWN_ANSWER else [asked.answer]
    for places in (range(len(catalogue)), largest_stratum(catalogue)):
        end = (first := bisect_left(places, start)) + _SPARES
        wanted += [*places[first:end], *places[: max(end - len(places), 0)]]
    listed, levels = gather(record.replies, wanted)
    answer = UNKNOWN_ANSWER if asked.answer == UNKNOWN_ANSWER else listed.searchsorted(asked.answer)
    texts = tuple(map(catalogue.texts.__getitem__, listed.tolist()))
    return CalibrationQuestion(asked.question, texts, int(answer)), listed, levels


def largest_stratum(catalogue: Catalogue) -> list[int]:
    """The places of the conditions in the largest stratum, or none if there is no stratum."""
    return max(catalogue.strata.values(), key=len, default=[])


def text_key(text: str) -> int:
    """A hash of the text that is the same in every process."""
    return zlib.crc32(text.encode())
