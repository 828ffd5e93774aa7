"""Finds labelled cases that name their own diagnosis, as a note does once it is finished.

Nodes find those easy, so they set cutoffs that real questions miss, and an evaluation on more of
them hides that.
"""

import re
from collections.abc import Sequence
from functools import cache, lru_cache, partial

from concordance.reading.terms.spellings import spellings
from concordance.reading.terms.stems import stem
from concordance.reading.terms.words import MAX_WORD_LENGTH, Shape, chunks, spelled_out, tokens
from concordance.wire.catalogue import Catalogue
from concordance.wire.codes import looks_like_code

# Even if all were covered, this share would use up less than the rank's margin at 50,000 cases.
_MOST_SHARE = 0.05
_FEWEST_CASES = 5
_HYPHEN = re.compile("[-‐‑−–]")
_REMARK = re.compile(r"\([^()]*\)|\[[^\[\]]*\]")
_NARROW_CODE = re.compile(r"(?i)\b([a-z]\d\d|\d{3}(?=\.))\.?(\d\w{0,3})\b")
_NOT_WRITTEN = {"a", "and", "in", "nos", "of", "other", "the", "unspecified"}


def objection_to_giveaways(
    cases: Sequence[tuple[str, str]], catalogue: Catalogue | None
) -> str | None:
    """Why these questions and answers can't stand for live ones, if many name their answer."""
    named = giveaways(cases, catalogue)
    if named < max(_FEWEST_CASES, _MOST_SHARE * len(cases)):
        return None
    return (
        f"about {named:,} of {len(cases):,} cases name their own diagnosis, so coverage would "
        "look far higher than live questions get. Use the wording from before the answer was "
        "known or, if live questions name theirs as often, give --allow-named-diagnoses"
    )


def giveaways(cases: Sequence[tuple[str, str]], catalogue: Catalogue | None) -> int:
    """How many cases hold all the words of their answer's text, id or a synonym, beyond chance."""
    names = cache(partial(names_of, catalogue=catalogue))
    count, half = 0, len(cases) // 2
    for (question, answer), (_, other) in zip(cases, [*cases[half:], *cases[:half]], strict=True):
        said, own, by_chance = _said_in(question), names(answer), names(other)
        count += any(map(said.issuperset, own))
        count -= by_chance != own and any(map(said.issuperset, by_chance))
    return count


def is_named(names: Sequence[set[str]], text: str) -> bool:
    """Whether it has all the words of one of these names."""
    return any(map(_said_in(text).issuperset, names))


def words_of(text: str) -> set[str]:
    """The scorer's own terms for the words that a name is told by."""
    terms: set[str] = set()
    for chunk in chunks(text):
        terms.update((_cached_terms if len(chunk) <= MAX_WORD_LENGTH else _terms)(chunk))
    return terms


def names_of(answer: str, catalogue: Catalogue | None) -> list[set[str]]:
    """The words of the answer's text, id and synonyms, in each spelling that the scorer knows."""
    names = [answer]
    if catalogue and (place := catalogue.place_of(answer)) is not None:
        condition = catalogue.conditions[place]
        names = [condition.text, condition.id or "", *condition.synonyms]
    spelt = (each for name in names for each in _spellings(_REMARK.sub(" ", name)))
    return list(filter(None, map(words_of, dict.fromkeys(spelt))))


def _spellings(name: str) -> list[str]:
    return [name] if looks_like_code(name) else [name, _HYPHEN.sub(" ", name), *spellings(name)]


def _said_in(text: str) -> set[str]:
    parted, hyphens = _HYPHEN.subn(" ", text)
    codes = [
        f"{category} {category}.{rest[:end]} {category}{rest[:end]}"
        for category, rest in _NARROW_CODE.findall(text)
        for end in range(1, len(rest) + 1)
    ]
    return words_of(" ".join([text, parted if hyphens else "", *codes]))


def _terms(chunk: str) -> tuple[str, ...]:
    words = (spelled_out(word) for word, shape in tokens(chunk) if shape & Shape.WORD)
    return tuple(stem(word) for word in words if word not in _NOT_WRITTEN)


_cached_terms = lru_cache(1 << 15)(_terms)
