"""Finds results in a text, and gives a value only where all of one is accounted for.

That is: the word before the test's name, the number, its unit and multiplier, any flag and range,
any earlier or later results, and the word after it. A result with any other part has no values.
"""

import math
import re
from collections.abc import Iterator
from functools import lru_cache

import re2

from concordance.reading.values.levels import Level, Value, in_unit_of_ranges
from concordance.reading.values.mentions import (
    A_DATE,
    A_DOSE_OR_TIME,
    AMBIGUOUS,
    COMPARATORS,
    NAMED,
    NUMBER,
    ONLY_AS,
    PRESSURES,
    SAID,
    UNIT,
    Mention,
    Samples,
    number_in,
    plain_letters,
)
from concordance.reading.values.table import (
    DIASTOLIC,
    OF_ANY_VESSEL,
    REVISED,
    Quantity,
    plain_unit,
)

_ALSO = {"saturations": "sats", "sat": "sats", "bsl": "glucose", "rbs": "glucose", "plats": "plt"}
_ALSO |= {
    f"{kind} {name}": "hba1c"
    for kind in ("glycated", "glycosylated")
    for name in ("hemoglobin", "haemoglobin", "hb")
}
TESTS = {name: REVISED.get(each, each) for name, each in NAMED.items()}
TESTS |= {name: TESTS[same] for name, same in _ALSO.items()}
_NAMES = "|".join(map(re.escape, sorted(TESTS, key=len, reverse=True)))
_MOVES = (
    "up|down|rose|risen|rising|fell|fallen|falling|dropped|dropping|increased|decreased|improved|"
    "improving|climbed|climbing|trending|peaked|went|spiked"
)
_LINKS = (
    "levels?|count|is|was|were|are|has|of|at|now|today|still|only|about|around|to|from|measured|"
    f"came back|remains|on admission|on arrival|this morning|{_MOVES}|{'|'.join(SAID)}"
)
_UNIT = (
    r"(?:[x×*] ?10[\^*e]?[\d²³⁴⁵⁶⁹]|lakhs?|thousand) ?/ ?(?:[uµμ]l|mcl|mm[3³]|cu? ?u?mm)|lakhs?"
    rf"|[a-z]{{0,5}}/cu\.? ?mm|(?:gm?|mg) ?%|(?:beats|breaths) per minute|{UNIT}"
)
_MAY_LEAD = re2.compile(
    rf"(?i)\b(?:{_NAMES})(?:,? serum| ?\([^()\s]{{1,12}}\))?(?: +(?:{_LINKS}))*"
    r"[ \t*|:=~(<>?-]*\.?\d".encode()
)
_ANY_LEAD = re2.Set.SearchSet()  # it only tells whether there is one, which is quicker
_ANY_LEAD.Add(_MAY_LEAD.pattern)
_ANY_LEAD.Compile()
_LEAD = re.compile(
    rf"(?i)(?P<name>{_NAMES})(?:,? serum| ?\((?:(?P<unit>{_UNIT})|{_NAMES}|(?P<kind>[^()\s]+))\))?"
    rf"(?P<link>(?: +(?:{_LINKS})){{0,5}}[ \t*|]*+(?:[:=~(–-][ \t*|]*+)?"
    r"(?:(?P<comparator>[<>]=?|[≤≥]) ?)?)(?=\.?\d$)"
)
_A_CHANGE = re.compile(rf"(?i)\b(?:{_MOVES})(?: +(?:about|around|only))?[ ~<>]*$")
_GAP = r"[ \t|*]{0,12}+"
_FLAG = (
    r"[(\[](?:HH?|LL?|high|low|normal)[)\]]|(?-i:HH?|LL?)(?![\w/+]|\.\w)|[↑↓]+"
    r"|(?:high|low|normal|raised|elevated)(?= ?(?:[,;.|()\n\t]|$))"
)
_REFERENCE = r"(?:ref(?:erence)?|normal|nr|nl|range|rr|n)(?: range)?[ .:,]{0,3}"
_RESULT = re.compile(
    rf"(?i)(?P<number>{NUMBER}(?:(?<=\b0),\d{{3}})?)(?: ?/ ?(?P<lower>\d{{2,3}})(?![\d/]))?+"
    rf"(?:{_GAP}(?P<flag>{_FLAG}))?+(?:{_GAP}(?P<unit>{_UNIT})(?![\w/+^]|-\w))?+"
    rf"(?:{_GAP}(?P<later_flag>{_FLAG}))?+"
    rf"(?:(?:{_GAP}[(\[](?:{_REFERENCE})?|,? {_REFERENCE}|[ \t|]{{1,12}})"
    rf"(?:(?P<low>{NUMBER}) ?(?:[-–]|to) ?(?P<high>{NUMBER})"
    rf"|(?P<bound>[<>≤≥])=? ?(?P<end>{NUMBER}))"
    rf"(?![\d/-]|{A_DOSE_OR_TIME}(?!/))(?:{_GAP}(?P<its_unit>{_UNIT})(?![\w/]))?[)\]]?"
    rf"(?:{_GAP}(?P<last_flag>{_FLAG}))?)?"
)
_NO_RESULT = re.compile(
    rf"(?i){A_DATE}|{NUMBER}(?:(?:{A_DOSE_OR_TIME})(?![/%])(?<! (?-i:L))|-[a-z])"
)
# Another number of the same test. The words just before it, or after it, say which is the newer.
_WHEN = (
    r"(?:on|at) (?:admission|arrival|baseline|presentation|discharge)|initially|yesterday"
    r"|last \w+|\w+ \w+ ago|in \w+|(?:on )?(?:ra|room air|air)"
)
_ANOTHER = re.compile(
    rf"(?i)(?P<then> \(?(?:{_WHEN})\)?)?(?:[,;.]? ?(?P<open>\()?(?:(?:but|and|which|it|is|has|had"
    rf"|then) ){{0,3}}(?:(?P<later>(?:now|today|currently|then|repeat|(?:{_MOVES}) to|to)"
    rf"(?: (?:is|was|at|(?:{_MOVES}) to))? |-{{1,2}}> ?|→ ?)"
    rf"|(?P<earlier>(?:(?:(?:{_MOVES}) )?from|was|previously|prev|prior|baseline|usual(?:ly)?)"
    r"(?: (?:a )?baseline)?(?: of| is| was)?[ :~]{1,2}))?)(?=\d)"
)
_A_LATER_ONE = re.compile(
    rf"(?i)[^.\n]{{1,40}}?\b(?:now|today|repeat|(?:{_MOVES}) to)(?: is| was| it is)? {NUMBER}"
    rf"(?!{A_DOSE_OR_TIME}|/(?:7|12|52)\b)"
)
_ANOTHER_RANGE = re.compile(
    r"(?i)(?: ?[(\[]|[,;] (?:ref|normal|range|upper|lower|uln))[^()\[\]\n]{0,40}?"
    r"(?:\d ?(?:[-–]|to) ?\d|(?:[<>≤≥]=?|up to|under|below|above|limit|uln) ?[:=]? ?\d)"
)
_NOW = re.compile(r"(?i) (?:now|today|this morning|on repeat)\b")
_BEFORE = re.compile(rf"(?i)(?: (?:{_WHEN}))?\)?")
_ITS_DURATION = re.compile(rf"(?i){NUMBER}(?:[-/]\d+)?(?:{A_DOSE_OR_TIME}|[ -]?[a-z]|/)")
_MAY_FOLLOW = re.compile(
    r"(?i)[ \t*|]*(?:$|[,;:.!?()\]\n\r/](?!\d)|[,;(]|-\s|—|(?:and|but|with|w/|without|no|on|at|in|"
    r"after|before|despite|while|over|"
    r"within|during|when|since|for|from|this|today|now|yesterday|last|overnight|ra|"
    r"room|regular|reg|irreg\w*|sinus|oral\w*|rectal\w*|axillary|tympanic|sitting|standing|lying|"
    r"supine|fasting|random|which|so|then|afebrile|previously|(?:\w+ )?\w+ ago|\d+ ?l)\b)"
)
_ELSEWHERE = re.compile(r"(?i) (?:in|on|from) (?:the )?(?:urin|csf|fluid|dip|stool|pleura|ascit)")
_WORD_BEFORE = re.compile(r"(?i)([a-z]{1,30})([ /-]?)$")
_OF_BLOOD = {"serum", "plasma", "blood", "total", "venous", "arterial", "random", "capillary"}
_NO_RESULT_AFTER = {"vitamin", "vit", "target", "goal", "aim", "keep", "maintain", "room", "oven"}
_NO_THRESHOLD_AFTER = {"if", "for", "when", "unless", "until", "or"}
_SAMPLES = {"urine", "urinary", "csf", "fluid", "pleural", "ascitic", "synovial", "stool", "sweat"}
_END_OF_SAMPLE = re.compile(r"(?i)\.\s|\n|\b(?:serum|plasma|bloods?|labs)\b|$")
# These leave the test's meaning alone: grammar, headings, and what is plainly a finding.
_MAY_PRECEDE = re.compile(
    r"a|an|the|his|her|my|and|but|or|with|w|of|for|on|in|to|at|is|was|has|had|have|no|not|shows?|"
    r"show(?:ed|ing)|reveal(?:s|ed)?|found|includ\w+|now|today|then|also|initial|repeat|admission|"
    r"arrival|latest|last|recent|current|previous|prior|baseline|resting|peak|max|labs?|bloods|"
    r"obs|vitals|results?|exam|examination|cbc|fbc|bmp|cmp|lfts?|tfts?|abg|vbg|gas|ra|air|oral|"
    r"rectal|axillary|core|fingerstick|bedside|poc|hs|old|male|female|man|woman|boy|girl|pt|"
    r"patient|infant|baby|child|newborn|neonate|toddler|regular|irregular|fever|cough|pain|rash|"
    r"vomiting|confus\w+|drowsy|pale|unwell|jaundiced?|shock(?:ed)?|septic|days?|weeks?|"
    r"\w*(?:ia|sis|itis|pnea|pnoea|cardic|pneic|pnoeic|oxic|emic|tensive|tension|febrile)"
)
_MULTIPLIER = re.compile(r"(?:[x×*]10[\^*e]?(.)|(lakhs?)|thousand)(?:/(?:ul|mm3))?")
_SAME_UNIT = [
    (re.compile(written), plain)
    for written, plain in {
        r"^(.+?)\.([a-z]+)-1$": r"\1/\2",  # as UCUM has it
        r"\b(?:beats|breaths|cells)? ?per ": "/",
        r"millimet(?:er|re)s? of mercury": "mmhg",
        r"milli": "m",
        r"micro": "u",
        r"deci": "d",
        r"lit(?:er|re)s?": "l",
        r"grams?|^gm": "g",
        r"moles?": "mol",
        r"percent(?:age)?": "%",
        r"\s": "",
        r"/(?:cu?\.?u?mm|mm³)$": "/mm3",
        r"/(?:[µμ]l|mcl)$": "/ul",
        r"^(m?g)%$": r"\1/dl",
    }.items()
]
_FLAGS = {"h": Level.HIGH, "l": Level.LOW, "↑": Level.HIGH, "↓": Level.LOW}
_FAR_FROM_OURS = 4  # a range whose end differs so many times from the table's is on another scale
_MAY_BE_IONIZED = 0.95, 1.5  # mmol/L of calcium
_OFTEN_UNDER_ONE = {"procalcitonin", "TSH", "troponin", "D-dimer"}
_VENOUS = re.compile(r"(?i)\b(?:vbg|venous)\b")
_LONGEST_LEAD, _CACHED = 100, 20_000


