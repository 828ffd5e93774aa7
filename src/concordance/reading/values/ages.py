"""Finds how old the patient may be. Where the text leaves a doubt, the span takes in both ages.

A value then gets a level only if the ranges of every age in that span agree.
"""

import math
import re
from collections.abc import Iterator

from concordance.reading.values.people import (
    ADULT,
    COUNTS,
    OTHER,
    SEXES,
    SPELLED,
    STAGES,
    WHO,
    YEARS_IN,
    Person,
    is_theirs,
)

_Span = tuple[float, float]

_YEARS_IN = YEARS_IN | {"h": 1 / 8760, "/12": 1 / 12, "/52": 7 / 365, "/7": 1 / 365}
_STAGES = STAGES | {
    **dict.fromkeys(("neonatal", "dol", "nicu"), STAGES["newborn"]),
    **dict.fromkeys(("preterm", "premie", "preemie", "weeker"), STAGES["infant"]),
    **dict.fromkeys(("kid", "schoolboy", "schoolgirl", "preschooler"), STAGES["child"]),
    **dict.fromkeys(("pediatric", "paediatric", "peds", "paeds"), (0, 17.99)),
    **dict.fromkeys(("pregnant", "elderly", "primigravida", "postpartum"), ADULT),
    "teen": STAGES["teenager"],
}
_COUNT = rf"\d{{1,3}}(?:\.\d)?|(?:{SPELLED})\b"
_AGE = re.compile(
    rf"(?i)(?=[\daotfsen])(?<![\w./])(?<!ty[ -])(?P<aged>aged?[:,]? ?)?(?P<count>{_COUNT})"
    rf"(?:(?: to |-)(?P<most>\d{{1,3}}))?(?P<gap>[ -]?)"
    r"(?P<span>years?|yrs?|months?|mos?|mths?|weeks?|wks?|days?|hours?|hrs?|[ymwdh]|/12|/52|/7)?"
    r"(?: ?(?:and )?(?<!\d)\d\d? ?(?:months?|mo?|weeks?|days?)\b)?"
    r"(?P<old>[ -]?old|[/.]?o\.?| of (?:age|life))?"
    rf"(?P<who>[ ,]{{0,2}}(?:{WHO}|(?-i:[MF]))(?!/))?(?![\w/])"
)
_OF_SOMETHING_ELSE = re.compile(
    r"(?i)\b(?:gestation(?:al)?|ga|bone|mental|developmental|maternal|paternal|ex|at|since|from|by"
    r"|until|for|onset)[ :-]{1,2}(?:the )?(?:age (?:of )?)?$"
)
_NO_AGE_IF_FOLLOWED = re.compile(r"(?i)[ -](?:gestation|pregnan|ago|h/o|hx|history|of\b)")
_MAY_BE_THAT_OLD = re.compile(
    r"(?i) (?:rash|wound|lesion|cut|burn|bite|injury|ulcer|bruise|scar|fracture|laceration)\b"
)
_A_RELATIVE = re.compile(rf"(?i)[ -](?:{OTHER})\b")
_OPENS = re.compile(r"(?i)(?:^|[.:\n]|\b(?:an?|pt|patient|this|is))\s*$")
_WORD, _OF_PEOPLE = re.compile("[a-z]+"), {*_STAGES, *SEXES} - {"m", "f"}
_A_BIRTH = re.compile(r"(?i)\b(?:gestational age|day \d+ of life|apgars?|birth ?weight)\b")
_OPENING = 300  # characters, in which a word such as "child" is taken for the patient
_MOST_AGES = 200


def patient_in(text: str) -> Person:
    """With no word of their age, they are taken for an adult."""
    sure, possible, sex = list[_Span](), list[_Span](), ""
    for span, is_sure, who in _ages(text):
        (sure if is_sure else possible).append(span)
        sex = sex or SEXES.get(who, "") * is_sure
    stages = list[_Span]()
    opening, at = text[:_OPENING].lower(), 0
    for word in filter(_OF_PEOPLE.__contains__, _WORD.findall(opening)):
        at = opening.index(word, at) + len(word)
        is_own = is_theirs(opening, at - len(word)) and not _A_RELATIVE.match(opening, at)
        sex = sex or SEXES.get(word, "") * is_own
        if word in _STAGES:
            (stages if is_own else possible).append(_STAGES[word])
    if _A_BIRTH.search(text):
        possible.append(STAGES["newborn"])
    if sure and stages[:1] == [ADULT] and sure[0][1] < 1:  # a man, and something 3 days old
        sure.append(ADULT)
    if stages[1:] and ADULT not in stages:  # a baby boy
        stages = [min(stages, key=lambda each: each[1])]
    spans = sure or stages[:1] or [*possible, ADULT]
    return Person(min(each[0] for each in spans), max(each[1] for each in spans), sex)


def _ages(text: str) -> Iterator[tuple[_Span, bool, str]]:
    """Each one that may be the patient's, whether it surely is, and any word for them."""
    found = (e for e in _AGE.finditer(text) if e["aged"] or e["span"] or e["who"])
    for each, _ in zip(found, range(_MOST_AGES), strict=False):
        start, span = each.start(), (each["span"] or "y").lower()
        who = (each["who"] or "").strip(" ,").lower()
        if _OF_SOMETHING_ELSE.search(text, max(0, start - 30), start):
            continue
        years = _YEARS_IN.get(span) or _YEARS_IN[span[0]]
        is_named = who and ("," not in each["who"] or each["old"] or not span.endswith("s"))
        if not (is_named or each["old"]) and _NO_AGE_IF_FOLLOWED.match(text, each.end()):
            continue
        count = COUNTS.get(each["count"].lower()) or float(each["count"])
        ages = count * years, max(count, float(each["most"] or 0)) * years
        is_first = _OPENS.search(text, max(0, start - 12), start)
        if each["aged"] or each["old"] or (is_named and (each["span"] or is_first)):
            is_own = is_theirs(text, start) and not _A_RELATIVE.match(text, each.end())
            is_own &= not text.endswith((" of a ", " of an "), 0, start) or "case of" in text
            yield ages, is_own and not (years < 1 and _MAY_BE_THAT_OLD.match(text, each.end())), who
        elif is_first and each["span"]:
            if span in ("y", "yr", "yrs", "mo", "mos", "mth", "mths"):
                yield ages, not each["gap"] or text[each.end() : each.end() + 1] == ",", ""
            elif span == "m" or not text[each.end() :][:1].strip(",.;") or "-" in each["gap"]:
                yield (ages[0], math.inf), False, ""
