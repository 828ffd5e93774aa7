"""Cuts a text at its punctuation and joining words."""

import re

from concordance.reading.by_chunk import ByChunk
from concordance.reading.clauses.pieces import Piece, pieces_in

# What stands before a piece, as bits. With none, only a cue parts it from the one before.
COMMA, AND, OR, BUT, COLON, DASH, OPEN, CLOSE = (1 << each for each in range(8))
SEMICOLON, STOP, QUERY, LINE, BULLET, BLANK_LINE = (1 << each for each in range(8, 14))

# Each way starts with one fixed character, which makes the search several times as quick.
_JOINTS = {
    COMMA: r",(?!(?<=\d,)\d)|、|，",
    AND: "\x01",
    OR: "\x02|/(?<= /)(?= )|/(?=[Nn]o )",
    BUT: "\x03",
    COLON: r":(?!(?<=\d:)\w)(?:-(?!\w))?|=|：|\.\.{3,}",
    DASH: r"-(?<= -)-?(?= |\n)|-(?<=[A-Za-z]{3}-)(?= )|—|\||\t",
    OPEN: r"\(|\[|\{",
    CLOSE: r"\)|\]|\}",
    SEMICOLON: ";|；|•",
    STOP: r"\.(?!\d|(?<=\b[a-z]\.)[a-z]\b|(?<=\b[a-z]\.[a-z]\.)|(?<=\bvs\.)| ?(?:coli|diff|pylori)"
    r"|(?:(?<=\b[Nn]eg\.)|(?<=\bpos\.)|(?<=\b[Hh]x\.)) (?:of|for)\b)|!|。",
    QUERY: r"\?(?<=[\w)]\?)\?*+(?!\w)",
    LINE: r"\n(?:[ \t]*+(?:-(?!ve\b)|[•·○●▪◦]|\d\d?[.)](?= )))?",
}
_JOINERS = {"and": AND, "&": AND, "or": OR, "and/or": OR, "nor": OR, "but": BUT}
_AS_SIGNS = {
    form: _JOINTS[kind][0]
    for word, kind in _JOINERS.items()
    for form in (word, word.title(), word.upper())
}
_ANY_JOINT = "|".join(_JOINTS.values())
_SPLIT = re.compile(f"({_ANY_JOINT})")
_KINDS = [(kind, re.compile(each)) for kind, each in _JOINTS.items()]


def pieces_of(text: str) -> tuple[list[int], list[Piece]]:
    """Each piece, and the joint before it. One more joint ends the text."""
    words = text.split(" ")
    parts = _SPLIT.split(f"\n{' '.join(map(_AS_SIGNS.get, words, words))}\n")
    joints, pieces, joint = list[int](), list[Piece](), 0
    for written, item in zip(parts[1::2], parts[2::2], strict=True):
        kind = _JOINT[written]
        joint |= kind | BLANK_LINE if kind & joint & LINE else kind
        for piece in _PIECES[item]:
            joints.append(joint)
            pieces.append(piece)
            joint = 0
    joints.append(joint | STOP)
    return joints, pieces


def _joint(written: str) -> int:
    if written[0] == "/":
        return OR
    if written[0] == "\n":
        return LINE | BULLET * (written != "\n")
    shown = f"aaa {written} " if written[0] == "-" else f"aaa{written} "
    return next(kind for kind, each in _KINDS if each.match(shown, len(shown) - len(written) - 1))


_JOINT, _PIECES = ByChunk(_joint), ByChunk(pieces_in, longest=80)
