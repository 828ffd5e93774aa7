"""Gives each letter one encoding, and bounds the work that a text can cause."""

import re
import unicodedata
from typing import Literal

# A question's later words are skipped. Prose of the greatest length allowed has fewer than this.
MAX_QUESTION_WORDS = 2000  # distinct ones
# A longer name is mentioned by no note.
MAX_NAME_WORDS = 64
MAX_NAME_CHARACTERS = 300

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


class Spacing(dict[int, int | str]):
    """For `str.translate`: a space in place of all but letters, marks, digits and its entries."""

    def __missing__(self, code: int) -> int | str:
        kept = code if unicodedata.category(chr(code))[0] in "LMN" else " "
        if code <= 0xFFFF:  # or a caller could fill it with a million characters
            self[code] = kept
        return kept


def decomposed(text: str) -> str:
    """Takes apart accented letters, ligatures, superscripts and the like.

    One ligature stands for 18 characters. A text that is full of such is cut short.
    """
    return _normalised("NFKD", text)[: 4 * len(text) + 64]


def unaccented(decomposed_text: str) -> str:
    """Drops the optional marks, and joins the others to their letters."""
    return _normalised("NFC", _OPTIONAL.sub("", decomposed_text))


def _normalised(form: Literal["NFC", "NFKD"], text: str) -> str:
    """Python sorts a run of combining marks in quadratic time, so long runs go in pieces.

    No writing system puts 32 marks on one letter, so the result is the same for real text.
    """
    return "".join([unicodedata.normalize(form, piece) for piece in _LONG_RUN.split(text)])