def may_have_results(text: str) -> bool:
    """False for nearly every text that has none."""
    return bool(_ANY_LEAD.Match(plain_letters(text).encode("ascii", "replace")))


def results_in(text: str) -> Iterator[Mention]:
    """In their order. A dose, a duration or a target is none."""
    plain = plain_letters(text)
    letters = plain.encode("ascii", "replace")  # a byte for each character
    hints = [each.span() for each in _MAY_LEAD.finditer(letters)]
    samples, sample_end, done = None, 0, 0
    for at, (start, end) in enumerate(hints):
        lead = _LEAD.match(plain[start:end]) if done <= start >= end - _LONGEST_LEAD else None
        following = hints[at + 1][0] if hints[at + 1 :: len(hints)] else len(plain)
        if not lead or not (found := _result(plain, start, lead, done, following)):
            continue
        first, last, values, word = found
        if word in _SAMPLES:
            sample_end = next(_END_OF_SAMPLE.finditer(plain, last, last + 200)).start()
        elif values and values[0].quantity.is_of_blood:
            samples = samples or Samples(plain, letters)
            if samples.at(start) or start < sample_end:
                values = ()
            elif values[0].quantity in OF_ANY_VESSEL and _VENOUS.search(plain, 0, 2_000):
                values = (values[0]._replace(quantity=OF_ANY_VESSEL[values[0].quantity]),)
        yield Mention(first, last, " ".join(text[first:last].split()), values)
        done = last


