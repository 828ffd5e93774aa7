"""Brings the many ways to encode a letter down to one, in time proportional to the text."""

import re
import unicodedata
from typing import Literal

# Thai, Lao, Myanmar, Khmer, kana, Han and Hangul: words have no spaces between them, or take
# particles without one. Each character is a word, and a phrase is then a run of characters.
UNSPACED = (
    "\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3040-\u30ff\u3400-\u9fff\uac00-\ud7af"
    "\U00020000-\U0003ffff"
)
# Accents, Hebrew and Arabic vowel points and invisible joiners: writers often leave them out.
_OPTIONAL = re.compile("[\u0300-\u036f\u0591-\u05bd\u064b-\u065f\u0640\u00ad\u200c\u200d]")
# `\w` matches no combining mark, but does match the two half-width signs that decompose into one.
_LONG_RUN = re.compile(r"((?:[^\w\x00-\x7f]|[\uff9e\uff9f]){32})")


def decomposed(text: str) -> str:
    """Takes apart accented letters, ligatures, superscripts and the like."""
    return _normalised("NFKD", text)


def unaccented(decomposed_text: str) -> str:
    """Drops the optional marks, and joins the others to their letters."""
    return _normalised("NFC", _OPTIONAL.sub("", decomposed_text))


def _normalised(form: Literal["NFC", "NFKD"], text: str) -> str:
    """Python sorts a run of combining marks in quadratic time, so long runs go in pieces.

    No writing system puts 32 marks on one letter, so the result is the same for real text.
    """
    return "".join([unicodedata.normalize(form, piece) for piece in _LONG_RUN.split(text)])
