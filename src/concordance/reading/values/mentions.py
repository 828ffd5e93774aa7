"""Finds values in text: a test's name, a number, and perhaps a unit and a range."""

import re
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

import re2

from concordance.reading.values.levels import Level, Value, in_unit_of_ranges
from concordance.reading.values.table import DIASTOLIC, QUANTITIES, SYSTOLIC, plain_unit

PRESSURES = "blood pressure", "bp", "nibp"
NAMED = {name.lower(): each for each in QUANTITIES for name in each.names}
NAMED |= dict.fromkeys(PRESSURES, SYSTOLIC)
ONLY_AS = {"mg": "Mg", "t": "T", "p": "P"}  # in any other case, these are something else
# With a number that is no result, these are something else too, and nothing is amiss.
AMBIGUOUS = {"t", "p", "ca", "cl", "mag", "b12", "anc", "alt", "systolic", "diastolic"}
SAID = dict.fromkeys(("high", "raised", "elevated"), Level.HIGH)
SAID |= dict.fromkeys(("low", "reduced"), Level.LOW) | {"normal": Level.NORMAL}
COMPARATORS = {"≤": "<=", "≥": ">="}
_CACHED = 20_000

_NAMES = "|".join(map(re.escape, sorted(NAMED, key=len, reverse=True)))
_LINKS = (
    "levels?|count|is|was|of|at|now|today|still|only|about|around|up|down|to|rose|fell|dropped|"
    f"measured|came back|{'|'.join(SAID)}"
)
# From a name to its number. `_LEAD` must match all of it, but this is far quicker to find.
_MAY_LEAD = re2.compile(rf"(?i)\b(?:{_NAMES})(?: +(?:{_LINKS}))*[ \t*|:=~(<>?-]*\.?\d".encode())
_ANY_LEAD = re2.Set.SearchSet()  # it only tells whether there is one, which is quicker still
_ANY_LEAD.Add(_MAY_LEAD.pattern)
_ANY_LEAD.Compile()
_LEAD = re.compile(
    rf"(?i)(?P<name>{_NAMES})(?P<link>(?: +(?:{_LINKS})){{0,5}}[ \t*|]*+(?:[:=~(–-][ \t*|]*+)?"
    r"(?:(?P<comparator>[<>]=?|[≤≥]) ?)?)(?=\.?\d$)"
)
_A_CHANGE = re.compile(r"(?i)\b(?:up|down|rose|fell|dropped)(?: +(?:about|around|only))?[ ~<>]*$")
_LONGEST_LEAD = 100
NUMBER = r"(?>[1-9]\d{0,2}(?:,\d{3}){1,2}(?!\d)|\d{1,7}(?:[.·]\d{1,4}|,\d\d?(?![\d,]))?|\.\d{1,4})"
_PER = r"(?:[dmuµμn]?l|mcl|mm[3³]|cmm|min(?:ute)?|hr?|[km]?g|m?mol|m[2²]|day|24 ?h|hpf)"
UNIT = (
    rf"(?:[x×*] ?)?10[\^*e]?[39³⁹] ?/ ?{_PER}|ml/min/1[.,]73 ?m\^?[2²]"
    rf"|[a-zµμ]{{0,7}}+/{_PER}(?:/{_PER})?(?: (?:feu|ddu))?"
    r"|%|mm ?hg|kpa|bpm|per min(?:ute)?|fl|s|secs?|seconds|mmol|meq|(?<=\d)k"
    r"|(?:[°º] ?|deg(?:rees?)? ?)?(?:c|f|celsius|fahrenheit)|[°º]|deg(?:rees?)?"
)
A_DOSE_OR_TIME = (
    r"[ -]?(?:mg|g|gm|grams?|mcg|[uµμ]g|ml|l|iu|units?|tab(?:let)?s?|caps?(?:ule)?s?|bags?|"
    r"doses?|times|x(?! ?10)|daily|od|bd|bid|tds|tid|[ap]m|min(?:ute)?s?|h(?:ou)?rs|hours?|"
    r"days?|weeks?|months?|years?|yrs?|y/?o|phosphate)\b(?![ :=]{1,2}\d)| hours?\b"
)
_A_MULTIPLE = r" ?(?:×(?! ?10)|(?:fold|uln)\b(?![ :=]{1,2}\d))"
A_DATE = (
    r"(?:[12]?\d|3[01]) (?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|(?-i:May)|june?|july?|"
    r"aug(?:ust)?|sept?|oct|nov|dec|(?:septem|octo|novem|decem)ber)\b"
)
# After a whole number, they may be its thousands, as in "1 200", or the next result.
_THREE_DIGITS = (
    r"(?<![.,·/]\d)(?<![.,·/]\d\d)(?<!/\d{3})[ \u2009\u202f]\d{3}"
    rf"(?![\d%]|[.,/]\d|{A_DOSE_OR_TIME})"
)
_RESULT = re.compile(
    rf"(?i)(?!{A_DATE})(?:{NUMBER} ?(?:-{{1,2}}>|→) ?){{0,6}}"  # earlier results
    rf"(?P<number>{NUMBER})(?: ?/ ?(?P<lower>\d{{2,3}}))?+"
    rf"(?P<more>(?:(?:[-–/]| to ){NUMBER}|{_THREE_DIGITS}){{1,6}})?+"
    rf"(?:[ \t|]{{0,8}}+(?P<unit>{UNIT})(?![\w/+-])"
    rf"|(?!{A_DOSE_OR_TIME}|{_A_MULTIPLE}|-[a-z]))(?![\w%]|[.:]\d)"
    rf"(?:[ \t]{{0,8}}+[(\[](?:(?:ref|normal|nr|range)[a-z .:]{{0,14}})?"
    rf"(?P<low>{NUMBER}) ?[-–] ?(?P<high>{NUMBER})(?: ?(?P<its_unit>{UNIT}))?[)\]])?"
)
_THOUSANDS = re.compile(r",(?=\d{3})")

