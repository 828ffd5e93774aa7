"""Cuts a reference document into passages, each under the heading that says what it is about."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from concordance.files.references import Reference

_PASSAGE_WORDS, _HEADING_WORDS = 160, 24
_MARKED_HEADING = re.compile(r"(?m)^(#{1,6}) +(\S.*)\n?")


class Passage(NamedTuple):
    """Either may be empty."""

    heading: str
    body: str


def passages_of(document: Reference) -> Iterator[Passage]:
    """Without a title, a short first line is one, unless it heads one section among its like.

    A section is under its own Markdown heading, and mentions the title and the headings above.
    """
    title, text = document.title, document.text.strip()
    first, _, rest = text.partition("\n")
    depth = len(first) - len(first.lstrip("#"))
    is_one_of_several = depth and re.search(rf"(?m)^#{{1,{depth}}} ", rest)
    if not (title or is_one_of_several) and rest and len(first.split()) <= _HEADING_WORDS:
        title, text = first.lstrip("# "), rest
    opening, *sections = _MARKED_HEADING.split(text)
    for body in _pieces(opening) or [""] * bool(title or not sections):
        yield Passage(_short(title), body)
    path = {0: _short(title)}  # by level
    for marks, heading, section in zip(sections[::3], sections[1::3], sections[2::3], strict=True):
        path = {level: each for level, each in path.items() if level < len(marks)}
        above = "".join(f"{each}.\n" for each in dict.fromkeys(path.values()) if each)
        path[len(marks)] = _short(heading)
        for body in _pieces(section) or [""]:
            yield Passage(_short(heading), above + body)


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
