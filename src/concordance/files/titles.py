"""Refuses a plain list with a line that could be a title, since only its writer knows.

Any first line could be. The next is refused if it looks like a title, and any other if it looks
like a heading.
"""

import re
from pathlib import Path

from concordance.files.streams import error_at

_TITLE = re.compile(
    r"(?i)#.*|.*:|.*\b(catalog(ue)?|export(ed)?|list of|(condition|diagnos[ie]|code)s? list)\b.*"
)
# These make a title of the first item, unless another line has the same.
_TITLE_SIGNS = [
    r"(?i)\b(lists?|conditions|diagnoses|candidates|differentials?|codes|names|terms|icd)\b",
    r"(?i)\bdiseases\W*$",
    r"(?i)\b(hospital(?!.(acq|ass|ons))|clinic|department|dept|ward|registry|consortium|nhs)\b",
    r"(?i)\b(version|draft|updated|revised|edition|v\d+\.\d+|(sheet|table|page|appendix) ?\d+)\b",
    r"(?i)(?<!disease )(?<![\w-])(19|20)\d\d\b(?!.(ncov|novel|h1n1))",
    r"^[=*_~<-]{2}",
]

# A line with only these words heads a list, or a part of one.
_FIELD = re.compile(
    r"(?i)\w{2,}(olog(y|ic|ical)|iatr(y|ics?)|p(a?e)dics|vascular|intestinal|skeletal|thoracic|urinary)"
    r"|medicine|medical|surgery|surgical|obstetrics?|an(a?e)sthetics|genetics|ent|gi|msk|icu"
    r"|cardiac|cardio|neuro|gastro|respiratory|pulmonary|renal|endocrine|metabolic|digestive|psych"
    r"|hepatobiliary|circulatory|nervous|reproductive|maternity|gyn(ae)?|ob|obs|ortho|derm|peds"
    r"|skin|eyes?|ears?|nose|throat|heart|lungs?|chest|liver|kidneys?|blood|brain|dental|infectious"
    r"|general|internal|emergency|family|acute|chronic|primary|intensive|critical|palliative|urgent"
    r"|mental|sexual|public|women'?s|men'?s|adults?|child(ren)?('?s)?|elderly|tropical|clinical"
    r"|care|health|practice|systems?|unit|service|team|clinic|department|dept|ward|of|the|and"
    r"|specialt(y|ies)|specialit(y|ies)|outpatients?|inpatients?|common|rare|conditions|diagnoses"
)
_FINDING = re.compile(r"(?i)\w\W+(path|a?eti|cyt|ser|morph)ology|\w\d")  # "liver pathology", GI1
_PHRASE = re.compile(r"[A-Z][a-z]+( [A-Za-z&'’-]+)+")
_PLAINLY_A_CONDITION = re.compile(r"(?i)\b(disease|syndrome)\b")


def check_titles(path: Path, items: list[tuple[int, str]], header: bool | None) -> None:
    """`items` have their lines' numbers. If `header` is given, it has settled the file's first."""
    headings = [each for each in items if _is_heading(each[1])]
    if len(headings) == len(items):  # a list of nothing else is one of specialities
        headings = []
    if header is None and items:
        line, title = items[0]
        advice = "pass --header if it is a title, or --no-header if it is a condition"
        raise error_at(path, line, f"{title[:80]!r} could be a title; {advice}")
    if header and _stands_apart(items):
        headings.insert(0, items[0])
    for line, heading in headings:
        if header is not False or line != items[0][0]:
            advice = 'delete it, or else put the header "text" above the list'
            raise error_at(path, line, f"{heading[:80]!r} seems to be a title; {advice}")


def _is_heading(line: str) -> bool:
    """Whether it ends with a colon, or only names a speciality or a part of the body."""
    words = re.findall(r"[^\W\d_]+(?:'s)?", line.replace("’", "'"))
    is_field = bool(words) and all(map(_FIELD.fullmatch, words))
    return line.endswith(":") or (is_field and not _FINDING.search(line))


def _stands_apart(items: list[tuple[int, str]]) -> bool:
    """Whether the line under a header looks like a second title."""
    if len(items) < 3 or items[0][0] == items[1][0]:  # a JSON array has no header
        return False
    return _is_title(items[0][1], [item for _, item in items[1:]])


def _is_title(line: str, below: list[str]) -> bool:
    if _TITLE.fullmatch(line):
        return True
    signs = [sign for sign in map(re.compile, _TITLE_SIGNS) if sign.search(line)]
    if line.isupper() and re.search("[A-Z]{4} [A-Z]{4}", line) and not any(map(str.isupper, below)):
        return True
    is_lone_capital = not any(re.match("[A-Z][a-z]", each) for each in below)
    if is_lone_capital and _PHRASE.fullmatch(line) and not _PLAINLY_A_CONDITION.search(line):
        return True
    return any(not any(map(sign.search, below)) for sign in signs)
