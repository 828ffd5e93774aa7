"""Reads a text into findings by the rules that read notes, in rules/.

The first reader of questions reads everything so, and the second a form's boxes. Both count words,
and make terms of them, as this does.
"""

import re
import struct
from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from itertools import chain, compress

from concordance.reading.by_chunk import CACHED, LONGEST_CACHED, ByChunk
from concordance.reading.findings import Finding, Mark
from concordance.reading.rules import BREAK, Context, Reader
from concordance.reading.rules.cues import QUESTIONS_EDITION
from concordance.reading.rules.marks import SPENT
from concordance.reading.terms.stems import term_of
from concordance.reading.terms.words import NEWLINE, chunks

# Any later ones are unread, which bounds a hub's work. The longest question in prose has fewer.
MOST_WORDS = 4_000

_MARKS: dict[int, Mark] = {
    Context.PRESENT: "present",
    Context.HISTORY: "present",
    Context.HYPOTHETICAL: "sought",
    Context.FAMILY: "relative",
    Context.NEGATED: "absent",
}
_JOINERS = {
    f" {e}" for word in ("and", "or", "but", "nor") for e in (word, word.title(), word.upper())
}
_POSSIBLE_AS_PRESENT = bytes(e - (e % SPENT == Context.POSSIBLE) for e in range(256))
# Of roles: a word that is not spent, and those after it with the same context and no break.
_RUN = re.compile(b"|".join(b"[%c%c]%c*" % (each, each | BREAK, each) for each in _MARKS))
_AFTER_PUNCTUATION = re.compile(r"(?<=[,;:./=?!)\]|•—、，。；：-])(?:(?<!\d.)|(?!\d))|(?=[(\[])")
_EDGES = ' ,;:./=?!|•—、，。；：-*_#"☐□☑☒✓✔✅'
# Spent words beside no marked one, as in "No PMH." or "seen by mother", are a finding themselves.
_IDLE_CUE = re.compile(rb"(?<![^\x00\x40])[\x08\x48]\x08*+(?![^\x00\x40])")
_LONE_SIGN = re.compile(r"(?<=[<>≤≥↑↓]) +")  # it is no word, but shows as part of the next one
_LONG_CHUNK = re.compile(r"(?=\S{41})(?:\S{1,39}[,;/、，。；]|\S{40})")
_SURELY_SHORT = 1_000  # characters


def read_by_rules(text: str, edition: int) -> tuple[list[Finding], list[str]]:
    """Its findings, and any words past the limit."""
    found, unread = _within_limit(_LONE_SIGN.sub("", text), len(text))
    words = list(chain.from_iterable(map(_WORDS.__getitem__, found)))
    findings = []
    for context, start, end in _runs(words, _rules(edition).roles(found)):
        if said := _tidied("".join(words[start:end])):
            findings.append(Finding(said, _MARKS[context], past=context == Context.HISTORY))
    return findings, unread


def split_at_limit(text: str) -> tuple[str, list[str]]:
    """Its first `MOST_WORDS`, and any others."""
    if len(text) <= _SURELY_SHORT:
        return text, []
    found, unread = _within_limit(text, len(text))
    return " ".join(found).replace(NEWLINE, "\n") if unread else text, unread


def findings_within_limit(findings: Sequence[Finding], characters: int) -> int:
    """How many of those of a question with so many characters are read."""
    if characters <= _SURELY_SHORT:
        return len(findings)
    return _readable(_chunks_of(each.words) for each in findings)


def _within_limit(text: str, characters: int) -> tuple[list[str], list[str]]:
    found = _chunks_of(text)
    if characters > _SURELY_SHORT and (count := _readable(zip(found))) < len(found):
        return found[:count], [" ".join(found[count:]).replace(NEWLINE, "\n")]
    return found, []


def _chunks_of(text: str) -> list[str]:
    """All are short enough to be cached. A long one is cut, at punctuation if it has any."""
    found = chunks(text)
    is_short = max(map(len, found), default=0) <= LONGEST_CACHED
    return found if is_short else chunks(_LONG_CHUNK.sub(r"\g<0> ", text))


def _readable(parts: Iterable[Sequence[str]]) -> int:
    """How many of these parts, each of some chunks, come to at most `MOST_WORDS`."""
    left, count = MOST_WORDS, 0
    for part in parts:
        for chunk in part:
            if (left := left - len(_WORDS[chunk])) < 0:
                return count
        count += 1
    return count


def _runs(words: list[str], roles: bytes) -> Iterator[tuple[int, int, int]]:
    """Each finding's context, and where its words start and end."""
    plain = bytearray(_IDLE_CUE.sub(_as_plain_words, roles.translate(_POSSIBLE_AS_PRESENT)))
    for at in compress(range(len(words)), map(_JOINERS.__contains__, words)):
        plain[at] = SPENT
    return ((run[0][0] & ~BREAK, *run.span()) for run in _RUN.finditer(plain))


def _as_plain_words(cue: re.Match[bytes]) -> bytes:
    return bytes(role & ~SPENT for role in cue[0])


def _tidied(words: str) -> str:
    words = words.strip(_EDGES)
    if words.count("(") != words.count(")"):
        words = " ".join(words.replace("(", " ").replace(")", " ").split()).strip(_EDGES)
    return words


def _words_of(chunk: str) -> list[str]:
    """The chunk's text, with a space before it, dealt out to its words."""
    pieces = list(filter(None, _AFTER_PUNCTUATION.split(chunk)))
    counts, total = [len(_terms_of(each)) for each in pieces], len(_terms_of(chunk))
    if sum(counts) != total:
        pieces, counts = [chunk], [total]
    words, lead = list[str](), " "
    for piece, count in zip(pieces, counts, strict=True):
        if count:
            words += [lead + piece, *[""] * (count - 1)]
        elif words:
            words[-1] += piece
        lead = "" if words else lead + piece
    return words


def _packed_terms(chunk: str) -> bytes:
    """Only ligatures give more words than this takes, which bounds what a link must carry."""
    terms = _terms_of(chunk)[: len(chunk.encode(errors="replace")) // 2 + 1]
    return struct.pack(f"<{len(terms)}I", *terms)


def _terms_of(chunk: str) -> list[int]:
    return _rules(QUESTIONS_EDITION).terms_of(chunk)


@cache
def _rules(edition: int) -> Reader:
    return Reader(term_of, CACHED, edition)


_WORDS, PACKED_TERMS = ByChunk(_words_of), ByChunk(_packed_terms)
