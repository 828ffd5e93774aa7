"""Cuts a question into its findings, so that each can be left out and the others mean the same."""

import math
import re
from itertools import pairwise

MOST_FINDINGS = 16

Span = tuple[int, int]

_TAG = re.compile(r"\[[a-z0-9]{3,31}\] ")
# A prompt stays with its answer, and a heading with its list, up to a blank line or the next label.
_SENTENCE_END = re.compile(
    r"(?i)(?<=[.!;。；])(?<!\d\.(?=\d))|\n|\?[ \t\r]*\n.*"
    r"|(?::|\bnegatives|\bhistory)[* \t\r]*(?:\n(?![ \t\r]*\n)[^:\n]*(?![^\n]))+"
)
_JOINT = re.compile(r"(?i),(?!\d)|[，、]| (?:and|with|but) ")
_DENIAL = re.compile(
    r"(?i)\b(no|not|nor|never|neither|den(y|ies|ied)|without|negative|absent|absence|nil|free of)\b"
    r"|\b(neg|negatives|none|w/o|w/out|ruled out|excluded)\b|n['’]t\b"
)
_WORDS = re.compile(r"(?is)[\s,.;]*(?:(?:and|with|but) )?(.*\w[%+)]*)")


def findings_in(question: str) -> list[Span]:
    """In order. If there are too many, neighbours count as one."""
    start = tag.end() if (tag := _TAG.match(question)) else 0
    ends = [start, *(e.end() for e in _SENTENCE_END.finditer(question, start)), len(question)]
    parts = (part for sentence in pairwise(ends) for part in _parts(question, *sentence))
    spans = [words.span(1) for part in parts if (words := _words(question, *part))]
    step = math.ceil(len(spans) / MOST_FINDINGS) or 1
    return [(spans[at][0], spans[at : at + step][-1][1]) for at in range(0, len(spans), step)]


def without(question: str, finding: Span) -> str:
    """The punctuation around it stays, so that its neighbours don't run together."""
    return question[: finding[0]] + question[finding[1] :]


def _words(question: str, start: int, end: int) -> re.Match[str] | None:
    has_any = any(map(str.isalnum, question[start:end]))
    return _WORDS.match(question, start, end) if has_any else None


def _parts(question: str, start: int, end: int) -> list[Span]:
    """A denial stays with all that it may govern: "no fever, cough or rash" is one finding."""
    parts: list[Span] = []
    first = start
    for stop, following in [*(e.span() for e in _JOINT.finditer(question, start, end)), (end, end)]:
        if denial := _DENIAL.search(question, start, stop):
            looks_back = not _words(question, denial.end(), stop)  # "fever and cough absent"
            return [(first, end)] if looks_back else [*parts, (start, end)]
        parts.append((start, stop))
        start = following
    return parts
