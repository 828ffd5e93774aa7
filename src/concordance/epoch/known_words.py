"""Tells when a question is long enough for its cohort only by words that tell the nodes little.

Filler, normal results and another system's codes are scored, so they count toward a length. So a
question must also have about as many *known* words as its cohort's shortest cases: in all, in its
present findings, and among those that tell cases apart. A word is known if several cases use it.

That list comes from the cases that set the cutoffs, so it must not choose a cohort, or the cases
would be no fair sample of the cohort's questions. It only ever refuses, which adds no miss.
"""

import re
from collections import Counter
from collections.abc import Sequence
from itertools import chain
from operator import ge
from typing import NamedTuple

from concordance.epoch.cohorts import CASES_TO_A_STRAY
from concordance.epoch.record import CalibrationQuestion
from concordance.epoch.shapes import scored_in, scored_in_case, shape_of_case
from concordance.reading.terms.stems import stem, term_of
from concordance.wire.cohorts import Cohort

FEWEST_USERS = 5  # so that a refusal gives away no word of one patient's case

_LINKING_WORDS = """
    a an the of in on at to for from by with as is was are were be been has had have
    he she it they his her their its this that i you we my your our me please
"""
_LINKS = {term_of(stem(each)) for each in _LINKING_WORDS.split()}
# A template's words and a patient's age are in most questions, whatever else those say.
_MOST_TELLING_SHARE = 1 / 4  # of the cases
_PLAIN_WORD = re.compile(r"(?<![^\s\"(])[a-z]{4,}(?=[.,;?)]?(?:\s|\"|$))")  # no part of a code
_NUMBERS = {term_of(str(each)) for each in range(1_000)}


class Known(NamedTuple):
    """How many different known words a question has."""

    words: int
    present: int
    telling: int  # present, no number, and not in most cases


class KnownWords:
    """The words that several cases use, and how many of those each cohort asks for."""

    def __init__(
        self, cases: Sequence[CalibrationQuestion], cohorts: Sequence[Cohort], reader: str
    ) -> None:
        self._reader = reader
        terms = [scored_in_case(each, reader).terms() for each in cases]
        users = Counter(chain.from_iterable(every - _LINKS for every, _ in terms))
        self._known = {term for term, count in users.items() if count >= FEWEST_USERS}
        # Each case is judged by the others alone, as a new question will be.
        to_others = {term for term, count in users.items() if count > FEWEST_USERS}
        common = (e for e, count in users.items() if count > _MOST_TELLING_SHARE * len(cases))
        self._dull = _NUMBERS.union(common)
        counts = [self._among(to_others, *each) for each in terms]
        shapes = [shape_of_case(each, cohorts[0].reader) for each in cases]
        self.fewest: list[Known] = []
        for cohort in cohorts:
            alike = [
                each for each in zip(counts, shapes, strict=True) if each[1].form == cohort.form
            ]
            own = [count for count, shape in alike if cohort.spans(shape)]
            shorter = [count.words for count, shape in alike if shape.length < cohort.shortest]
            self.fewest.append(_fewest(own, shorter))

    def lacking(self, question: str, place: int) -> Known | None:
        """What the question has, if that is too little for the cohort at that place."""
        scored, fewest = scored_in(question, self._reader), self.fewest[place]
        every, present = scored.terms()
        has = self._among(self._known, every, present)
        if (has.telling, fewest.telling) == (0, 1):
            # The cases then know so few findings that a like question may name only others.
            plain = {term_of(stem(each)) for each in _PLAIN_WORD.findall(question.lower())}
            has = has._replace(telling=int(bool(plain & present - self._dull - _LINKS)))
        return None if scored.length and all(map(ge, has, fewest)) else has

    def _among(self, known: set[int], every: set[int], present: set[int]) -> Known:
        present = present & known
        return Known(len(every & known), len(present), len(present - self._dull))


def _fewest(cases: Sequence[Known], shorter: Sequence[int]) -> Known:
    """Three quarters of what 99 cases in 100 have, since a question may have fewer by chance.

    That allowance stops above the words of the `shorter` cases, if those are more than strays.
    """
    if not cases:
        return Known(0, 0, 0)
    usual = [sorted(each)[len(cases) // CASES_TO_A_STRAY] for each in zip(*cases, strict=True)]
    fewest = Known(*(3 * each // 4 or each for each in usual))
    if CASES_TO_A_STRAY * len(shorter) <= 2 * len(cases):
        return fewest
    return fewest._replace(words=max(fewest.words, min(usual[0], max(shorter) + 1)))
