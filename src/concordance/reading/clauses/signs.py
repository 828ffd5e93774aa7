"""Writes a question's signs and wrapped lines in the one way that `pieces` knows."""

import re

from concordance.reading.trailing_signs import with_plain_minuses

_SAME_AS = str.maketrans(
    dict.fromkeys("‐‑−–", "-")
    | dict.fromkeys("\xa0\u2009\u202f\u3000", " ")
    | dict.fromkeys("*\u200b\u200c\u200d\u2060\ufeff\xad\ufe0f")
    | {"（": "(", "）": ")", "？": "?", "ʼ": "'", "‘": "'", "`": "'"}
)
_WRAPPED = re.compile(
    r"(?m)(?:(?<=,)|(?<=\band)|(?<=\bor)|(?<=\bthe)|(?<=\bto)|(?<=\bany)|(?<=\bgram)) *\n *(?=\w)"
    r"|(?<=[^\n]{50}[a-z]) *\n *(?=[a-z])|\n *(?=(?:and|or) )"
)
_IN_BRACKETS = re.compile(r"[(\[] ?(?:(\+{1,4})|-)(?:ve)? ?[)\]]")
_TOUCHING_PLUS = re.compile(r"(?:[a-z]{3}|[A-Z]{2})\++(?:\s|[,;.]|$)")
_TOUCHING_MINUS = re.compile(
    r"(?:(?<=[a-z]{3})|(?<=[A-Z/]{2}[A-Z\d])|(?<=\b[A-Z]{2})(?<!AB))-(?=\s|[,;.]|$)"
)
# One that `with_plain_minuses` left may be a blood group's.
_LAST_MINUS = re.compile(r"(?i)(?<!blood type [ab])(?<!group [ab])(?<=\w) -(?= ?[,;])")
_ANSWER_AND_LABEL = re.compile(
    r"(?i)(: ?(?:yes|no|y|n)) +(?=[^\W\d][^:,.;\n]{0,30}: ?(?:yes|no|y|n)\b)"
)
_WITH_OR_WITHOUT = re.compile(r"(?i)\bwith or without\b")


def with_plain_signs(text: str) -> str:
    """A sign becomes ⊕ or ⊖, after ← if it can only be that of the word before."""
    if not text.isascii() or "*" in text or "`" in text:
        text = re.sub(r"(?m)^([ \t]{0,8})\* ", r"\1- ", text).translate(_SAME_AS)
    if "\n" in text or len(text.splitlines()) > 1:
        text = _WRAPPED.sub(" ", "\n".join(text.splitlines()))
    if "-" in text:
        text = with_plain_minuses(text)
        if " -" in text:
            text = _LAST_MINUS.sub(" ⊖?", text)
    if "+" in text and _TOUCHING_PLUS.search(text):
        text = _TOUCHING_MINUS.sub(" ←⊖", text)
    if "(" in text or "[" in text:
        text = _IN_BRACKETS.sub(lambda sign: " ⊕ " if sign[1] else " ⊖ ", text)
    if ":" in text:
        text = _ANSWER_AND_LABEL.sub(r"\1; ", text)
    return _WITH_OR_WITHOUT.sub("+/-", text) if "ith or w" in text else text


def as_typed(text: str) -> str:
    """With signs as people write them."""
    return text.replace("←", "").replace("⊖?", "-").replace("⊖", "(-)").replace("⊕", "(+)")
