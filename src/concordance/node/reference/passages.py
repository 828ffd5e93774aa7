"""Cuts a reference document into passages, each under the heading that says what it is about."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from concordance.files.references import Reference

_PASSAGE_WORDS, _HEADING_WORDS = 160, 24
_MARKED_HEADING = re.compile(r"(?m)^#{1,6} +(\S.*)\n?")


class Passage(NamedTuple):
    """Either may be empty."""

    heading: str
    body: str


def passages_of(document: Reference) -> Iterator[Passage]:
    """Without a title, a short first line is one. A Markdown heading starts a section.

    A section is under its own heading, and its passages mention the document's title.
    """
    title, text = document.title, document.text.strip()
    first, _, rest = text.partition("\n")
    if not title and rest and len(first.split()) <= _HEADING_WORDS:
        title, text = first.lstrip("# "), rest
    opening, *sections = _MARKED_HEADING.split(text)
    for body in _pieces(opening) or [""]:
        yield Passage(_short(title), body)
    for heading, section in zip(sections[::2], sections[1::2], strict=True):
        for body in _pieces(section) or [""]:
            yield Passage(_short(heading), f"{_short(title)}.\n{body}" if title else body)


def _short(heading: str) -> str:
    return " ".join(heading.split()[:_HEADING_WORDS])


def _pieces(text: str) -> list[str]:
    """Of about equal length. Each ends with a sentence or a line, unless that is too long."""
    if (words := len(text.split())) <= _PASSAGE_WORDS:
        return [text.strip()] if words else []
    most, pieces, count = words / -(-words // _PASSAGE_WORDS), [""], 0
    for word in re.findall(r"\S+\s*", text):
        if count >= 2 * most or (count >= most and re.search(r"[.!?]\s$|\n\s*$", pieces[-1][-9:])):
            pieces.append("")
            count = 0
        pieces[-1] += word
        count += 1
    return [each.strip() for each in pieces]
