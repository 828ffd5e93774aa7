"""Splits text into words and punctuation, the same way for notes, questions, names and cues."""

import re
import unicodedata
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple

from concordance.node.reading.letters import UNSPACED, decomposed, unaccented

NEWLINE = "\0"  # stands for one, since `str.split` would drop it
MAX_WORD_LENGTH = 64


class Shape(IntEnum):
    """Bits that tell how a token was written. `scopes.h` has the same."""

    WORD = 1
    UPPER = 2  # two letters or more, all capitals
    LOWER = 4  # has a small letter
    OPENER = 8  # starts with a capital or a digit, as a sentence or an item of a list does
    ARTICLE = 16  # "a", which is also the letter in "hepatitis A"
    NEWLINE = 32
    INITIAL_DOT = 64  # after one letter or an abbreviation, so it may not end a sentence


class Token(NamedTuple):
    """A word in small letters, or a piece of punctuation."""

    text: str
    shape: int


_ABBREVIATIONS = "approx|dr|drs|etc|hx|incl|mr|mrs|neg|poss|prob|pt|sp|spp|st|susp|vs"
# These make a different condition of the word after them, with or without a hyphen.
_PREFIXES = "anti|hemi|hyper|hypo|para|peri|post|pre|pseudo|sub"
_LETTER = rf"[^\0\x20-\x2f\x3a-\x40\x5b-\x60\x7b-\x7f{UNSPACED}]"  # or digit, after `_Plain`
_TOKEN = re.compile(
    rf"""(?P<word>
            (?i:(?:{_PREFIXES})-(?=[a-z]))?
            (?:[A-Za-z]{{1,5}}-(?=\d{{1,3}}(?![\d/.-]\d|\d)))?  # B-12, but not BP-120/80
            {_LETTER}+ (?:(?:'|(?<=\d)\.(?=\d)){_LETTER}+)*
         )
         (?P<sign>[+-](?![\w+-]))?
       | (?P<unspaced>[{UNSPACED}])
       | (?P<dash>-(?!\w))
       | (?P<query>^\(?\?+(?=\w))
       | (?P<punctuation>[\0.,:;()/?!])""",
    re.VERBOSE,
)
_ABBREVIATED = re.compile(rf"(?<![^\W_])(?:[a-z]|{_ABBREVIATIONS})\.$", re.IGNORECASE)
_SIGNS = {"+": "positive", "-": "negative"}


class _Plain(dict[int, int | str]):
    """For `str.translate`: leaves letters, marks, digits and the punctuation that has a meaning."""

    def __missing__(self, code: int) -> int | str:
        self[code] = chr(code) if unicodedata.category(chr(code))[0] in "LMN" else " "
        return self[code]


_PLAIN = _Plain(
    str.maketrans(
        "\0.,:;()/?!+-'" "[]{}" "‘’ʼ`" "‐‑−–" "。、•|",
        "\0.,:;()/?!+-'" "()()" "''''" "----" ".,;;",
    )
    | str.maketrans({"—": " - ", "α": "alpha", "β": "beta", "γ": "gamma"})
)  # fmt: skip


def chunks(text: str) -> list[str]:
    """The runs between spaces. Each one's tokens depend on nothing around it."""
    return f" {NEWLINE} ".join(text.splitlines()).split()


def tokens(chunk: str) -> Iterator[Token]:
    if not chunk.isascii():
        chunk = unaccented(decomposed(chunk))
    elif chunk.isalnum():
        yield from _words(chunk)
        return
    chunk = chunk.translate(_PLAIN)
    for found in _TOKEN.finditer(chunk):
        if word := found["word"] or found["unspaced"]:
            yield from _words(word)
            if (sign := found["sign"]) and (sign == "+" or not word[1:].islower()):
                yield Token(sign, Shape.WORD)
        elif found["query"]:
            yield Token("query", 0)
        elif found[0] == NEWLINE:
            yield Token(NEWLINE, Shape.NEWLINE)
        else:
            initial = _ABBREVIATED.search(chunk, max(0, found.end() - 8), found.end())
            yield Token(found[0], Shape.INITIAL_DOT if initial else 0)


def spelled_out(word: str) -> str:
    """The sign of "HER2+" is the word of "HER2 positive", though it is no cue."""
    return _SIGNS.get(word, word)


def _words(written: str) -> Iterator[Token]:
    """ "Non" is always a word of its own, so that it is a cue however it is attached."""
    written = written.removesuffix("'s").removesuffix("'S").replace("'", "").replace("-", "")
    if len(written) > 2 and written[-1] == "s" and written[:-1].isupper():
        written = written[:-1]  # UTIs
    word = written.casefold()[:MAX_WORD_LENGTH]
    shape = (
        Shape.WORD
        | Shape.UPPER * (len(written) > 1 and written.isupper() and written.isalpha())
        | Shape.LOWER * (written != written.upper())
        | Shape.OPENER * (not written[0].islower())
        | Shape.ARTICLE * (word == "a")
    )
    if word.startswith("non") and len(word) > 6 and word != "nonetheless":
        yield Token("non", shape)
        word = word[3:]
    yield Token(word, shape)
