"""Finds the date of birth that a patient's record gives, in the forms in which notes write it."""

import re
from collections.abc import Sequence
from itertools import accumulate

from concordance.node.names import folded_words

_DATE = re.compile(r"(\d\d)(\d\d)-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])")
# How each begins in the main languages of western Europe, and its Roman numeral.
_MONTHS = (
    ("jan|ene|gen", "i"),
    ("fe[bv]", "ii"),
    ("ma[ae]?r|mrt", "iii"),
    ("a[bpv]r", "iv"),
    ("ma[gijy]|mei", "v"),
    ("jui?n|giu", "vi"),
    ("jui?l|lug", "vii"),
    ("aug|ago|aou", "viii"),
    ("se[pt]", "ix"),
    ("o[cktu]t", "x"),
    ("nov", "xi"),
    ("de[cz]|dic", "xii"),
)
_FIRST_DAYS = (
    *("first|one", "second|two", "third|three", "four", "fifth|five", "six", "seven"),
    *("eighth|eight", "ninth|nine", "ten", "eleven", "twelfth|twelve", "thirteen", "fourteen"),
    *("fifteen", "sixteen", "seventeen", "eighteen", "nineteen"),
)
_DAYS = (
    *_FIRST_DAYS,
    "twentieth|twenty",
    *(f"twenty ?(?:{each})" for each in _FIRST_DAYS[:9]),
    "thirtieth|thirty",
    "thirty ?(?:first|one)",
)
_BIRTH = (
    r"\b(?:born|birth|b ?day|d ?o ?b|geb|naci|naissance|nee? le|nat[oa] il)[a-z]* (?:[a-z]+ ){0,4}"
)
_GAP = r"(?:st|nd|rd|th|er|o)? ?(?:(?:(?:day )?of|the|del?|年|月) ?)?(?:(?<!\d)|(?!\d))"


def without_birth_dates(sentences: Sequence[str], dates: Sequence[str]) -> list[str]:
    """Drops each that has any part of such a date. The point in "Mar. 4" ends a sentence."""
    folded = [" ".join([*folded_words(each), ""]) for each in sentences]
    text, starts = "".join(folded), [0, *accumulate(map(len, folded))]
    patterns = {_pattern(*each.groups()) for each in map(_DATE.match, dates) if each}
    found = [match.span() for each in patterns for match in re.finditer(each, text)]
    return [
        each
        for at, each in enumerate(sentences)
        if not any(start < starts[at + 1] and end > starts[at] for start, end in found)
    ]


def _pattern(century: str, yy: str, mm: str, dd: str) -> str:
    name, numeral = _MONTHS[int(mm) - 1]
    year, day = f"(?:{century})?{yy}", rf"(?:0?{int(dd)}|\b(?:{_DAYS[int(dd) - 1]}))"
    named = f"(?<![a-z])(?:{name})[a-z]{{0,7}}"
    month = f"(?:0?{int(mm)}|(?:{name})[a-z]{{0,7}}|{numeral})"
    parted = map(_GAP.join, [(day, month, year), (month, day, year), (year, month, day)])
    run_together = dd + mm + year, mm + dd + year, year + mm + dd
    # With no year, two bare numbers may be a score or a dose.
    yearless = [
        _GAP.join([day, named]),
        _GAP.join([named, day]) + r"(?:st|nd|rd|th)?\b",
        f"{_BIRTH}(?:{day}{_GAP}{month}|{month}{_GAP}{day})",
        f"{month} ?月 ?{day}",
    ]
    return rf"(?<!\d)(?:{'|'.join([*parted, *run_together, *yearless])})(?!\d)"
