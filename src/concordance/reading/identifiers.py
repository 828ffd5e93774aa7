"""Finds what plainly identifies a patient. Every hospital sees a question, so it must hold none.

A name or a number counts only with a label or in an unmistakable form, since clinical text is full
of eponyms, dates and counts. A `Name` field counts even if it is blank, since nothing tells a name
from the next field's label. RE2 reads all the patterns in one pass, in linear time.
"""

import re
from collections.abc import Collection, Iterable

import re2

from concordance.reading.findings import findings_given, text_beside
from concordance.reading.layout import WHOSE_NAME, as_displayed, fields_in

_GAP = r"[\s\x{a0}]{1,3}"
_LABEL_END = r'[\s\x{a0}\x27:=#."(：-]{0,6}(?:(?:is|was|of|on)\s\s?)?'
_NUMBER = r"[ _-]?(?:no|nr|num|number|id|#)"
_MONTH = r"(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}\.?"
_DAY = r"\d\d?(?:st|nd|rd|th)?"
_DATE = (
    rf"(?:\d{{1,4}}[/. -]{{1,2}}\d\d?[/. -]{{1,2}}\d{{2,4}}|\d{{8}}|\d{{4}}[/.-]\d\d?[/.-]\d"
    rf"|(?:the )?{_DAY}[ /-]?(?:of )?{_MONTH}[ ,/-]{{0,2}}\d\d|{_MONTH}[ /-]{_DAY}[ ,/-]{{1,2}}\d\d"
    rf"|\d{{4}}[ /-]{_MONTH}[ /-]\d)"
)
_NAME = r"(?:[OD]['’]|Ma?c)?[A-ZÀ-ÞĀ-žȘȚ][a-zß-țḀ-ỹ]+(?:-[A-ZÀ-Þ][a-zß-ž]+)?"
_PARTICLES = r"(?:(?:d[aeiou]s?|de[lnr]|della|l[ae]|v[ao]n|te[nr]|bin|ibn|[ae]l)[ -]|d['’]){0,2}"
_MIDDLE = rf"{_GAP}(?:(?:[A-Z]\.?|{_NAME}|de|van|von|da|al){_GAP})?"
_AGE = r"\d{1,3}[\s-]{0,3}(?:(?:year|yr|month)s?[\s-]{1,3}old|y/?o\b|y\.o)"
_PRAISE = rf"(?:(?:very|previously|otherwise){_GAP})?(?:pleasant|healthy|fit|well|lovely|frail)"
_GIVEN_NAMES = """
    Adam Ahmed Aisha Alan Alex Ali Alice Amanda Amy Ana Andrew Angela Ann Anna Anne Anthony Barbara
    Ben Betty Bob Brian Carlos Carol Catherine Charles Chris Christopher Daniel David Deborah Donald
    Dorothy Edward Elizabeth Emily Emma Eric Fatima Frank Gary George Hannah Hans Harry Helen Henry
    Ivan Jack James Jane Jason Jean Jennifer Jessica Joe John Jose José Joseph Juan Julia Karen Kate
    Kenneth Kevin Laura Li Linda Lisa Lucy Luis Margaret Maria María Marie Mark Martin Mary Matthew
    Mei Michael Michelle Mohamed Mohammed Muhammad Nancy Olga Oliver Olivia Omar Patricia Paul Peter
    Priya Rachel Raj Rebecca Richard Robert Ruth Sam Sandra Sara Sarah Sofia Sophie Stephen Steven
    Susan Thomas Tom Wei William Yuki
"""
_COMMON_NAME = rf"(?:{'|'.join(_GIVEN_NAMES.split())}){_MIDDLE}{_NAME}"
_ROADS = "Street|Road|Rd|Avenue|Ave|Lane|Drive|Boulevard|Blvd|Crescent|Terrace|Highway|Parkway"
_ROAD_NAME = rf"(?:[NSEW]{{1,2}}\.? )?(?:(?:{_NAME}(?:\.|['’]s)?|\d{{1,3}}(?:st|nd|rd|th)) )"
# What is said of a person, and not of "MR BRAIN" or "MS FLARE".
_AS_A_PATIENT = (
    rf"(?i:,?{_GAP}(?:(?:is{_GAP})?(?:an?{_GAP})?{_AGE}|aged \d|who\b|complain|attend|reports\b"
    rf"|presents\b|feels\b|denies\b|was admitted|has (?:an?|had|no)\b))"
)
_FINDING = "\1\n"  # stands before each, which opens as a question does
_BETWEEN = "\0\n"
_BORN = r"(?:d\.? ?o\.? ?b|d/o/b|date[ _-]?of[ _-]?birth|birth[ _-]?da(?:te|y))"