_OF_BLOOD = "serum", "plasma", "blood", "total"
_NO_RESULT_AFTER = {
    *("no", "not", "without", "denies", "vitamin", "vit", "target", "goal", "aim", "keep"),
    *("maintain", "room", "oven", "water", "non", "anti", "mean"),
}
_AFTER_A_DENIAL = "had", "any", "a", "of", "documented", "recorded", "measured", "further"
_DENIAL = re.compile(
    rf"(?i)\b(?:no|not|never|without|denies)(?: (?:{'|'.join(_AFTER_A_DENIAL)}|episodes?))+ $"
)
_LONGEST_DENIAL = 50
_NO_THRESHOLD_AFTER = {"if", "for", "when", "unless", "until", "or"}
_OTHER_KINDS = {
    *("urine", "urinary", "csf", "fluid", "pleural", "ascitic", "synovial", "stool", "sweat"),
    *("ionized", "ionised", "direct", "indirect", "conjugated", "unconjugated", "fetal", "foetal"),
    *("baseline", "corpuscular", "pulmonary", "pa", "rv", "ventricular", "artery"),
}
_NAME_ALONE = re.compile(
    rf"(?:(?P<said>{'|'.join(SAID)}) )?(?:(?:{'|'.join(_OF_BLOOD)}) )?(?P<name>{_NAMES})"
    r"(?: level| count)?"
)
_LAST_WORD = re.compile(r"(?i)[a-z]{1,12} $")
_OTHER_SAMPLE = re2.compile(
    rb"(?i)\b(?:(?:csf|lumbar puncture|urinalysis|dipstick|ua)\b|(?:urine|fluid|lp|aspirate)"
    rb"(?: analysis| studies| results| dip| microscopy)?(?::| show(?:s|ed)))"
)
_END_OF_SAMPLE = re.compile(r"(?i)\.\s|\n|\b(?:serum|plasma|bloods?|labs|cbc|fbc|bmp)\b|$")
_END_OF_BLOCK = re.compile(r"(?i)\n\s*\n|:[ \t\r]*\n|\b(?:serum|plasma|bloods?|labs)\b|$")
_HEADS_A_BLOCK = re.compile(r":?[ \t\r]*\n")
_LONGEST_SAMPLE = 400  # characters


class Mention(NamedTuple):
    """A test's result in a text. A blood pressure has two values."""

    start: int
    end: int
    written: str  # which is read in the same way when it stands alone
    values: tuple[Value, ...]  # none, if it is of another sample or in a form that is not read


class _Lead(NamedTuple):
    """From the start of a test's name to its number."""

    name: str
    length: int
    comparator: str
    said: Level | None
    is_joined: bool  # as in "K7.2" or "Na-121"
    has_bracket: bool
    is_change: bool  # as in "Hb fell 3", where the number may be the fall


def may_mention(text: str) -> bool:
    """False for nearly every text that has no value."""
    return bool(_ANY_LEAD.Match(plain_letters(text).encode("ascii", "replace")))


def mentions_in(text: str) -> Iterator[Mention]:
    """In their order. A dose, a duration or a target is none."""
    plain = plain_letters(text)
    letters, done = plain.encode("ascii", "replace"), 0  # a byte for each character
    samples = None
    for hint in _MAY_LEAD.finditer(letters):
        start, end = hint.span()
        lead = _lead(plain[start:end]) if done <= start >= end - _LONGEST_LEAD else None
        if not lead or not (mention := _mention(plain, start, lead, done)):
            continue
        if mention.values and mention.values[0].quantity.is_of_blood:
            samples = samples or Samples(plain, letters)
            if sample := samples.at(start):
                mention = mention._replace(written=f"{sample} {mention.written}", values=())
        yield mention
        done = mention.end