def as_measured(
    quantity: Quantity,
    number: float,
    unit: str = "",
    own_range: tuple[float, float] | None = None,
    name: str = "",
) -> Value | None:
    """With its unit as the table spells it. None if its range is on another scale than it is."""
    spelt, times = _spelt(unit)
    if spelt == plain_unit(unit):
        spelt = unit
    value = Value(REVISED.get(quantity, quantity), number * times, spelt)
    if quantity.name == "calcium" and not name.startswith(("total", "corrected", "adjusted")):
        low, high = _MAY_BE_IONIZED
        if low <= number <= high or (name.endswith("+") and number < 6 and number > 4):
            return None
    if not own_range:
        return value
    value = value._replace(own_range=(own_range[0] * times, own_range[1] * times))
    return value if _is_on_one_scale(value) else None


@lru_cache(1024)
def _spelt(unit: str) -> tuple[str, float]:
    """And the number that a result in it must be multiplied by."""
    unit = unit.lower()
    for written, plain in _SAME_UNIT:
        unit = written.sub(plain, unit)
    if plain_unit(unit) != "10^9/l" and (found := _MULTIPLIER.fullmatch(unit)):
        power = int(found[1].translate(str.maketrans("²³⁴⁵⁶⁹", "234569"))) if found[1] else 3
        return "/uL", 10.0 ** (5 if found[2] else power)
    return plain_unit(unit), 1


