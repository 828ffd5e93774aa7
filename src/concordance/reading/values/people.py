"""Finds the patient's age and sex in a text, since ranges depend on them."""

import math
import re
from collections.abc import Mapping
from typing import NamedTuple, TypeVar

import re2

ADULT = 18.0, math.inf
YEARS_IN = {"y": 1, "m": 1 / 12, "w": 7 / 365, "d": 1 / 365}
STAGES: dict[str, tuple[float, float]] = {
    **dict.fromkeys(("newborn", "neonate"), (0, 0.07)),
    **dict.fromkeys(("infant", "baby"), (0, 0.99)),
    "toddler": (1, 2.99),
    **dict.fromkeys(("child", "boy", "girl"), (1, 17.99)),
    **dict.fromkeys(("teenager", "adolescent"), (13, 17.99)),
    **dict.fromkeys(("man", "gentleman", "woman", "lady", "adult"), ADULT),
}
SEXES = dict.fromkeys(("m", "male", "man", "gentleman", "boy"), "M")
SEXES |= dict.fromkeys(("f", "female", "woman", "lady", "girl"), "F")
WHO = "|".join(each for each in {**STAGES, **SEXES} if len(each) > 1)
OTHER = "mother|father|sister|brother|sibling|son|daughter|wife|husband|partner|friend"
_NOT_THEIRS = re.compile(
    rf"(?i)\b(?:(?:{OTHER})(?: is| was|,)?|at|since|from|by|until|his|her|their|(?:ha[sd]|with) a)"
    r"(?: the)? \(?$|\bfor $"
)
_SPAN = r"years?|yrs?|y|months?|mos?|mths?|weeks?|wks?|days?"
SPELLED = (  # from 1. Anyone older has an adult's ranges.
    "one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|thirteen|fourteen|fifteen|"
    "sixteen|seventeen|eighteen"
)
COUNTS = {word: count for count, word in enumerate(SPELLED.split("|"), 1)}
_NUMBER = rf"(?:\d{{1,3}}(?:\.\d)?|(?:{SPELLED})\b)"
# As in "3 years old", "3 m/o", "3 y F" or "3 week boy". A lone "m" could be the sex.
_OLD = rf"(?:{_SPAN})[ -](?:old|of age)|y[/.]?o|[mwd][/.]o|(?:{_SPAN})[ ,]{{1,2}}(?:{WHO}|[mf])"
_MAY_BE_AGE = re2.compile(rf"(?i)\b(?:aged?[:,]? ?{_NUMBER}|{_NUMBER}[ -]?(?:{_OLD}))".encode())
_AGE = re.compile(
    rf"(?i)\b(?:aged?[:,]? ?(?P<aged>{_NUMBER})(?![\d/-])(?: ?(?P<aged_in>{_SPAN})\b)?"
    rf"|(?<!ty[ -])(?P<old>{_NUMBER})[ -]?(?P<old_in>{_OLD})\b(?!/)"
    rf"(?![ -](?:{OTHER})\b))(?:[., ]+(?P<sex>[mf])\b(?!/))?"
)
# Under a year, it may be the age of a rash or a wound.
_A_PERSON_FOLLOWS = re.compile(
    rf"(?i) ?(?:$|[^\w ]|(?:{WHO}|with|who|has|is|was|in|presen\w+|brought|born|term|ex)\b)"
)
_SOMEONE = re.compile(rf"\b(?:{WHO})\b(?![ -](?:{OTHER})\b)")
_OPENING = 300  # characters, in which a word such as "child" is taken for the patient

# "45M" is an age where a description starts. Elsewhere it is as likely a distance or a catheter.
_SHORT = r"(\d{1,2})(?:[ /]?([MF])|[ -]?(?:y/?o|Y/?O|yr?)([MFmf])|y/?o|Y/?O)\b"
_MAY_BE_SHORT = re2.Set.SearchSet()
_MAY_BE_SHORT.Add(rf"\b{_SHORT}".encode())
_MAY_BE_SHORT.Compile()
_SHORT_AGE = re.compile(
    rf"(?m)(?:^[ \t]{{0,8}}|(?<=[.:] )|(?<=\b[Aa] )|(?<=\b[Aa]n )|(?<=\b[Pp]t )|(?<=\b[Tt]his ))"
    rf"(?<!(?i:temp): )(?<!(?i:temperature): )(?<!\bT: ){_SHORT}"
    r"(?![/'-]\w| ?(?i:catheter|foley|sheath|drain|tube|stent|walk))"
)

_Meaning = TypeVar("_Meaning")


class Person(NamedTuple):
    """As much as is known. With no word of their age, they are taken for an adult."""

    youngest: float = ADULT[0]
    oldest: float = ADULT[1]
    sex: str = ""


def person_in(text: str) -> Person:
    """By the first age that is not plainly somebody else's, or of another time."""
    letters = text.encode("ascii", "replace")  # a byte for each character
    for hint in _MAY_BE_AGE.finditer(letters):
        if not (found := _AGE.match(text, hint.start())):
            continue
        number, span = (found["aged"] or found["old"]).lower(), found["aged_in"] or found["old_in"]
        span, last = (span or "y")[0].lower(), found[0].replace(",", " ").split()[-1].lower()
        is_named = found["sex"] or last in SEXES or last in STAGES
        is_of_a_person = span == "y" or is_named or _A_PERSON_FOLLOWS.match(text, found.end())
        if is_of_a_person and is_theirs(text, found.start()):
            count = COUNTS.get(number) or float(number)
            sex = found["sex"] or SEXES.get(last) or _first(SEXES, text, "")
            return Person(count * YEARS_IN[span], count * YEARS_IN[span], sex.upper())
    return Person(*_first(STAGES, text, ADULT), _first(SEXES, text, ""))


def is_age(words: str) -> bool:
    """Whether they start with one."""
    return bool(_AGE.match(words))


def with_plain_ages(text: str) -> str:
    """With "45 year old, male" for "45M", which would be one word."""
    if not _MAY_BE_SHORT.Match(text.encode("ascii", "replace")):
        return text
    return _SHORT_AGE.sub(_in_words, text)


def _first(meanings: Mapping[str, _Meaning], text: str, otherwise: _Meaning) -> _Meaning:
    opening = text[:_OPENING].lower()
    for each in _SOMEONE.finditer(opening):
        if each[0] in meanings and is_theirs(opening, each.start()):
            return meanings[each[0]]
    return otherwise


def is_theirs(text: str, start: int) -> bool:
    """Whether the words before this place leave an age there to the patient."""
    return not _NOT_THEIRS.search(text, max(0, start - 20), start)


def _in_words(found: re.Match[str]) -> str:
    sex = {"M": ", male", "F": ", female", "": ""}[(found[2] or found[3] or "").upper()]
    goes_on = re.match(r" (?!with\b)[^\W_]", found.string[found.end() : found.end() + 6])
    return f"{found[1]} year old{sex}" + "," * bool(goes_on and sex)
