"""Tells whether a finding's name could say who someone is. Every hospital sees the question."""

import re
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Any

from concordance.cds.fhir import Resource
from concordance.cds.sentences import in_plain_words
from concordance.reading.identifiers import identifiers_in
from concordance.reading.terms.letters import UNSPACED, decomposed, unaccented
from concordance.reading.terms.particulars import RUN, Facts, runs_of, without_umlauts

# In any name, these may be a record number, a date or an address.
_NUMBERED = re.compile(r"\d{4}|\d[-/.]\d+[-/.]\d|@")
_MONTH = "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)"
# Where someone may have typed the name, so may these.
_TYPED = re.compile(
    r"(?i)\d{3}|\d \d+ \d|\d\.\d+\."
    r"|\b(?:\d\d/\d|\d/(?!10)\d\d)"
    rf"|\d(?:st|nd|rd|th)?(?: of)?\W{{0,3}}{_MONTH}|"
    rf"\b{_MONTH}(?:r?uary|ch|il|e|y|ust|t|t?ember|ober)?(?: the)?\W{{0,3}}\d"
)
# But not a pair in which neither number can be a month, or a score right after its scale's name.
_SCALES = {
    "pain": "(?:[1-9]|10)/10",
    "gcs|glasgow coma": "(?:[3-9]|1[0-5])/15",
    "mmse|moca": r"[12]?\d/30",
    "vision|acuity": "6/(?:[4-69]|12|18|24|36)|[1-6]/60",
    "power|strength": "[0-5]/5",
    "murmur|grade": "[1-6]/[46]",
    "hiv|hsv|htlv": "1/2",
    "ca": "19-9|15-3",
}
_NO_MONTH = r"(?:1[3-9]|[2-9]\d)"
_SCORES = (
    rf"(?:(?<![\w/.-]){_NO_MONTH}/{_NO_MONTH}"
    + "".join(
        rf"|\b(?:{scale})(?: scale)?(?: score)?(?: of)?[ :=(]{{1,3}}(?:{scores})"
        for scale, scores in _SCALES.items()
    )
    + r")(?!\W*\d)"
)
_SCORE = re.compile(_SCORES, re.IGNORECASE)
# Any other short pair may be a day and a month, or as well a grade, a range or a duration.
_PAIR = re.compile(rf"(?i)({_SCORES})|(?<![\w/.])\d\d? ?[-–/] ?\d\d?(?!\d)")
_LONGEST_ABBREVIATION = 4
_PEOPLE = ("Patient", "RelatedPerson", "Practitioner", "Person")
_JOINT = re.compile(r"(?<=[a-z])(?=[A-Z])")
_UNSPACED = re.compile(f"[{UNSPACED}]")
_RARE_LETTERS = 6  # a name this long is seldom part of another word by chance


class People:
    """What a chart says of its patient, and of anyone else whom it names."""

    def __init__(self, patient: Resource, resources: Iterable[Resource]) -> None:
        everything = [
            e for each in (patient, *resources) for e in (each, *each.get("contained", []))
        ]
        people = [patient, *(each for each in everything if each.get("resourceType") in _PEOPLE)]
        people += [contact for each in people for contact in each.get("contact", [])]
        mentions = list(_under(everything, "subject"))
        names = {*_under(_under(people, "name"), "text", "family", "given")}
        names |= {*_under(mentions, "display")}
        words = {word for name in names for word in _words(name)}
        self._words = {each for each in words if len(each) > 1}
        self._anywhere = {e for e in words if len(e) >= _RARE_LETTERS or _UNSPACED.search(e)}
        facts = {*_under(_under(people + mentions, "identifier", "telecom"), "value")}
        facts |= {*_under(_under(people, "address"), "text", "line", "city", "postalCode")}
        self._facts = Facts(map(str, (*facts, *_under(people, "id"))))

    def may_be_in(self, name: str, *, is_public: bool) -> bool:
        """Even a public code's name is checked, as an EHR may put any text in its place."""
        typed = _SCORE.sub(lambda score: score[0].replace("/", " "), name)
        if _NUMBERED.search(name) or (
            not is_public and (_TYPED.search(typed) or _has_capitalised_word(name))
        ):
            return True
        spaced = " ".join(runs_of(name))
        return (
            not self._words.isdisjoint(_words(name))
            or any(each in spaced for each in self._anywhere)
            or self._facts.are_in(name)
            or bool(identifiers_in(name, [in_plain_words(name)]))
        )


def without_short_dates(name: str) -> str:
    """A typed name, less any pair of numbers that may be a date, as in "fell 3/4"."""
    return " ".join(_PAIR.sub(lambda found: found[1] or " ", name).split())


def _has_capitalised_word(name: str) -> bool:
    """After its first. A lone abbreviation, such as "CMV" or "IgG", is none."""
    words = RUN.findall(unaccented(decomposed(name)))[1:]
    return any(
        each[0].isupper() and (each[-1].islower() or len(each) > _LONGEST_ABBREVIATION)
        for each in words
    ) or any(all(e.isupper() and len(e) > 2 for e in pair) for pair in pairwise(words))


def _under(elements: Iterable[Resource], *fields: str) -> Iterator[Any]:
    """What the elements hold in these fields, each of which may repeat."""
    for element in elements:
        for value in filter(None, map(element.get, fields)):
            yield from filter(None, value) if isinstance(value, list) else [value]


def _words(text: str) -> set[str]:
    """As they are written, with "McCoy" in two, "O'Shea" in one, and "Müller" as "Mueller"."""
    spellings = [text, _JOINT.sub(" ", text), re.sub("['’-]", "", text)]
    spellings += [without_umlauts(text)]
    return {word for each in spellings for word in runs_of(each)}
