"""Says in a case's `group` how many words it was cut to.

Clients of version 0.3.0 drop `fewest_words` from the cases that they read, send or export, but pass
the group on. Without this, a hub would take their drawn cases for typed ones.
"""

import re

from concordance.wire.api import LabelledQuestion

_MARK = re.compile(r"cut at ([0-9]{1,4}) words")


def marked(words: int) -> str | None:
    """The group of a case with this `fewest_words`."""
    return f"cut at {words} words" if words else None


def words_in(group: str | None) -> int:
    """The number in a mark, or 0 for any other group."""
    return int(found[1]) if group and (found := _MARK.fullmatch(group)) else 0


def fewest_words_of(case: LabelledQuestion) -> int:
    """0 for a typed case."""
    return case.fewest_words or words_in(case.group)
