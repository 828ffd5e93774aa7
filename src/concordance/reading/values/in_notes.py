"""Reads notes with each value's level in its place.

While the rules read a note, one made-up word stands for a value, and so gets a context as any word
does. Its level's words then take its place. A result that was measured is not denied by "no fever,"
before it, but it can be past, a relative's or only thought of.
"""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.reading.rules import BREAK, SENTENCE, Context, Reader, Reading, contexts
from concordance.reading.terms.stems import term_of
from concordance.reading.values.levels import SCORED_AS, VERDICTS, Level, verdict_on
from concordance.reading.values.mentions import mentions_in
from concordance.reading.values.people import person_in, with_plain_ages

_STAND_INS = {each: f"Zq{number}value" for number, each in enumerate(VERDICTS)}
_CONTEXT_BITS = 31


class _Wordings(NamedTuple):
    """By the stand-ins' terms, rising."""

    stand_ins: NDArray[np.uint32]
    may_stand_in: NDArray[np.bool_]  # by the low 16 bits of any term, which spares a search
    is_normal: NDArray[np.bool_]
    lengths: NDArray[np.int64]
    terms: NDArray[np.uint32]  # for each, as of now and as of another time, padded


def read_notes(reader: Reader, notes: Sequence[str]) -> tuple[Reading, bool]:
    """Like `reader.read`, and whether any note had a value. It must number terms by `term_of`."""
    texts = list(map(_with_stand_ins, notes))
    has_values = texts != list(notes)
    return _with_levels(reader.read(texts)) if has_values else reader.read(texts), has_values


def _with_levels(reading: Reading) -> Reading:
    wordings = _wordings()
    places = np.flatnonzero(wordings.may_stand_in[reading.terms.astype(np.uint16)])
    places = places[np.isin(reading.terms[places], wordings.stand_ins)]
    kinds, marks = wordings.stand_ins.searchsorted(reading.terms[places]), reading.marks.copy()
    context = contexts(marks[places])
    is_now = (context <= Context.POSSIBLE) | (context == Context.NEGATED)
    told = np.where(is_now, wordings.is_normal[kinds] * Context.NEGATED, marks[places])
    told = (told & _CONTEXT_BITS).astype(np.uint8)
    marks[places[places + 1 < len(marks)] + 1] |= BREAK
    firsts = marks[places] & SENTENCE | BREAK | told

    counts = np.ones(len(marks), np.int64)
    counts[places] = lengths = wordings.lengths[kinds]
    ends = np.append(0, counts.cumsum())
    terms, marks = reading.terms.repeat(counts), marks.repeat(counts)
    for word in range(wordings.terms.shape[2]):
        has = lengths > word
        terms[ends[places[has]] + word] = wordings.terms[kinds[has], 1 - is_now[has], word]
        marks[ends[places[has]] + word] = (told if word else firsts)[has]
    return Reading(terms, marks, ends[reading.ends])


def words_of_levels() -> str:
    """An index may have these, though none of its notes does."""
    return " ".join(SCORED_AS.values())


def _with_stand_ins(note: str) -> str:
    note, pieces, done, person = with_plain_ages(note), list[str](), 0, None
    for start, end, _, values in mentions_in(note):
        person = person or person_in(note)
        verdicts = [_STAND_INS[e] for each in values if (e := verdict_on(each, person))]
        if verdicts and len(verdicts) == len(values):
            pieces += note[done:start], *verdicts
            done = end
    return " ".join([*pieces, note[done:]])


@cache
def _wordings() -> _Wordings:
    read = Reader(term_of).read
    kinds = sorted(VERDICTS, key=lambda each: int(read([_STAND_INS[each]]).terms[0]))
    said = [read([e.scored(), e.scored(is_now=False)]).terms.reshape(2, -1) for e in kinds]
    lengths = np.array([each.shape[1] for each in said])
    stand_ins = read(map(_STAND_INS.__getitem__, kinds)).terms
    return _Wordings(
        stand_ins,
        np.bincount(stand_ins.astype(np.uint16), minlength=1 << 16) > 0,
        np.array([each.level is Level.NORMAL for each in kinds]),
        lengths,
        np.stack([np.pad(each, [(0, 0), (0, lengths.max() - each.shape[1])]) for each in said]),
    )