def value_named(name: str, number: float, unit: str) -> Value | None:
    """For a number and a unit that came apart from their test's name."""
    found = _NAME_ALONE.fullmatch(name.lower())
    if not found or found["name"] in PRESSURES:
        return None
    return Value(NAMED[found["name"]], number, unit, said=SAID.get(found["said"]))


class Samples:
    """Where a text tells of a sample other than blood. Ask for places in their order."""

    def __init__(self, text: str, letters: bytes) -> None:
        self._text, self._name, self._end = text, "", 0
        self._headings = _OTHER_SAMPLE.finditer(letters)
        self._next = next(self._headings, None)

    def at(self, place: int) -> str:
        """The sample's kind, or nothing for blood."""
        while self._next and self._next.end() <= place:
            start, end = self._next.span()
            self._name = "urine" if self._text[start] in "uUdD" else "fluid"
            block = _HEADS_A_BLOCK.match(self._text, end)
            ending, end = (_END_OF_BLOCK, block.end()) if block else (_END_OF_SAMPLE, end)
            self._end = next(ending.finditer(self._text, end, end + _LONGEST_SAMPLE)).start()
            self._next = next(self._headings, None)
        return self._name if place < self._end else ""


def plain_letters(text: str) -> str:
    """Of the same length."""
    return text if text.isascii() else text.replace("₂", "2").replace("₃", "3").replace("\xa0", " ")


@lru_cache(_CACHED)
def _lead(written: str) -> _Lead | None:
    """That ends with the number's first digit."""
    if not (found := _LEAD.match(written)):
        return None
    name, link, comparator = found["name"].lower(), found["link"], found["comparator"] or ""
    if ONLY_AS.get(name, found["name"]) != found["name"] or (name[-1].isdigit() and not link):
        return None
    said = next((SAID[each] for each in link.lower().split() if each in SAID), None)
    comparator = COMPARATORS.get(comparator, comparator)
    kinds = link in ("", "-"), "(" in link, bool(_A_CHANGE.search(link))
    return _Lead(name, found.end(), comparator, said, *kinds)


def _mention(text: str, start: int, lead: _Lead, done: int) -> Mention | None:
    """`done` is where the one before it ended."""
    sign = text[start - 1 : start]
    if sign.isalpha() or sign == "/" or (sign == "-" and text[start - 2 : start - 1].isalpha()):
        return None
    if not (result := _RESULT.match(text, start + lead.length)):
        return None
    if (word := _word_before(text, start, done)) in _OF_BLOOD:
        start -= len(word) + 1
        word = _word_before(text, start, done)
    if word in _NO_RESULT_AFTER or (lead.comparator and word in _NO_THRESHOLD_AFTER):
        return None
    if word in _AFTER_A_DENIAL and _DENIAL.search(text, max(done, start - _LONGEST_DENIAL), start):
        return None
    if word in SAID or word in _OTHER_KINDS:
        start -= len(word) + 1
    if (values := _values(lead, SAID.get(word, lead.said), result.groups())) is None:
        return None
    end = result.end() + (lead.has_bracket and text.startswith(")", result.end()))
    return Mention(start, end, text[start:end], () if word in _OTHER_KINDS else values)


def _word_before(text: str, start: int, done: int) -> str:
    if start - 2 < done or text[start - 1] != " " or not text[start - 2].isalpha():
        return ""
    found = _LAST_WORD.search(text, max(done, start - 14), start)
    return found[0][:-1].lower() if found else ""


@lru_cache(_CACHED)
def _values(lead: _Lead, said: Level | None, result: tuple[str, ...]) -> tuple[Value, ...] | None:
    """None if it is no result after all. `result` has the groups of `_RESULT`."""
    number, lower, more, unit, low, high, its_unit = result
    value = Value(NAMED[lead.name], number_in(number), unit or "", lead.comparator)
    if more or lead.is_change or (lead.name in PRESSURES) != bool(lower):
        values: tuple[Value, ...] = ()
    elif lower:
        values = value, value._replace(quantity=DIASTOLIC, number=float(lower))
    else:
        # Beside a vital sign, a range is the day's lowest and highest.
        has_range = low and value.quantity.is_of_blood and number_in(low) < number_in(high)
        is_alike = not (unit and its_unit) or plain_unit(its_unit) == plain_unit(unit)
        own = (number_in(low), number_in(high)) if has_range and is_alike else None
        values = (value._replace(own_range=own, said=said),)
    if lead.is_joined and len(lead.name) == 1 and not unit and number[1:2] != ".":
        return None  # "K7.2" is a potassium, but "K11.2" and "T78.3" are codes
    is_doubtful = lead.is_joined or lead.name in AMBIGUOUS
    return None if is_doubtful and not any(map(in_unit_of_ranges, values)) else values


def number_in(written: str) -> float:
    """A comma before three digits parts thousands, and any other is a decimal one."""
    written = written.replace("·", ".")
    return float(_THOUSANDS.sub("", written).replace(",", ".") if "," in written else written)