_PATTERNS = {
    "a name": (
        rf"\b(?:(?:Mrs?|MRS|Ms|Mx|Miss)\.?{_GAP}|(?:Mrs?|Ms|Mx)\.)(?:[A-Z]\.? ?){{0,2}}{_PARTICLES}"
        rf"(?:{_NAME}|(?:[OD]['’])?[A-Z]{{4}})",
        rf"\b(?:MR|MS|MISS)\.?{_GAP}(?:{_NAME}|(?:[OD]['’])?[A-Z]{{3,}}){_AS_A_PATIENT}",
        rf"(?i:\b{WHOSE_NAME})(?:{_LABEL_END}{_PARTICLES}(?:{_NAME}|[A-Z]{{3}})|\"?\s?[:=])",
        r'(?m:^|[.,;|{(]|\d )\s{0,3}["\x27]?(?:Name|NAME|name)["\x27]?\s?(?:[:=]|- )',
        rf"(?i:\b(?:patient|pt|man|woman|male|female|boy|girl|child),? (?:named|called)"
        rf"|\b(?:his|her|my) name is) {_NAME}{_MIDDLE}{_NAME}",
        rf"{_NAME}{_MIDDLE}{_NAME}(?: is|,) an? {_AGE}",
        # Looser wording needs more: a common name, or one that starts a clause and is on one line.
        rf"(?:\b{_COMMON_NAME}[*_]{{0,3}}(?:,|{_GAP}is)"
        rf"|(?m:^|[.,:;!?(|-])[ *_]*{_NAME}(?: [A-Z]\.?| {_NAME})? {_PARTICLES}{_NAME}[*_]{{0,3}}"
        rf"{_GAP}is){_GAP}an?{_GAP}(?:{_PRAISE},?{_GAP})?{_AGE}",
        rf"\b{_COMMON_NAME}(?:,? \(?(?:aged? )?\d"
        rf"|,? \(?(?:DOB|MRN|born)| (?:present|complain|report|came|attend|has |was |is an? ))",
        rf"(?i:\b(?:patient|pt))[:,.]? {_COMMON_NAME}",
        rf"(?:^|{_FINDING}){_COMMON_NAME}(?:[,:]| [(-]| with | is )",
        rf"(?i:\b(?:patient|pt)): (?:{_NAME},? {_PARTICLES}{_NAME}|[A-Z]{{4,}}, {_NAME})",
        r"(?i:\b(?:patient|pt)): (?:[A-Z]{5,}, [A-Z]{4}|[A-Z]{4,}, [A-Z]{5})",
    ),
    "a birth date": (rf"(?i)\b(?:{_BORN}|born)(?:/(?:age|sex))?{_LABEL_END}{_DATE}",),
    "a record number": (
        r"(?i)\b(?:mrn|mr ?#|nhs|medical record|(?:(?:medical_?)?record|hosp(?:ital)?|patient|pt"
        r"|chart|unit|nhs|mrn"
        rf"|account|medicare|medicaid|insurance|member|health card){_NUMBER}|acct){_LABEL_END}"
        r"[a-z]{0,6}-?\d(?:(?:[ -]?\d){4}|[a-z\d]{5})",
        rf"(?i)\bm\.?r\.?n{_LABEL_END}[a-z]{{0,6}}-?\d{{3}}",
    ),
    "a national id": (
        rf"(?i)\b(?:ssn|(?:social security|national insurance|national|passport)(?:{_NUMBER})?)"
        rf"{_LABEL_END}[a-z]{{0,2}} ?\d(?:[ -]?\d){{5}}",
        r"(?:^|[^\w./-])\d{3}-\d\d-\d{4}\b",
    ),
    "a phone number": (
        rf"(?i)(?:\b(?:phone|tel|telephone|mobile|mob|cellphone|fax|contact{_NUMBER})"
        r"|(?m:^|[.,;|\d] )cell)"
        rf"(?:{_NUMBER})?{_LABEL_END}"
        r"\+?\d(?:[ ().-]{0,2}\d){6}",
        r"(?:^|[^\w./-])(?:1[ .-]?)?"
        r"(?:\(\d{3}\)[ -]?\d{3}[ .-]|\d{3}-\d{3}-|\d{3}\.\d{3}\.)\d{4}\b",
        r"(?:^|[\s(:])\+[1-9]\d{0,2}\)?[ -]?(?:\(0\) ?)?\(?\d{2}(?:[ ()-]{0,2}\d){7}",
    ),
    "an email address": (r"\w@\w[\w-]*(?:\.[\w-]+)*\.[A-Za-z]{2}",),
    "a street address": (
        rf"\b\d{{1,5}}[A-Za-z]?,? {_ROAD_NAME}{{1,3}}(?:{_ROADS})\b",
        rf"\b(?:St|Dr|Ct|Ln|Way)\.?, {_NAME}(?: {_NAME})?,? [A-Z]{{2}} \d{{5}}\b",
        rf"(?i:\b(?:lives at|resides at|address:)) \d{{1,5}}[A-Za-z]?,? "
        rf"(?:{_ROAD_NAME}|[A-Z]{{3,}} )[A-Z]",
    ),
}
_STATE = (
    "(?:awake|alert|oriented|orientated|drowsy|confused|lethargic|agitated|unresponsive|afebrile"
    "|febrile|stable|unwell|comfortable|intubated|sedated)"
)
# Capitals that only look like a name. RE2 can't exclude a word, so these are put in lower case.
_NO_NAMES = re.compile(
    r"(?:The|This|Our|My|Index) [A-Z][a-z]+|Near Miss|Ms Contin|Miss Fisher"
    r"|\b(?:Patient|Male|Female|Man|Woman|Pain|Illness|Complaint|History|Report|Presentation)\b"
    r"|\b(?:On|In|At|By|Last|Next|Since|During|After)(?= [A-Z][a-z]+,\s+an?\s)"
    r"|(?<=\n)(?:He|She|This|Pt|Here)(?=\s+is\s)"
    r"|Frank(?= (?:Ha?em(?:at|o[pr])|Blood|Bleed|Pus\b|Breech|Mela?ena|Psychosis|Periton))"
    # Spectroscopy, at a sentence's end. Whoever writes in small letters would write "Mrs".
    r"|(?:(?<=[a-z] )|(?<=MRI/)|(?<=MRI, )|(?<=1H-))MRS(?=(?:\.|\s*\n)\s*[A-Z][a-z])"
    r"|Unknown|UNKNOWN|Redacted|REDACTED|Withheld|Removed|XXX+"
    rf"|(?i:(?:(?<=\bpt: )|(?<=\bpatient: )){_STATE},? {_STATE})(?![\w'’-])"
)
# A sample's cell count, as a range of round numbers, only looks like a mobile phone's number.
_CELL_COUNT = re.compile(
    r"(?i)\b(?:fluid|csf|aspirate|urine)[.,;] cell(?=:? [1-9]\d{0,3}00-[1-9]\d{0,3}00(?!\W{0,2}\d))"
)

