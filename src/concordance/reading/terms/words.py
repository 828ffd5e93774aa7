"""Splits text into words and punctuation, the same way for notes, questions, names and cues."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from concordance.reading.terms.everyday import EVERYDAY_WORDS
from concordance.reading.terms.letters import UNSPACED, Spacing, decomposed, unaccented

NEWLINE = "\0"  # stands for one, since `str.split` would drop it
MAX_WORD_LENGTH = 64


class Shape:
    """Bits that tell how a token was written. `text.h` has the same."""

    WORD = 1
    UPPER = 2  # two letters or more, all capitals
    LOWER = 4  # has a small letter
    OPENER = 8  # starts with a capital or a digit, as a sentence or an item of a list does
    ARTICLE = 16  # "a", which is also the letter in "hepatitis A"
    NEWLINE = 32
    INITIAL_DOT = 64  # after one letter or an abbreviation, so it may not end a sentence
    EVERYDAY = 128  # it may be either an everyday word or an acronym
    YES = 256  # a box, or a word that could be the answer on a form
    NO = 512
    PLAIN = 1024  # it is seldom anything but an answer, unlike "denies" or "(-)"
    ZERO = 2048  # it may be a score


class Token(NamedTuple):
    """A word in small letters, or a piece of punctuation."""

    text: str
    shape: int


_ABBREVIATIONS = {
    *("approx", "dr", "drs", "etc", "hx", "incl", "mr", "mrs", "neg"),
    *("poss", "prob", "pt", "sp", "spp", "st", "susp", "vs"),
}
# These make a different condition of the word after them, with or without a hyphen.
_PREFIXES = "anti|hemi|hyper|hypo|para|peri|post|pre|pseudo|sub"
_BOXES = "☐☑⊖⊕"
# A letter or a digit, after `_SPACING`.
_LETTER = rf"[^\0\x20-\x2f\x3a-\x40\x5b-\x60\x7b-\x7f{_BOXES}{UNSPACED}]"
_TOKEN = re.compile(
    rf"""(?P<word>
            (?i:(?:{_PREFIXES})-(?=[a-z]))?
            (?:[A-Za-z]{{1,5}}-(?=\d{{1,3}}(?![\d/.-]\d|\d)))?  # B-12, but not BP-120/80
            {_LETTER}+ (?:(?:'|(?<=\d)\.(?=\d)|(?<=\b0),(?=\d)){_LETTER}+)*
         )
         (?:(?P<sign>[+-])(?:ve)?(?![\w+-]))?
       | (?<!\w)(?P<ve>[+-])ve(?!\w)
       | (?P<box>[{_BOXES}])
       | (?P<unspaced>[{UNSPACED}])
       | (?P<leader>\.{{4,}})  # from a label to its answer
       | (?P<dash>(?<!:)-(?!\w))  # not that of "Plan:-"
       | (?P<query>^\(?\?+(?=\w))
       | (?P<punctuation>[\0.,;()/?!=]|(?<!\d):|:(?!\w))  # not the colon of 2:1""",
    re.VERBOSE,
)
_ABBREVIATED = re.compile(rf"(?<![^\W_])(?:[a-z]|{'|'.join(_ABBREVIATIONS)})\.$", re.IGNORECASE)
_SIGNS = {"+": "positive", "-": "negative"}
_SPECIAL_SHAPES = dict.fromkeys(EVERYDAY_WORDS, Shape.EVERYDAY) | {"a": Shape.ARTICLE}
_ANSWERS = {
    answer: shape
    for shape, answers in {
        Shape.YES | Shape.PLAIN: "☑ yes y true",
        Shape.NO | Shape.PLAIN: "☐ no n false",
        Shape.YES: "⊕ present positive pos",
        Shape.NO: "⊖ absent negative neg none nil never denies denied",
        Shape.NO | Shape.ZERO: "0",
    }.items()
    for answer in answers.split()
}
_TYPED_BOX = re.compile(r"\[(_*|[-+−–xXYN✓✔√✗✘*])\]|\((_+|[-+−–xXYN✓✔√✗✘])(?:ve)?\)")
_BOX_WITH = {"": "☐", "N": "☐", "+": "⊕"} | dict.fromkeys("-−–", "⊖")
_SPACED_SQUARE = re.compile(r"\[[ \xa0]{1,4}(?:([-+xX]) )?\]")
_SPACED_ROUND = re.compile(r"\( {1,4}(?:([-+xX]) )?\)")
_SAME_AS = {
    "(": "[{",
    ")": "]}",
    "'": "‘’ʼ`",
    "-": "‐‑−–",
    " - ": "—",
    ".": "。",
    ",": "、",
    ";": "•|",
    "☐": "☐□❏⬜",
    "☑": "☑☒✓✔✅",
    "alpha": "α",
    "beta": "β",
    "gamma": "γ",
}
_SPACING = Spacing(
    {ord(kept): kept for kept in "\0.,:;()/?!+-'=⊖⊕"}
    | {ord(sign): plain for plain, signs in _SAME_AS.items() for sign in signs}
)


def chunks(text: str) -> list[str]:
    """The runs between spaces. Each one's tokens depend on nothing around it."""
    if "[" in text:  # far quicker than a search
        text = _SPACED_SQUARE.sub(r"[\1]", text)
    if "(" in text:
        text = _SPACED_ROUND.sub(r"[\1]", text)
    if "□" in text:  # with no empty square, a full one is a bullet
        text = text.replace("■", "☑")
    return f" {NEWLINE} ".join(text.splitlines()).split()


def tokens(chunk: str) -> Iterator[Token]:
    """Yields a chunk's words and punctuation, without accents. Signs as in `HER2+` are words."""
    if not chunk.isascii():
        chunk = unaccented(decomposed(chunk))
    elif chunk.isalnum():
        yield from _words(chunk)
        return
    chunk = _TYPED_BOX.sub(_as_box, chunk).translate(_SPACING)
    for found in _TOKEN.finditer(chunk):
        if word := found["word"] or found["unspaced"]:
            yield from _words(word)
            is_marker = not (word.isalpha() and word[1:].islower())  # HER2-, but not "gout- stable"
            if found["sign"] == "+" or (found["sign"] and is_marker):
                yield Token(found["sign"], Shape.WORD)
        elif found["ve"]:
            yield Token(_SIGNS[found["ve"]], Shape.WORD)
        elif found["box"]:
            yield Token(found[0], _ANSWERS[found[0]])
        elif found["leader"]:
            yield Token("?", 0)
        elif found["query"]:
            yield Token("query", 0)  # the cue, with no term
        elif found[0] == NEWLINE:
            yield Token(NEWLINE, Shape.NEWLINE)
        else:
            initial = _ABBREVIATED.search(chunk, max(0, found.end() - 8), found.end())
            yield Token(found[0], Shape.INITIAL_DOT if initial else 0)


def is_word_and_stop(chunk: str) -> bool:
    """Whether a chunk has the same tokens as it would with a space before its last character."""
    word = chunk[:-1]
    simple = chunk[-1] in ",.;:" and word.isascii() and word.isalnum()
    return simple and len(word) > 1 and word.lower() not in _ABBREVIATIONS


def spelled_out(word: str) -> str:
    """The sign of "HER2+" is the word of "HER2 positive", though it is no cue."""
    return _SIGNS.get(word, word)


def _as_box(typed: re.Match[str]) -> str:
    """`[]`, `[x]`, `(-)` and the like, each as one character."""
    return _BOX_WITH.get((typed[1] or typed[2] or "").strip("_"), "☑")


def _words(written: str) -> Iterator[Token]:
    """One word, or two if the first is "non", which is a cue however it is attached."""
    written = written.removesuffix("'s").removesuffix("'S").replace("'", "").replace("-", "")
    if len(written) > 2 and written[-1] == "s" and written[:-1].isupper():
        written = written[:-1]  # UTIs
    word = written.casefold()[:MAX_WORD_LENGTH]
    shape = Shape.WORD | _SPECIAL_SHAPES.get(word, 0) | _ANSWERS.get(word, 0)
    if written != written.upper():
        shape |= Shape.LOWER
    elif len(written) > 1 and written.isupper() and written.isalpha():
        shape |= Shape.UPPER | Shape.EVERYDAY * (len(written) == 2)
    if not written[0].islower():
        shape |= Shape.OPENER
    if word.startswith("non") and len(word) > 6 and word != "nonetheless":
        yield Token("non", shape)
        word = word[3:]
    yield Token(word, shape)
