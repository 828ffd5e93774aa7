"""Finds a question's form and lengths, which decide its cohort.

Its length comes from the very bytes that the nodes score: it is the number of words in its
different findings. So markup, repeated findings, a level's number and unread text add nothing.
"""

import re
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from concordance.epoch.record import CalibrationQuestion
from concordance.reading.findings import findings_given
from concordance.reading.questions import Read, packed, read_question, unpacked, unreadable_in
from concordance.reading.rules import BREAK, Context
from concordance.reading.words import word_count
from concordance.wire.cohorts import Form, Shape

_FINDING = re.compile(b"[^\\0-%c][\\0-%c]*" % (BREAK - 1, BREAK - 1))  # in a packing's marks
_DENIED = Context.NEGATED | BREAK
_MOST_CASES = 200_000  # that a process remembers


class Scored(NamedTuple):
    """What the nodes are given of a question."""

    form: Form
    length: int
    packing: bytes

    def terms(self) -> tuple[set[int], set[int]]:
        """Those of all its findings, and those of its present ones."""
        present = b"".join(
            [terms for is_present, terms in _findings_in(self.packing) if is_present]
        )
        return set(memoryview(unpacked(self.packing)[0]).cast("I")), set(
            memoryview(present).cast("I")
        )


@lru_cache(16)  # a hub looks at one question several times in a row
def reading_of(question: str, reader: str) -> Read:
    """With its packing."""
    return read_question(question, reader).with_packing()


@lru_cache(16)
def scored_in(question: str, reader: str) -> Scored:
    """For a question as the nodes are asked it."""
    findings, _, packing = reading_of(question, reader)
    assert packing is not None
    length = _length_of(packing)
    if not findings_given(question):
        return Scored("text", length, packing)
    worded = _length_of(packed(each for each in findings if each.text))
    bare = length - worded  # nodes may know either kind and not the other, so only one counts
    return Scored("codes" if bare > worded else "findings", max(bare, worded), packing)


_CASES: dict[tuple[int, str], Scored] = {}  # by a hash, so that no erased case's text stays


def scored_in_case(case: CalibrationQuestion, reader: str) -> Scored:
    """As `scored_in`. A calibration goes through its cases many times, and reads each once."""
    if (scored := _CASES.get(key := (hash(case.as_read), reader))) is None:
        if len(_CASES) >= _MOST_CASES:
            _CASES.clear()
        scored = _CASES[key] = scored_in(case.as_read, reader)
    return scored


def shape_of(question: str, candidates: Sequence[str], reader: str | None) -> Shape:
    """For a question as the nodes are asked it. `reader` is that of the epoch's cohorts."""
    if reader is None:
        return _as_written(question, len(candidates))
    form, length, _ = scored_in(question, reader)
    return Shape(form, length, len(candidates))


def shape_of_case(case: CalibrationQuestion, reader: str | None) -> Shape:
    """As `shape_of`."""
    if reader is None:
        return _as_written(case.as_read, len(case.candidates))
    form, length, _ = scored_in_case(case, reader)
    return Shape(form, length, len(case.candidates))


def _length_of(packing: bytes) -> int:
    return sum([len(terms) for _, terms in _findings_in(packing)]) // 4


@lru_cache(16)
def _findings_in(packing: bytes) -> set[tuple[bool, bytes]]:
    """Whether each different finding is present, and its terms."""
    terms, marks = unpacked(packing)
    spans = (each.span() for each in _FINDING.finditer(marks))
    return {(marks[start] != _DENIED, terms[4 * start : 4 * end]) for start, end in spans}


def _as_written(question: str, listed: int) -> Shape:
    """The cohorts of records up to format 6 rest on this, so it is frozen."""
    if findings := findings_given(question):
        own = [e for e in findings if e.mark in ("present", "absent")] or findings[:1]
        said = {each.words.casefold(): bool(each.text) for each in own}
        bare = len(said) - (worded := sum(said.values()))
        return Shape("codes" if bare > worded else "findings", max(bare, worded), listed)
    unread = sum(map(word_count, unreadable_in(question)))
    read = word_count(question) - unread
    return Shape("unread" if unread > read else "text", max(read, unread), listed)
