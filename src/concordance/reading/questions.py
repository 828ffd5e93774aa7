"""Reads a question into findings, once, at the hub. The nodes score those findings.

A *finding* is a run of words that has one mark. It ends at punctuation, at "and", "or" or "but",
and where the mark changes. The words that gave it its mark are left out, so "no fever" is the
finding "fever", marked absent.

What the nodes get is made from the findings alone. So an answer's reading, sent back as data,
gives the nodes the very same bytes, and a corrected mark changes nothing else.

An epoch's cutoffs rest on what its reader made of the cases, so `READER` is frozen. To change
anything that it gives, add a reader with another name.
"""

import re
import struct
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache, lru_cache
from itertools import chain, compress
from typing import Generic, NamedTuple, TypeVar

from concordance.reading.findings import Finding, Mark, findings_given
from concordance.reading.forms import (
    ESCAPED_NEWLINE,
    may_be_unclear,
    question_with_plain_answers,
    split_unread,
)
from concordance.reading.layout import without_html
from concordance.reading.other_languages import split_foreign_denials
from concordance.reading.rules import BREAK, Context, Reader
from concordance.reading.rules.cues import EDITION, QUESTIONS_EDITION
from concordance.reading.rules.marks import SPENT
from concordance.reading.terminal_codes import without_terminal_codes
from concordance.reading.terms.stems import term_of
from concordance.reading.terms.words import NEWLINE, chunks
from concordance.reading.trailing_signs import with_plain_minuses
from concordance.reading.values.in_questions import SetAside, scored_words, with_levels

READER = "findings-1"
REFERENCE = f"{READER}/reference"  # the same findings, to be matched with reference documents
BY_NODES = ""  # in an epoch of release 0.6.0, each node reads the text by the rules for notes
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
_PRESENT, _PAST, _ABSENT = (bytes([e]) for e in (Context.PRESENT, Context.HISTORY, Context.NEGATED))
_NON = struct.pack("<I", term_of("non"))
_AFTER_PUNCTUATION = re.compile(r"(?<=[,;:./=?!)\]|•—、，。；：-])(?:(?<!\d.)|(?!\d))|(?=[(\[])")
_EDGES = ' ,;:./=?!|•—、，。；：-*_#"☐□☑☒✓✔✅'
_LINE_BREAK = re.compile(ESCAPED_NEWLINE + r"|_x000[AD]_|\\\.br\\|\\par\b|\{\\rtf1")
# Spent words beside no marked one, as in "No PMH." or "seen by mother", are a finding themselves.
_IDLE_CUE = re.compile(rb"(?<![^\x00\x40])[\x08\x48]\x08*+(?![^\x00\x40])")
_LONE_SIGN = re.compile(r"(?<=[<>≤≥↑↓]) +")  # it is no word, but shows as part of the next one
# A heading reaches to a blank line. A list with bullets ends as surely at a line that has none.
_END_OF_LIST = re.compile(r"(?m)^[ \t]{0,8}(?:☐|[-•*] ).*\n(?=[A-Z])")
_CACHED, _LONGEST_CACHED = 30_000, 40
_LONG_CHUNK = re.compile(r"(?=\S{41})(?:\S{1,39}[,;/、，。；]|\S{40})")
_SURELY_SHORT = 1_000  # characters

_Value = TypeVar("_Value")


class Read(NamedTuple):
    """What a question says, and the parts of it that were left out as unreadable."""

    findings: Sequence[Finding]
    unread: Sequence[str] = ()
    packing: bytes | None = None  # the findings as nodes get them, if that has been made

    def with_packing(self) -> "Read":
        """For a process that reads on another's behalf."""
        return self._replace(packing=packed(self.findings))


