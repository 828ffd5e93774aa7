"""Which cases teach a guide, and what the nodes are asked for it. No reply is needed for either.

A teaching case gives the guide nothing but words that `FLOOR` patients have, with rounded counts.
So the guide can't tell which words go together in a patient, or with which diagnosis.
"""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from typing import NamedTuple

from concordance.epoch.guide import DENIED, term_of, words_in
from concordance.epoch.record import CalibrationQuestion
from concordance.wire.catalogue import Catalogue, fold, without_respellings

FLOOR = 5
MOST_WORDS = 2_048
_TEACHING_SHARE = 1 / 3
_RECURRING_SHARE = 0.95  # of the lists' entries
_RARITY_SCALE = 16


class Lesson(NamedTuple):
    """All of a guide that is fixed before a node is asked."""

    teachers: list[CalibrationQuestion]  # in random order
    candidates: tuple[tuple[str, str], ...]  # as in a `Guide`
    listed: tuple[str, ...]  # their texts, unless they are a catalogue
    terms: tuple[str, ...]
    questions: list[str]  # one for each term
    rarities: bytes

    def first(self, count: int) -> "Lesson":
        """With only so many of its words."""
        parts = self.terms[:count], self.questions[:count], self.rarities[:count]
        return Lesson(self.teachers, self.candidates, self.listed, *parts)

    def practice(self) -> list[CalibrationQuestion]:
        """What the nodes are asked. The answers mean nothing."""
        return [CalibrationQuestion(each, self.listed, 0) for each in self.questions]


def teachers_among(
    cases: Sequence[CalibrationQuestion], shown: Collection[str], dice: random.Random
) -> list[CalibrationQuestion]:
    """A third at least. Each intake that was mostly shown teaches, and lots are drawn for the rest.

    No single case teaches for having been shown: short, hard questions recur, and would be lost.
    """
    balance = Counter[str]()
    for each in cases:
        balance[each.intake] += 1 if each.id in shown else -1
    spent = [each for each in cases if balance[each.intake] > 0]
    others = [each for each in cases if balance[each.intake] <= 0]
    teachers = spent + dice.sample(others, max(int(_TEACHING_SHARE * len(cases)) - len(spent), 0))
    dice.shuffle(teachers)
    return teachers


def lesson_from(
    teachers: list[CalibrationQuestion], catalogue: Catalogue | None, most_words: int = MOST_WORDS
) -> Lesson:
    """The commonest words come first, and then the candidates' own.

    It has no candidates if the cases have lists whose candidates don't recur.
    """
    listed = () if catalogue else _recurring(teachers)
    conditions = catalogue.conditions if catalogue else ()
    candidates = [(each.text, each.id or "") for each in conditions] + [(e, "") for e in listed]
    wordings = {fold(each.question): each.question for each in teachers}.values()
    forms = defaultdict[str, Counter[str]](Counter)
    for wording in wordings:
        for term, question in _questions_by_term(wording).items():
            forms[term][question] += 1
    patients = {term: _rounded(each.total()) for term, each in forms.items()}
    common = sorted(filter(patients.get, patients), key=lambda term: (-patients[term], term))
    questions = {term: forms[term].most_common(1)[0][0] for term in common}
    for text, _ in candidates:
        for term, word in _questions_by_term(text).items():
            if word.isalpha():
                questions.setdefault(term, word)
    terms = tuple(questions)[:most_words]
    shares = ((patients.get(term) or 2) / (2 * len(wordings) + 4) for term in terms)
    rarities = bytes(round(-_RARITY_SCALE * math.log(share)) for share in shares)
    asked = [questions[term] for term in terms]
    return Lesson(teachers, tuple(candidates), listed, terms, asked, rarities)


def _questions_by_term(text: str) -> dict[str, str]:
    affirmed, denied = words_in(text)
    return {term_of(e): e for e in affirmed} | {DENIED + term_of(e): f"No {e}" for e in denied}


def _rounded(patients: int) -> int:
    """Down to 0, 5, 10, 20 and so on."""
    return FLOOR * (1 << (patients // FLOOR).bit_length() >> 1)


def _recurring(teachers: Sequence[CalibrationQuestion]) -> tuple[str, ...]:
    uses = Counter(text for each in teachers for text in each.candidates)
    usual = [text for text, count in uses.items() if count >= FLOOR]
    do_recur = sum(uses[text] for text in usual) >= _RECURRING_SHARE * uses.total()
    return tuple(without_respellings(usual)) if do_recur else ()
