"""Reads a minus that follows a finding, as in "fever -, cough +", in questions.

A dash there may be only punctuation. It is a sign if it stands alone at the end of an item in a
list, where no punctuation would, or if it ends an item beside others that end in signs.
"""

import re
from itertools import groupby

_ENDS_ITEM = r"(?=[ \t]{0,3}(?:[,;]|\.(?!\w)|\r?$))"
_ANY_MINUS = re.compile(rf"(?m)[-−–]{_ENDS_ITEM}")
# A blood group keeps its minus. After any other word, as in "hepatitis B -", A or B is no group.
_NO_GROUP = (
    r"(?<!\bO)(?<!\bAB)(?<!(?i:group|blood) [AB])(?<!(?i:type) [AB])(?<!\bis [AB])"
    r"(?:(?<!\b[AB])|(?<=\w [AB]))"
)
_MINUS = re.compile(rf"(?<=\w){_NO_GROUP}:?[ \t]{{0,3}}[-−–]{_ENDS_ITEM}")
_SURE_SIGN = re.compile(rf"[\w:+][ \t]{{0,3}}\+{_ENDS_ITEM}|\w [-−–] ?[,;]")


def with_plain_minuses(question: str) -> str:
    """With each such sign as "(-)", which the rules know."""
    if not _ANY_MINUS.search(question):
        return question
    plain = []
    for is_column, run in groupby(question.split("\n"), _ends_in_sign):
        for lines in [[*run]] if is_column else zip(run):
            has_signs = any(map(_SURE_SIGN.search, lines))
            plain += [_MINUS.sub(" (-)", each) if has_signs else each for each in lines]
    return "\n".join(plain)


def _ends_in_sign(line: str) -> bool:
    return line.rstrip(" \t\r.,;").endswith(("+", "-", "−", "–"))
