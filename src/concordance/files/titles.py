"""Refuses a plain list with a line that could be a title, since only its writer knows.

Any first line could be. Further down, only one that looks like a heading is refused.
"""

import re
from pathlib import Path

from concordance.files.streams import error_at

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


def check_titles(path: Path, items: list[tuple[int, str]], header: bool | None) -> None:
    """`items` have their lines' numbers. If `header` is given, it has settled the file's first."""
    headings = [each for each in items if _is_heading(each[1])]
    if len(headings) == len(items):  # a list of nothing else is one of specialities
        headings = []
    if header is None and items:
        line, title = items[0]
        advice = "pass --header if it is a title, or --no-header if it is a condition"
        raise error_at(path, line, f"{title[:80]!r} could be a title; {advice}")
    for line, heading in headings:
        if header is not False or line != items[0][0]:
            advice = 'delete it, or else put the header "text" above the list'
            raise error_at(path, line, f"{heading[:80]!r} seems to be a title; {advice}")


def _is_heading(line: str) -> bool:
    """Whether it ends with a colon, or only names a speciality or a part of the body."""
    words = re.findall(r"[^\W\d_]+(?:'s)?", line.replace("’", "'"))
    is_field = bool(words) and all(map(_FIELD.fullmatch, words))
    return line.endswith(":") or (is_field and not _FINDING.search(line))
