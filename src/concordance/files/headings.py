"""The headings that open a note's assessment or plan."""

import re
from collections.abc import Iterator

_TITLE = (
    r"(?:(?:final|discharge|primary|principal|main|working|clinical|admi\w{5,6}|differential) )?"
    r"(?:assessment|impressions?|imp|a ?[/&] ?p|diagnos[ie]s|d?dx|differentials?|summary|opinion"
    r"|conclusions?|mdm|medical decision making|(?:hospital|ed) course|disposition|management"
    r"|plan|recommendations?|next steps)(?: ?(?:and|&|/) ?\w+)?(?: ?\(\w+\))?"
)
ASSESSMENT = re.compile(
    rf"(?im)\b{_TITLE}[* ]{{0,3}}:|^[#*=\d. ]{{0,8}}(?:{_TITLE}[*=. \r]{{0,8}}(?:$|[-–—] )|A:)"
)
_NOTE_TITLE = re.compile(
    r"(?im)^[#*=\d. ]{0,8}(?:discharge|clinical) summary[*=.: \r]*(?:$|[-–—] )"
)
_SENTENCE_END = re.compile(r"(?m)[a-z]{3}\.\s*$")
_MEASURE = re.compile(r"(?i)\b(?:pain|triage|falls?|risk|nursing|skin|wound|nutrition(?:al)?) \Z")


def without_title(text: str) -> str:
    """What follows a letterhead and a title such as "Discharge Summary".

    After the findings, the same words open the assessment.
    """
    title = _NOTE_TITLE.search(text)
    if not title or 2 * title.start() > len(text) or _SENTENCE_END.search(text, 0, title.start()):
        return text
    return text if any(assessments(text[: title.start()])) else text[title.end() :]


def assessments(text: str) -> Iterator[re.Match[str]]:
    """The headings, but for a finding such as "Pain assessment: 3/10"."""
    for heading in ASSESSMENT.finditer(text):
        is_qualified = _MEASURE.search(text, max(0, heading.start() - 20), heading.start())
        if not (is_qualified and heading[0].lower() == "assessment:"):
            yield heading
