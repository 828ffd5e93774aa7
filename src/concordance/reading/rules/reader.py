"""Turns texts into numbered terms, each with its marks."""

import struct
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import cache, cached_property, lru_cache
from itertools import count, islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.reading.rules import _loops
from concordance.reading.rules.cues import EDITION, cues
from concordance.reading.rules.marks import BREAK, CAPITALS, SENTENCE, Context, contexts
from concordance.reading.rules.phrases import Step, packed
from concordance.reading.terms import stems
from concordance.reading.terms.letters import MAX_QUESTION_WORDS
from concordance.reading.terms.spellings import needs_capitals, spellings
from concordance.reading.terms.words import (
    NEWLINE,
    Shape,
    chunks,
    is_word_and_stop,
    spelled_out,
    tokens,
)


def rules_of(edition: int) -> str:
    """Part of every fingerprint. Any change that could alter a reading needs a new edition."""
    return f"reading-{edition} {stems.VERSION}"


RULES = rules_of(EDITION)
UNKNOWN = 2**32 - 1

_CACHED_TERMS = 20_000
_LONGEST_CACHED = 40
_TOKEN = struct.Struct("=IHH")  # `Token` in text.h
_CUE = struct.Struct("=BBBBI")  # `Cue` in text.h


class Reading(NamedTuple):
    """The terms of some texts, end to end. Text i stops before `ends[i]`."""

    terms: NDArray[np.uint32]
    marks: NDArray[np.uint8]
    ends: NDArray[np.int64]


class Reader:
    """Reads notes, questions and names alike.

    `number` gives each term's number, or `UNKNOWN`. Its answers are cached, for up to `cached`
    words of about 130 bytes each. A word that is not cached takes 40 times as long to read.
    """

    def __init__(
        self, number: Callable[[str], int], cached: int = 100_000, edition: int = EDITION
    ) -> None:
        self._cues = _compiled_cues(edition)
        self._tokens = _PackedTokens(number, self._cues.keys, cached)

    def read(self, texts: Iterable[str]) -> Reading:
        """Reads whole texts, in time proportional to their length."""
        tokens_of = self._tokens.__getitem__
        return self._mark([b"".join(map(tokens_of, chunks(text))) for text in texts])

    @cached_property
    def read_questions(self) -> Callable[[Sequence[str]], list[tuple[bytes, bytes]]]:
        """Like `read`, but takes no new word after the first `MAX_QUESTION_WORDS` distinct ones.

        Punctuation counts as words. What is read doesn't depend on what the caches hold. It gives
        the terms and their marks as bytes, since making arrays would take longer than reading.
        """
        return _loops.question_reader(
            self._cues.phrases,
            self._cues.effects,
            self._tokens.__getitem__,
            self._tokens.of_question,
            MAX_QUESTION_WORDS,
        )

    def roles(self, chunks: Iterable[str]) -> bytes:
        """For each word of a text's chunks, its role: see marks.py."""
        tokens = b"".join(map(self._tokens.__getitem__, chunks))
        return _loops.roles(self._cues.phrases, self._cues.effects, tokens)

    def terms_of(self, chunk: str) -> list[int]:
        """The terms of its words."""
        found = _TOKEN.iter_unpack(self._tokens[chunk])
        return [term for term, _, shape in found if shape & Shape.WORD]

    def split_denied(self, text: str) -> tuple[str, str]:
        """The text without the words that it negates or gives to a relative, and those words."""
        found = chunks(text)
        packed_tokens = list(map(self._tokens.__getitem__, found))
        marks = self._mark([b"".join(packed_tokens)]).marks
        denied = iter((contexts(marks) >= Context.FAMILY).tolist())
        parts: tuple[list[str], list[str]] = [], []
        for chunk, each in zip(found, packed_tokens, strict=True):
            words = [next(denied) for *_, shape in _TOKEN.iter_unpack(each) if shape & Shape.WORD]
            parts[any(words)].append(chunk)
        return " ".join(parts[0]).replace(NEWLINE, "\n"), " ".join(parts[1])

    def spell(self, name: str) -> bytes:
        """The ways to write a name in known terms, for `Names`. Join those of its synonyms."""
        return b"".join(dict.fromkeys(map(self._phrase, spellings(name))))

    def _phrase(self, spelling: str) -> bytes:
        known, shapes = b"", []
        for chunk in chunks(spelling):
            found = self._tokens[chunk]
            for term, _, shape in _TOKEN.iter_unpack(found):
                if term == UNKNOWN:
                    return b""
                if shape & Shape.WORD:
                    shapes.append(shape)
            known += found
        terms, marks, _ = self._mark([known])
        words = zip(terms.tolist(), needs_capitals(spelling, shapes), marks.tolist(), strict=True)
        # A mention never spans the end of a sentence, or a caller could single out notes by the
        # sentence after a diagnosis. It spans other punctuation only where the name has some.
        sentences: list[list[Step]] = []
        for term, capitals, mark in words:
            if mark & SENTENCE:
                sentences.append([Step(term, CAPITALS * capitals)])
            else:
                sentences[-1].append(Step(term, CAPITALS * capitals, SENTENCE | ~mark & BREAK))
        return packed(max(sentences, key=len, default=[]))

    def _mark(self, packed_tokens: list[bytes]) -> Reading:
        terms, marks, ends = _loops.mark(self._cues.phrases, self._cues.effects, packed_tokens)
        return Reading(
            np.frombuffer(terms, np.uint32),
            np.frombuffer(marks, np.uint8),
            np.frombuffer(ends, np.int64),
        )


