"""Takes sentences out of a note, without changing what those that remain say."""

import re
from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from concordance.files.giveaways import words_of
from concordance.reading.rules import Reader, contexts

_NARROWEST_PAGE = 40  # characters
_RAGGED_SHARE = 0.85  # of the widest line, since letters differ in width
_ITEM = re.compile(r"[-–*•#\[☐☑☒]|\(?\w{1,2}[.)] |(?-i:[A-Z])[\w /&'-]{0,30}:(?!\d)")
_BLANK_IN_SENTENCE = re.compile(r"([\w,]) *\n *\n(?= *[a-z]+[ ,.])")  # as in double spacing
_HYPHENATED = re.compile(r"\b(\w+)- ([a-z]+)")
_UNFINISHED = re.compile(
    r"(?i)([,:(/&-]|\b(not?|nor|never|neither|without|den(y|ies|ied)|any|and|or|of|for|with|to|in|on"
    r"|an|the|has|had|have|is|was|were|been|his|her|their|possible|probable|suspected|rule out))$"
)
# Not after a title, an initial or a label, which would part an identifier from its sign.
_SENTENCE_END = re.compile(
    r"(?i)(?<=[.!?])(?<!\b[a-z]\.)(?<!\b(?:m[rsx]|dr|no|pt|vs|hx)\.)(?<!\b(?:mrs|tel|dob|neg)\.)"
    r"(?<!\b(?:poss|prob|susp)\.)\s+|(?<![:\s])\s*\n\s*"
)


def unwrapped(text: str, names: Sequence[set[str]] = ()) -> str:
    """Joins the lines that a margin broke. A break within one of these names is such a one."""
    closed_up = _BLANK_IN_SENTENCE.sub(r"\1\n", re.sub(r"\r{1,2}\n|\r", "\n", text))
    lines = [" ".join(each.split()) for each in closed_up.splitlines()]
    width = max(_NARROWEST_PAGE, _RAGGED_SHARE * max(map(len, lines), default=0))
    gaps = [" " if _runs_on(*pair, width, names) else "\n" for pair in pairwise([*lines, ""])]
    whole = "".join(line + gap for line, gap in zip(lines, gaps, strict=True))

    def mended(parted: re.Match[str]) -> str:
        word = parted[1] + parted[2]
        return word if any(words_of(word) & name for name in names) else parted[0]

    return _HYPHENATED.sub(mended, whole)


def sentences_of(text: str) -> list[str]:
    """A line of unwrapped text ends one, unless it ends with a colon."""
    return list(filter(None, map(str.strip, _SENTENCE_END.split(text))))


def joined(sentences: Sequence[str]) -> str:
    """On one line. A full stop stands for a line's end, or a denial would run on into the next."""
    ended = [each if each[-1] in ".!?。" else f"{each}." for each in sentences[:-1]]
    return " ".join(" ".join([*ended, *sentences[-1:]]).split())


def self_contained(reader: Reader, text: str, kept: Sequence[str]) -> list[str]:
    """Those of these sentences of the text that read the same without the rest of it.

    An item under "Denies:" does not, once it is parted from that heading.
    """
    sentences = sentences_of(text)
    in_text = np.split(contexts(reader.read([text]).marks), reader.read(sentences).ends)
    wanted = set(kept)
    rows = [row for row in zip(sentences, in_text, strict=False) if row[0] in wanted][: len(kept)]
    while rows:
        own = [each for each, _ in rows]
        now = np.split(contexts(reader.read([joined(own)]).marks), reader.read(own).ends)
        same = [row for row, read in zip(rows, now, strict=False) if np.array_equal(row[1], read)]
        if len(same) == len(rows):
            return own
        rows = same
    return []


def beginning(reader: Reader, text: str, words: int | None, characters: int) -> str:
    """It stops early rather than part "chest pain" from "was ruled out"."""
    whole = contexts(reader.read([text]).marks)
    kept = " ".join(text.split()[:words])[:characters].split()
    while kept:
        read = contexts(reader.read([" ".join(kept)]).marks)
        if np.array_equal(read, whole[: len(read)]):
            break
        kept.pop()
    return " ".join(kept)


def _runs_on(line: str, below: str, width: float, names: Sequence[set[str]]) -> bool:
    if not (line and below) or line[-1] in ".!?:" or _ITEM.match(below):
        return False
    last, first = line.rpartition(" ")[2], below.partition(" ")[0]
    is_answer = re.search(r"(?i)[:?=] ?no$", line) and not first.islower()
    if first.islower() or (_UNFINISHED.search(line) and not is_answer):
        return True
    is_prose = ". " in line or "." in below  # and no list of long items
    if len(line) + len(first) >= width and (is_prose or line.isupper() or not first.istitle()):
        return True
    before, after = words_of(last), words_of(first)
    return any(before & name and after & name for name in names)
