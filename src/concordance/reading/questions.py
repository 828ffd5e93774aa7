"""Reads a question into findings, once, at the hub. The nodes score those findings.

A *finding* is a run of words that has one mark. It ends at punctuation, at "and", "or" or "but",
and where the mark changes. The words that gave it its mark are left out, so "no fever" is the
finding "fever", marked absent. What `READER` can't account for is *unread*, and is not scored.

What the nodes get is made from the findings alone. So an answer's reading, sent back as data,
gives the nodes the very same bytes, and a corrected mark changes nothing else.

An epoch's cutoffs rest on what its reader made of the cases, so each reader is frozen. To change
anything that one gives, add a reader with another name.
"""

import re
import struct
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import replace

from concordance.reading.by_chunk import ByChunk
from concordance.reading.by_rules import (
    PACKED_TERMS,
    findings_within_limit,
    read_by_rules,
    split_at_limit,
)
from concordance.reading.clauses.findings import findings_in
from concordance.reading.findings import Finding, findings_given
from concordance.reading.forms import (
    ESCAPED_NEWLINE,
    may_be_unclear,
    question_with_plain_answers,
    split_unread,
)
from concordance.reading.layout import without_html
from concordance.reading.other_languages import split_foreign_denials
from concordance.reading.rules import BREAK, Context
from concordance.reading.rules.cues import EDITION, QUESTIONS_EDITION
from concordance.reading.terminal_codes import without_terminal_codes
from concordance.reading.terms.stems import term_of
from concordance.reading.trailing_signs import with_plain_minuses
from concordance.reading.values.in_questions import (
    SetAside,
    scored_words,
    with_levels,
    with_sure_levels,
)

READER = "findings-2"  # of every new calibration
FIRST_READER = "findings-1"  # of epochs from release 0.7.0. It guesses where `READER` would not.
BY_NODES = ""  # in an epoch of release 0.6.0, each node reads the text by the rules for notes
OF_REFERENCE = "/reference"  # follows a reader's name, if findings are matched with such documents
# Nodes know findings by how they are packed, which is the same for both readers.
PACKING = FIRST_READER

_PRESENT, _PAST, _ABSENT = (bytes([e]) for e in (Context.PRESENT, Context.HISTORY, Context.NEGATED))
_NON = struct.pack("<I", term_of("non"))
_LINE_BREAK = re.compile(ESCAPED_NEWLINE + r"|_x000[AD]_|\\\.br\\|\\par\b|\{\\rtf1")
# A heading reaches to a blank line. A list with bullets ends as surely at a line that has none.
_END_OF_LIST = re.compile(r"(?m)^[ \t]{0,8}(?:☐|[-•*] ).*\n(?=[A-Z])")
# A Phenopacket's finding ends in its result, if that is not one of the plain words.
_NEGATIVE_RESULTS = (
    *(f" {each} (qualifier value)" for each in ("negative", "absent", "not detected")),
    *(" negative finding", " no growth"),
)
_TERMS = ByChunk(lambda words: b"".join(map(PACKED_TERMS.__getitem__, words.split())))


class Read(NamedTuple):
    """What a question says, and the parts of it that were left out as unreadable."""

    findings: Sequence[Finding]
    unread: Sequence[str] = ()
    packing: bytes | None = None  # the findings as nodes get them, if that has been made

    def with_packing(self) -> "Read":
        """For a process that reads on another's behalf."""
        return self._replace(packing=packed(self.findings))


def read_question(question: str, reader: str = READER) -> Read:
    """Findings that were given as data are taken as they are, but for their results and values."""
    reader = reader.removesuffix(OF_REFERENCE)
    if given := findings_given(question):
        count = findings_within_limit(given, len(question))
        findings, unread = given[:count], [each.words for each in given[count:]]
        if reader == READER:
            sure, unsure = with_sure_levels([*map(_with_its_result, findings)])
            return Read(_once_each(sure), [*unsure, *unread])
        return Read(findings if reader == BY_NODES else with_levels(findings), unread)
    if reader == BY_NODES:
        return Read(*read_by_rules(question_with_plain_answers(question), EDITION))
    text, foreign = _split_foreign(question)
    text, unclear = split_unread(text, knows_lists=reader == READER)
    if reader == READER:
        text, beyond = split_at_limit(text)
        sure, unsure = findings_in(text)
        return Read(_once_each(sure), [*foreign, *unclear, *unsure, *beyond])
    values = SetAside(text)
    text = with_plain_minuses(values.text)
    if "\n" in text:
        text = _END_OF_LIST.sub("\\g<0>\n", text)
    guessed, beyond = read_by_rules(text, QUESTIONS_EDITION)
    return Read(values.findings(guessed), [*foreign, *unclear, *map(values.restored, beyond)])


@lru_cache(16)  # a hub looks at one question several times in a row
def unreadable_in(question: str) -> tuple[str, ...]:
    """What both readers leave out of a text for its language or signs. For most, this is quick."""
    text, foreign = _split_foreign(question)
    return *foreign, *(split_unread(text)[1] if may_be_unclear(text) else ())


def _with_its_result(finding: Finding) -> Finding:
    if finding.mark != "present" or not (text := finding.text.lower()).endswith(_NEGATIVE_RESULTS):
        return finding
    result = next(filter(text.endswith, _NEGATIVE_RESULTS))
    return replace(finding, text=finding.text[: -len(result)], mark="absent", past=False)


def _once_each(findings: list[Finding]) -> list[Finding]:
    """Nodes would score a repeat again, and so count one piece of evidence twice."""
    first: dict[object, Finding] = {}
    for each in findings:
        first.setdefault((_terms_of(each) or each.words, each.mark, each.past), each)
    return [*first.values()]


def _terms_of(finding: Finding) -> bytes:
    is_plain = finding.text and finding.value is None and not finding.unit
    return _TERMS[finding.text if is_plain else scored_words(finding)]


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
        if own := _terms_of(each):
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
