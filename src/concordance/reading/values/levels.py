"""Judges a value. It has a level only if every unit and range that could apply gives that one."""

import math
from collections.abc import Sequence
from enum import Enum
from functools import lru_cache
from typing import NamedTuple

from concordance.reading.values.people import Person
from concordance.reading.values.table import QUANTITIES, TEMPERATURE, Quantity, Range, plain_unit

_BEYOND = 2  # with its unit, a value is believed up to so many times its test's `most`
_VITAL_SIGNS = {each.name for each in QUANTITIES if not each.is_of_blood}
_CLINICAL_WORDS = {  # as notes have them. One high pressure is no "hypertension".
    "low systolic blood pressure": "hypotension",
    "low temperature": "hypothermia",
    "low heart rate": "bradycardia",
    "high heart rate": "tachycardia",
    "low respiratory rate": "bradypnea",
    "high respiratory rate": "tachypnea",
    "low oxygen saturation": "hypoxemia",
}
_JUST = 1e-6
_CACHED = 20_000


class Level(Enum):
    """A normal value is scored as a denial, as in "no abnormal sodium"."""

    LOW = "low"
    HIGH = "high"
    NORMAL = "normal"


class Value(NamedTuple):
    """One result, as it was given."""

    quantity: Quantity
    number: float
    unit: str = ""
    comparator: str = ""  # <, <=, > or >=
    own_range: tuple[float, float] | None = None  # the laboratory's, which outranks the table
    said: Level | None = None  # as in "raised CRP 8"


class Verdict(NamedTuple):
    """All that is scored of a value."""

    name: str  # of its test
    level: Level
    is_marked: bool = False  # it is surely far outside its range

    def words(self, *, is_now: bool = True) -> str:
        """A normal value of another time or person denies nothing."""
        if self.level is Level.NORMAL:
            return f"{'abnormal' if is_now else 'normal'} {self.name}"
        if (self.name, self.level) == (TEMPERATURE.name, Level.HIGH):
            return "high fever" if self.is_marked else "fever"
        return f"{'very ' * self.is_marked}{self.level.value} {self.name}"

    def scored(self, *, is_now: bool = True) -> str:
        """A degree is one word with its test. Alone, it would liken all extreme values.

        So is a vital sign's level. Nearly every note has some, and their "high", "blood" and
        "heart" would drown those of other findings. See journal/values.md.
        """
        words = self._replace(is_marked=False).words(is_now=is_now)
        if self.name in _VITAL_SIGNS:
            words = _CLINICAL_WORDS.get(words) or _as_one_word(words)
        return f"{words} {_as_one_word(self.words())}" if self.is_marked else words


def level_within(number: float, low: float = -math.inf, high: float = math.inf) -> Level:
    """Both ends are normal."""
    return Level.HIGH if number > high else Level.LOW if number < low else Level.NORMAL


def verdict_on(value: Value, person: Person) -> Verdict | None:
    """None if its level can't be told. A word beside it settles a doubt, but must be possible."""
    quantity, numbers = value.quantity, in_unit_of_ranges(value)
    found = [_judged(quantity, e, each) for each in _ranges_for(quantity, person) for e in numbers]
    levels = {level for level, _ in found}
    if value.own_range and not value.comparator:
        levels = {level_within(value.number, *value.own_range)}
    if value.said:
        levels &= {value.said}
    if len(levels) != 1:
        return None
    level = levels.pop()
    is_marked = (level, True) in found and (level, False) not in found and not value.comparator
    return Verdict(quantity.name, level, is_marked)


@lru_cache(_CACHED)
def in_unit_of_ranges(value: Value) -> Sequence[float]:
    """What it may be, by each unit that it could be in. After a comparator, the two extremes."""
    quantity, written = value.quantity, plain_unit(value.unit)
    if not written:
        units = [each for each in quantity.units.values() if each.is_usual]
    else:
        units = [quantity.units[written]] if written in quantity.units else []
    most = quantity.most * (_BEYOND if written and quantity.is_of_blood else 1)
    numbers = [round(value.number * each.factor + each.offset, 4) for each in units]
    numbers = [each for each in numbers if quantity.least <= each <= most]
    if numbers and value.comparator:
        just, extreme = (-_JUST, quantity.least) if "<" in value.comparator else (_JUST, most)
        return [extreme, *(each + just * ("=" not in value.comparator) for each in numbers)]
    return numbers


def _as_one_word(words: str) -> str:
    return words.replace(" ", "").replace("-", "")


def _judged(quantity: Quantity, number: float, normal: Range) -> tuple[Level, bool]:
    """It is marked a third of the way, by ratio, from its range to the end of what is believed."""
    level = level_within(number, normal.low, normal.high)
    if level is Level.HIGH:
        return level, number * number * number > normal.high * normal.high * quantity.most
    is_far = number * number * number < normal.low * normal.low * quantity.least
    return level, level is Level.LOW and is_far


@lru_cache(_CACHED)
def _ranges_for(quantity: Quantity, person: Person) -> Sequence[Range]:
    """None at all, if they may be too young for every one."""
    if person.youngest < quantity.ranges[0].from_years:
        return ()
    return [
        each
        for each in quantity.ranges
        if each.from_years <= person.oldest
        and person.youngest < each.below_years
        and (each.sex == person.sex or not (each.sex and person.sex))
    ]


BY_LOINC = {code: each for each in QUANTITIES for code in each.loinc}
VERDICTS = [
    Verdict(name, level, is_marked)
    for name in dict.fromkeys(each.name for each in QUANTITIES)
    for level in Level
    for is_marked in ((False,) if level is Level.NORMAL else (False, True))
]
SCORED_AS = {
    each.words(is_now=is_now).lower(): each.scored(is_now=is_now)
    for each in VERDICTS
    for is_now in (True, False)
}