def _is_on_one_scale(value: Value) -> bool:
    assert value.own_range
    quantity, written = value.quantity, plain_unit(value.unit)
    units = [each for name, each in quantity.units.items() if written in ("", name)]
    ends = [e for each in quantity.ranges for e in (each.low, each.high) if 0 < e < math.inf]
    low, high = value.own_range
    end = high if high < math.inf else low
    return any(
        min(ends) / _FAR_FROM_OURS <= end * unit.factor + unit.offset <= max(ends) * _FAR_FROM_OURS
        and quantity.least / 2 <= value.number * unit.factor + unit.offset <= quantity.most
        for unit in units
    )


def _result(
    text: str, start: int, lead: re.Match[str], done: int, following: int
) -> tuple[int, int, tuple[Value, ...], str] | None:
    """Where it starts and ends, its values, and the word before it. None if it is no result."""
    name, link, at = lead["name"].lower(), lead["link"].lower(), start + lead.end()
    if ONLY_AS.get(name, lead["name"]) != lead["name"] or (name[-1].isdigit() and not link):
        return None
    if _NO_RESULT.match(text, at) or not (result := _RESULT.match(text, at)):
        return None
    start, word, is_known = _opening(text, start, done)
    if word in _NO_RESULT_AFTER or (lead["comparator"] and word in _NO_THRESHOLD_AFTER):
        return None
    newest, end, is_whole = _series(text, result, following)
    end += "(" in link and text.startswith(")", end)
    is_whole &= newest is result or word not in ("previous", "prior", "baseline")
    is_whole &= not (TESTS[name].is_of_blood and _ANOTHER_RANGE.match(text, end, following))
    is_whole &= not (
        lead["kind"] or _A_CHANGE.search(link) or ("from" in link and newest is result)
    )
    said = next((SAID[each] for each in (word, *link.split()) if each in SAID), None)
    unit = result["unit"] or lead["unit"] or ""
    named = f"total {name}" if text.startswith(("total", "Total"), start) else name
    comparator = COMPARATORS.get(lead["comparator"], lead["comparator"] or "") * (newest is result)
    values = _values(name, named, newest.groups(), unit, comparator, said)
    if name in AMBIGUOUS or link in ("", "-"):  # "K7.2" is a potassium, but "K11.2" is a code
        is_code = len(name) == 1 and not link.strip("-") and not unit and result[0][1:2] != "."
        is_possible = in_unit_of_ranges(Value(TESTS[name], number_in(result["number"]), unit))
        if is_code or not is_possible or (not (is_whole and is_known) and len(name) == 1):
            return None
        if lead["name"] == "CA" and text[result.start() :].startswith(("19", "15")):
            return None  # a tumour marker
    return start, end, values if is_whole and is_known else (), word


def _opening(text: str, start: int, done: int) -> tuple[int, str, bool]:
    """The result's start, the word before its test, and whether that leaves the test as it is."""
    for _ in range(3):
        is_apart = start - 2 < done or not text[start - 2].isalpha() or text[start - 1] not in " /-"
        if is_apart or not (found := _WORD_BEFORE.search(text, max(done, start - 31), start)):
            return start, "", not text[start - 1 : start].isalpha()
        word = found[1].lower()
        if text[found.start() - 1 : found.start()].isdigit():  # a unit, as in "on 2L"
            return start, "", True
        if word in _OF_BLOOD:
            start = found.start()
        elif word in SAID or word == "hs":
            return found.start(), word, True
        elif _MAY_PRECEDE.fullmatch(word) and (found[2] == " " or word == "w"):
            return start, word, True
        else:
            return found.start(), word, False
    return start, "", False


