"""Gives an empty box to each name that is listed under a heading such as "Denies".

Only lines with the list's own mark are denied, so nothing that follows the list is. Where lines
have no mark, or the heading could be an answer, the site's conventions say what it is.
"""

import re
from collections.abc import Callable, Iterator

import re2

from concordance.reading.conventions import Conventions

_CROSSES = "✗✘❌"
_MARK = rf"[ \t]{{0,8}}(?:[{_CROSSES}]\ufe0f?|[-•*] )"
_ITEM = re.compile(rf"({_MARK}) *([^\W\d][^:]{{0,200}})")
_UNMARKED = re.compile(r"[ \t]{0,8}-?([^\W\d][^:?]{0,200})")
_ANSWERED = re.compile(r"(?i) - |\b(?:yes|y|present|positive|pos)\b")
_STATEMENT = re.compile(r"(?i)\b(?:ha[sd]|reports?|admits|endorses|known|denies|no|not|but)\b|\. ")
# Those that need a colon could otherwise be the result of the line above.
_HEADING = re.compile(
    r"(?i)[# \t]{0,8}\*{0,2}(?:(?:(?:patient|pt) )?denies(?: (?:any of )?the following)?"
    r"|(?P<cue>pertinent )?negatives"  # the reader knows that one for a heading
    r"|(?:denied|absent|not present|ruled out|excluded)(?=\*{0,2}:))[*: \t\r]{0,8}"
)
_MARKED_LINE = re.compile(rf"\n{_MARK}")
_BARE = re2.compile(rb"(?i)(?:denies|following|negatives)[* \t\r]{0,8}\n")


def _has_bare_denial(text: str) -> bool:
    """Whether a line ends as a heading with no colon would. It is a quick test."""
    return "\n" in text and bool(_BARE.search(text.encode(errors="replace")))


def with_denied_items(note: str, is_name: Callable[[str], bool], conventions: Conventions) -> str:
    """An item that is more than a name is left as it is."""
    if not (_MARKED_LINE.search(note) or _has_bare_denial(note)):
        return note
    return "\n".join(_boxed(note.split("\n"), is_name, conventions))


def _boxed(
    lines: list[str], is_name: Callable[[str], bool], conventions: Conventions
) -> Iterator[str]:
    """A blank line or a statement ends a list, unless its marks are crosses."""
    is_open = takes_bullets = takes_unmarked = False
    mark = ""
    for above, line, below in zip(["", *lines], lines, [*lines[1:], ""], strict=False):
        if heading := _HEADING.fullmatch(line):
            # Below a label, "Denies" may be its answer.
            takes_bullets = ":" in line or above.rstrip()[-1:] in ("", ".")
            is_open, takes_unmarked, mark = True, False, ""
            is_bare = not (":" in line or heading["cue"] or above.rstrip().endswith("?"))
            if is_bare and (_listed(below) or (not takes_bullets and _is_bullet(below, is_name))):
                meaning = conventions.of_denies()
                takes_bullets = takes_unmarked = meaning == "heading"
                line = f"{line.rstrip()}." if meaning == "answer" else line
        elif not line.strip():
            takes_bullets = takes_unmarked = False
        elif is_open and (item := _ITEM.fullmatch(line)) and mark in ("", item[1]):
            mark, is_plain = item[1], is_name(item[2]) and not _ANSWERED.search(item[2])
            is_open = mark.strip()[0] in _CROSSES or (takes_bullets and is_plain)
            line = f"☐ {item[2]}" if is_open and is_plain else line
        elif is_open and takes_unmarked and not mark and (names := _listed(line)):
            line = f"☐ {names}"
        else:
            is_open = False
        yield line


def _listed(line: str) -> str:
    """The line's names, if it has no mark and could be an item."""
    item = _UNMARKED.fullmatch(line)
    return item[1] if item and not (_STATEMENT.search(line) or _ANSWERED.search(line)) else ""


def _is_bullet(line: str, is_name: Callable[[str], bool]) -> bool:
    item = _ITEM.fullmatch(line)
    return bool(item and item[1].strip()[0] not in _CROSSES and is_name(item[2]))
