"""Splits text into words, the same way for documents, questions and candidates."""

import re
import unicodedata

# Thai, Lao, Myanmar, Khmer, kana, Han and Hangul: words have no spaces between them, or take
# particles without one. Each character is a word, and a phrase is then a run of characters.
_UNSPACED = (
    "\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3040-\u30ff\u3400-\u9fff\uac00-\ud7af"
    "\U00020000-\U0003ffff"
)
_WORD = re.compile(f"[{_UNSPACED}]|[^ {_UNSPACED}]+")
# Accents, Hebrew and Arabic vowel points and invisible joiners: writers often leave them out.
_OPTIONAL = re.compile("[\u0300-\u036f\u0591-\u05bd\u064b-\u065f\u0640\u00ad\u200c\u200d]")


class _Spacing(dict[int, int]):
    """For `str.translate`: a space in place of all but letters, marks and digits."""

    def __missing__(self, code: int) -> int:
        self[code] = code if unicodedata.category(chr(code))[0] in "LMN" else ord(" ")
        return self[code]


_SPACING = _Spacing()


def words(text: str) -> list[str]:
    """The words of a text, without case, accents or punctuation."""
    if text.isascii():
        return text.lower().translate(_SPACING).split()
    plain = _OPTIONAL.sub("", unicodedata.normalize("NFKD", text).casefold())
    return _WORD.findall(unicodedata.normalize("NFC", plain).translate(_SPACING))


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