def _series(text: str, result: re.Match[str], following: int) -> tuple[re.Match[str], int, bool]:
    """The newest of a test's results, where they all end, and whether nothing else is attached."""
    newest, end = result, result.end()
    while (link := _ANOTHER.match(text, end, following)) and link.end() > end:
        other = _RESULT.match(text, link.end())
        if not other or _NO_RESULT.match(text, link.end()):
            break
        now, before = _NOW.match(text, other.end()), _BEFORE.match(text, other.end())
        assert before  # it may be empty
        is_range = link[0] == " to " and not text[: result.start()].endswith("from ")
        if now or (link["later"] and not is_range):
            newest, end = other, (now or other).end()
            end += bool(link["open"]) and text.startswith(")", end)
        elif link["earlier"] or (before[0].strip(")") and not link["then"]):
            end = before.end()
        elif not other["unit"] and not is_range and _ITS_DURATION.match(text, link.end()):
            break
        elif other["unit"] and plain_unit(other["unit"]) not in (
            "c",
            "f",
            plain_unit(result["unit"] or ""),
        ):
            break  # of something else, as in "BP 80/40, 110 bpm"
        elif "." in link[0]:
            break
        else:
            return newest, other.end(), False
    if _ELSEWHERE.match(text, end) or _A_LATER_ONE.match(text, end, following):
        return newest, end, False
    has_unit = newest["unit"] and text[end : end + 1] == " "
    is_next = following < len(text) and not text[end:following].strip(" \t*|/")
    if has_unit or is_next or _MAY_FOLLOW.match(text, end):
        return newest, end, True
    rest = re.compile(r" ?[^\s,;]*[^\s,;.]").match(text, end, following)
    return newest, rest.end() if rest else end, False


@lru_cache(_CACHED)
def _values(
    name: str, named: str, result: tuple[str, ...], unit: str, comparator: str, said: Level | None
) -> tuple[Value, ...]:
    """`result` has the groups of `_RESULT`."""
    number, lower, flag, own_unit, later_flag, low, high, bound, end, its_unit, last_flag = result
    quantity, unit = TESTS[name], own_unit or unit or its_unit or ""
    flags = [each.strip("()[]").lower() for each in (flag, later_flag, last_flag) if each]
    levels = {SAID.get(each) or _FLAGS[each[0]] for each in flags} | {said} - {None}
    if len(levels) > 1 or (name in PRESSURES) != bool(lower):
        return ()
    own = None
    if quantity.is_of_blood and (low or bound):  # beside a vital sign, it is the day's range
        if its_unit and _spelt(its_unit) != _spelt(unit):
            return ()
        own = (number_in(low), number_in(high)) if low else (-math.inf, number_in(end))
        own = (own[1], math.inf) if bound in (">", "≥") else own
        if own[0] >= own[1]:
            return ()
    found = [as_measured(quantity, each, unit, own, named) for each in _numbers(number, quantity)]
    values = [each for each in found if each and (len(found) == 1 or in_unit_of_ranges(each))]
    if len(values) != 1:
        return ()
    value = values[0]._replace(comparator=comparator, said=next(iter(levels), None))
    if own and comparator:  # only the side of the range that it is wholly on
        is_beyond = value.number <= own[0] if "<" in comparator else value.number >= own[1]
        is_within = own[0] <= 0 and "<" in comparator and value.number <= own[1]
        is_within |= own[1] == math.inf and ">" in comparator and value.number >= own[0]
        if not (is_beyond or is_within):
            return ()
    return (value, value._replace(quantity=DIASTOLIC, number=float(lower))) if lower else (value,)


def _numbers(written: str, quantity: Quantity) -> list[float]:
    """Before three digits, a point or a comma may part thousands or be a decimal one."""
    if not re.fullmatch(r"\d{1,3}[.,]\d{3}", written):
        return [number_in(written)]
    decimal, thousands = float(written.replace(",", ".")), float(re.sub("[.,]", "", written))
    if written[0] == "0":
        return [decimal]
    if "," in written and quantity.name not in _OFTEN_UNDER_ONE:
        return [thousands]
    return [decimal] if "." in written and not written.endswith("0") else [decimal, thousands]
