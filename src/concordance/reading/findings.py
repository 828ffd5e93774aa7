"""Findings: what a question says of a patient, one thing at a time.

A question is one string wherever it is stored, hashed or compared. It is either the text that
somebody typed, or findings that were given as data. Those are written in a strict form, from which
`findings_given` gets the very same ones back:

    [findings]
    present<TAB>potassium<TAB>LOINC:2823-3<TAB>7.2<TAB>mmol/L
    absent<TAB>fever

    Any text that came beside them, after a blank line.
"""

import math
import re
from collections.abc import Iterable
from functools import lru_cache
from typing import Annotated, Literal

from msgspec import Meta, Struct, field

Mark = Literal["present", "absent", "relative", "sought"]

_HEADING = "[findings]\n"
_PAST = "past"  # stands for the mark of a present finding that is past
_VERBATIM = "="  # follows the mark
_LINE = re.compile(
    r"((?:present|past|absent|relative|sought)=?)\t([^\t]*)"
    r"(?:\t([^\t]*)(?:\t(-?[0-9]{1,20}(?:\.[0-9]{1,20})?(?:e[-+][0-9]{2,3})?)?(?:\t([^\t]+))?)?)?"
)
_LEADS = {"present": "", "absent": "no ", "relative": "family history of ", "sought": "rule out "}
# At these, a reader of text would end the lead's reach.
_PUNCTUATION = re.compile(r"[;:()\[\]?!]|[.,](?!\d)| - ")


def _present() -> Mark:
    """A default that `omit_defaults` doesn't leave out."""
    return "present"


class Finding(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """One symptom, sign or result. It needs `text` or a `code`. Its mark outranks its words."""

    text: str = ""
    mark: Mark = field(default_factory=_present)
    code: Annotated[str, Meta(max_length=255)] | None = None
    value: float | None = None
    unit: Annotated[str, Meta(max_length=255)] | None = None
    past: bool = False  # the patient had it, and may not now. It bears only on a present one.
    verbatim: bool = False  # a vocabulary leaves its words as they are
    # Hubs set these two in a reading, and ignore them in a question.
    understood: bool = True  # if not, the nodes were given only its words
    may_mean: tuple[str, ...] = ()  # the names that an ambiguous word of it stands for

    @property
    def words(self) -> str:
        """What is scored: its text or else its code, and any value and unit."""
        if self.value is None and not self.unit:
            return self.text or self.code or ""
        return " ".join(filter(None, (self.text or self.code, _number(self.value), self.unit)))


def as_question(findings: Iterable[Finding], beside: str = "") -> str:
    """The one string that stands for these, and for any text beside them. Raises `ValueError`."""
    if not (lines := "\n".join(map(_line, findings))):
        raise ValueError("`findings` is empty")
    return f"{_HEADING}{lines}\n\n{text_beside(beside)}".strip()


def findings_given(question: str) -> tuple[Finding, ...]:
    """Those that were given as data. A question that was typed has none."""
    return _parsed(question) if question.startswith(_HEADING) else ()


def text_beside(question: str) -> str:
    """The part that was typed."""
    return question.partition("\n\n")[2] if findings_given(question) else question


def as_text(question: str) -> str:
    """For a plug-in, and for a node's record, which must show all that was asked."""
    if not findings_given(question):
        return question
    return f"{text_beside(question)}\n\n{as_scored_text(question)}".lstrip()


def as_scored_text(question: str) -> str:
    """Findings as sentences, without any text beside them. A typed question stays as it is."""
    return " ".join(map(_sentence, findings_given(question))) or question


def in_words(finding: Finding) -> str:
    """With its mark, as in "no fever"."""
    return (_LEADS[finding.mark] or "history of " * finding.past) + finding.words


def _line(finding: Finding) -> str:
    text, code, unit = (
        " ".join((e or "").split()) for e in (finding.text, finding.code, finding.unit)
    )
    if not (text or code):
        raise ValueError("a finding needs `text` or a `code`")
    if finding.mark not in _LEADS:
        raise ValueError(f"a finding's mark is one of {', '.join(_LEADS)}")
    if not math.isfinite(finding.value or 0):
        raise ValueError("a finding's value must be a finite number")
    mark: str = _PAST if finding.past and finding.mark == "present" else finding.mark
    mark += _VERBATIM * finding.verbatim
    return "\t".join((mark, text, code, _number(finding.value), unit)).rstrip()


def _number(value: float | None) -> str:
    return "" if value is None else repr(float(value)).removesuffix(".0")


@lru_cache(16)  # a hub looks at one question several times in a row
def _parsed(question: str) -> tuple[Finding, ...]:
    findings = []
    for line in question.removeprefix(_HEADING).partition("\n\n")[0].rstrip().split("\n"):
        if not (found := _LINE.fullmatch(line)) or not (found[2] or found[3]):
            return ()
        mark, text, code, value, unit = found.groups()
        mark, verbatim, _ = mark.partition(_VERBATIM)
        details = code or None, float(value) if value else None, unit, mark == _PAST, bool(verbatim)
        findings.append(Finding(text, "present" if mark == _PAST else mark, *details))  # type: ignore[arg-type]
    return tuple(findings)


def _sentence(finding: Finding) -> str:
    words = " ".join(_PUNCTUATION.sub(" ", in_words(finding)).split())
    return f"{words[:1].upper()}{words[1:]}."
