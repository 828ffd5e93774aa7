"""Gives an empty box to each name that is listed under a heading such as "Denies".

Only lines with the list's own mark are denied, so nothing that follows the list is.
"""

import re
from collections.abc import Callable, Iterator
from itertools import pairwise

_CROSSES = "✗✘❌"
_MARK = rf"[ \t]{{0,8}}(?:[{_CROSSES}]\ufe0f?|[-•*] )"
_MARKED_LINE = re.compile(rf"\n{_MARK}")
_ITEM = re.compile(rf"({_MARK}) *([^\W\d][^:]{{0,200}})")
_ANSWERED = re.compile(r"(?i) - |\b(?:yes|y|present|positive|pos)\b")
# Those that need a colon could otherwise be the result of the line above.
_HEADING = re.compile(
    r"(?i)[# \t]{0,8}\*{0,2}(?:(?:(?:patient|pt) )?denies(?: (?:any of )?the following)?"
    r"|(?:pertinent )?negatives"
    r"|(?:denied|absent|not present|ruled out|excluded)(?=\*{0,2}:))[*: \t\r]{0,8}"
)


def with_denied_items(note: str, is_name: Callable[[str], bool]) -> str:
    """An item that is more than a name is left as it is."""
    if not _MARKED_LINE.search(note):
        return note
    return "\n".join(_boxed(note.split("\n"), is_name))


def _boxed(lines: list[str], is_name: Callable[[str], bool]) -> Iterator[str]:
    """A blank line or a statement ends a list of bullets, but not one of crosses."""
    is_open = takes_bullets = False
    mark = ""
    for above, line in pairwise(["", *lines]):
        if _HEADING.fullmatch(line):
            # Below a label, "Denies" may be its answer.
            takes_bullets = ":" in line or above.rstrip()[-1:] in ("", ".")
            is_open, mark = True, ""
        elif not line.strip():
            takes_bullets = False
        elif is_open and (item := _ITEM.fullmatch(line)) and mark in ("", item[1]):
            mark, is_plain = item[1], is_name(item[2]) and not _ANSWERED.search(item[2])
            is_open = mark.strip()[0] in _CROSSES or (takes_bullets and is_plain)
            if is_open and is_plain:
                yield f"☐ {item[2]}"
                continue
        else:
            is_open = False
        yield line
