"""Splits text into words, the same way for documents, questions and candidates."""

import re

from concordance.node.letters import UNSPACED, Spacing, decomposed, unaccented

_WORD = re.compile(f"[{UNSPACED}]|[^ {UNSPACED}]+")
_SPACING = Spacing()


def words(text: str) -> list[str]:
    """The words of a text, without case, accents or punctuation."""
    if text.isascii():
        return text.lower().translate(_SPACING).split()
    return _WORD.findall(unaccented(decomposed(text).casefold()).translate(_SPACING))


def stem(word: str) -> str:
    """Drops common English endings. It serves the search only: a mention must match exactly."""
    if len(word) > 3 and word.endswith("s"):
        word = word[:-1]
    for ending, shortest in (("ing", 3), ("ed", 3), ("e", 4)):
        if word.endswith(ending) and len(word) - len(ending) >= shortest:
            word = word.removesuffix(ending)
            break
    doubled = len(word) > 3 and word[-1] == word[-2] and word[-1].isalpha()
    return word[:-1] if doubled else word