class _PackedTokens(dict[str, bytes]):
    """The tokens of the chunks met lately. Nearly every chunk of a note is found here."""

    def __init__(self, number: Callable[[str], int], keys: dict[str, int], room: int) -> None:
        self._term = lru_cache(_CACHED_TERMS)(lambda word: number(stems.stem(spelled_out(word))))
        self._keys = keys
        self._room = room

    def pack(self, chunk: str, most_tokens: int | None = None) -> bytes:
        return b"".join(
            [
                _TOKEN.pack(shape & Shape.WORD and self._term(text), self._keys.get(text, 0), shape)
                for text, shape in islice(tokens(chunk), most_tokens)
            ]
        )

    def of_question(self, question: str) -> bytes:
        found = chunks(question)
        if len(question) <= MAX_QUESTION_WORDS and question.isascii():
            return b"".join(map(self.__getitem__, found))
        taken, left = {}, MAX_QUESTION_WORDS
        for chunk in dict.fromkeys(found):
            if left <= 0:
                break
            short = len(chunk) <= _LONGEST_CACHED
            taken[chunk] = self[chunk] if short else self.pack(chunk, left)
            left -= max(1, len(taken[chunk]) // _TOKEN.size)
        return b"".join(filter(None, map(taken.get, found)))

    def __missing__(self, chunk: str) -> bytes:
        found = self[chunk[:-1]] + self[chunk[-1]] if is_word_and_stop(chunk) else self.pack(chunk)
        if len(chunk) <= _LONGEST_CACHED:
            if len(self) >= self._room:
                self.clear()
            self[chunk] = found
        return found


class _Cues(NamedTuple):
    """The cues, as `text.h` takes them. `keys` numbers their words, from 1."""

    keys: dict[str, int]
    phrases: "_loops.Trie"
    effects: bytes


@cache
def _compiled_cues(edition: int) -> _Cues:
    keys: dict[str, int] = defaultdict(count(1).__next__)

    @cache
    def steps(chunk: str) -> list[Step]:
        return [Step(keys[token.text]) for token in tokens(chunk)]

    def phrase(text: str) -> bytes:
        return packed([step for chunk in text.split() for step in steps(chunk)])

    effects, phrases = zip(*cues(edition), strict=True)
    trie = _loops.trie([b"".join(map(phrase, each)) for each in phrases])
    return _Cues(dict(keys), trie, b"".join(_CUE.pack(*effect) for effect in effects))
