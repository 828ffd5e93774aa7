"""Finds labelled cases that name their own diagnosis, as a note does once it is finished.

Nodes find those easy, so they set cutoffs that real questions miss, and an evaluation on more of
them hides that.
"""

import re
from collections.abc import Sequence
from functools import cache, partial

import Stemmer  # type: ignore[import-not-found]

from concordance.wire.catalogue import Catalogue, fold

# Even if all were covered, this share would use up less than the rank's margin at 50,000 cases.
_MOST_SHARE = 0.05
_FEWEST_CASES = 5
_WORD = re.compile(r"[\u2e80-\u9fff]|[^\W_\u2e80-\u9fff]+")  # or a character, in Chinese
_REMARK = re.compile(r"\([^()]*\)|\[[^\[\]]*\]")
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
        said, own, by_chance = words_of(question), names(answer), names(other)
        count += any(map(said.issuperset, own))
        count -= by_chance != own and any(map(said.issuperset, by_chance))
    return count


def words_of(text: str) -> set[str]:
    """The stems of the words that a name is told by."""
    words = [each for each in _WORD.findall(fold(text)) if each not in _NOT_WRITTEN]
    return set(Stemmer.Stemmer("english", 0).stemWords(words))


def names_of(answer: str, catalogue: Catalogue | None) -> list[set[str]]:
    """The words of the answer's text, id and synonyms."""
    names = [answer]
    if catalogue and (place := catalogue.place_of(answer)) is not None:
        condition = catalogue.conditions[place]
        names = [condition.text, condition.id or "", *condition.synonyms]
    return [found for name in names if (found := words_of(_REMARK.sub(" ", name)))]