def read_question(question: str, reader: str = READER) -> Read:
    """Findings that were given as data are taken as they are, but that values get their levels."""
    if given := findings_given(question):
        count = len(given)
        if len(question) > _SURELY_SHORT:
            count = _readable(_chunks_of(each.words) for each in given)
        findings, unread = given[:count], [each.words for each in given[count:]]
        return Read(findings if reader == BY_NODES else with_levels(findings), unread)
    if reader == BY_NODES:
        return _read_text(question_with_plain_answers(question), EDITION)
    text, foreign = _split_foreign(question)
    text, unclear = split_unread(text)
    values = SetAside(text)
    text = with_plain_minuses(values.text)
    if "\n" in text:
        text = _END_OF_LIST.sub("\\g<0>\n", text)
    read = _read_text(text, QUESTIONS_EDITION)
    return Read(
        values.findings(read.findings), [*foreign, *unclear, *map(values.restored, read.unread)]
    )


@lru_cache(16)  # a hub looks at one question several times in a row
def unreadable_in(question: str) -> tuple[str, ...]:
    """What `READER` leaves out of a text for its language or signs. For most, this is quick."""
    text, foreign = _split_foreign(question)
    return *foreign, *(split_unread(text)[1] if may_be_unclear(text) else ())


def _split_foreign(question: str) -> tuple[str, list[str]]:
    text = without_html(without_terminal_codes(question))
    if "\\" in text or "_x" in text:
        text = _LINE_BREAK.sub("\n", text)
    return split_foreign_denials(text, shortened=3)  # "sin rash." ends there


def packed(findings: Iterable[Finding]) -> bytes:
    """The patient's own findings, as an index holds text: all the terms, and then their marks."""
    pieces, marks = [], bytearray()
    for each in findings:
        if each.mark == "absent":
            context = _ABSENT
        elif each.mark == "present":
            context = _PAST if each.past else _PRESENT
        else:
            continue
        if own := b"".join(map(_PACKED.__getitem__, scored_words(each).split())):
            pieces.append(own)
            marks += context * (len(own) // 4)
            marks[-len(own) // 4] |= BREAK
    terms = b"".join(pieces)
    if _NON in terms:  # notes have "non-productive" as a denial of that one word
        for at in range(1, len(marks)):
            if terms.startswith(_NON, 4 * at - 4) and not marks[at] & BREAK:
                marks[at] = Context.NEGATED
    return terms + marks


def unpacked(findings: bytes) -> tuple[bytes, bytes]:
    """The terms and the marks, which the built-in scorer takes."""
    end = len(findings) // 5 * 4
    return findings[:end], findings[end:]


def _read_text(text: str, edition: int) -> Read:
    found, unread = _chunks_of(_LONE_SIGN.sub("", text)), []
    if len(text) > _SURELY_SHORT and (count := _readable(zip(found))) < len(found):
        found, unread = found[:count], [" ".join(found[count:]).replace(NEWLINE, "\n")]
    words = list(chain.from_iterable(map(_WORDS.__getitem__, found)))
    findings = []
    for context, start, end in _runs(words, _rules(edition).roles(found)):
        if said := _tidied("".join(words[start:end])):
            findings.append(Finding(said, _MARKS[context], past=context == Context.HISTORY))
    return Read(findings, unread)


def _chunks_of(text: str) -> list[str]:
    """All are short enough to be cached. A long one is cut, at punctuation if it has any."""
    found = chunks(text)
    is_short = max(map(len, found), default=0) <= _LONGEST_CACHED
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


class _ByChunk(dict[str, _Value], Generic[_Value]):
    """Caches a function of the chunks that were met lately."""

    def __init__(self, function: Callable[[str], _Value]) -> None:
        self._function = function

    def __missing__(self, chunk: str) -> _Value:
        value = self._function(chunk)
        if len(chunk) <= _LONGEST_CACHED:
            if len(self) >= _CACHED:
                self.clear()
            self[chunk] = value
        return value


@cache
def _rules(edition: int) -> Reader:
    return Reader(term_of, _CACHED, edition)


_WORDS, _PACKED = _ByChunk(_words_of), _ByChunk(_packed_terms)
