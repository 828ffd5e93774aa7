"""Cuts text by its bytes in UTF-8: a character can take several tokens, but a byte only one."""

import textwrap
from collections.abc import Iterator


def cut(text: str, most: int) -> str:
    """As many whole characters as fit in so many bytes."""
    return text[:most].encode(errors="replace")[:most].decode(errors="ignore")


def pieces_of(text: str, most: int) -> Iterator[str]:
    """All of it, in pieces of up to so many bytes, which must be 4 or more."""
    for line in textwrap.wrap(text, most):
        while piece := cut(line, most):
            yield piece
            line = line[len(piece) :]