_KINDS = list(_PATTERNS)
_SEARCH = re2.Set.SearchSet()
for _alternatives in _PATTERNS.values():
    _SEARCH.Add("|".join(f"(?:{each})" for each in _alternatives))
_SEARCH.Compile()


def identifiers_in(question: str, candidates: Iterable[str] = ()) -> list[str]:
    """The kinds of identifier that these hold, such as "a name", and never the words themselves."""
    findings = findings_given(question)
    said = (_FINDING + each.words + _BETWEEN + (each.code or "") for each in findings)
    texts = [text_beside(question), *said, *candidates]
    texts += as_displayed(texts)
    found = _kinds_among(texts) | _kinds_among(fields_in(texts))
    return [kind for kind in _KINDS if kind in found]


def objection_to_identifiers(place: str, kinds: Collection[str]) -> str:
    """Says what kinds were found in `place`, and what to do."""
    listed = " and ".join(", ".join(kinds).rsplit(", ", 1))
    fields = '. Delete any "Name" field or column, even a blank one' if "a name" in kinds else ""
    return (
        f"{place} seems to hold {listed}. Every hospital would see that, so take out "
        f"whatever identifies a patient{fields}"
    )


def _kinds_among(texts: Iterable[str]) -> set[str]:
    text = _BETWEEN.join(dict.fromkeys(texts))
    kinds = _kinds_in(text) if text else set()
    if "a name" in kinds and "a name" not in _kinds_in(_NO_NAMES.sub(_in_lower_case, text)):
        kinds.remove("a name")
    if "a phone number" in kinds and "a phone number" not in _kinds_in(_CELL_COUNT.sub("x", text)):
        kinds.remove("a phone number")
    return kinds


def _kinds_in(text: str) -> set[str]:
    return {_KINDS[at] for at in _SEARCH.Match(text) or ()}


def _in_lower_case(words: re.Match[str]) -> str:
    return words[0].lower()
