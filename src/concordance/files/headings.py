"""The headings that open a note's assessment or plan."""

import re
from collections.abc import Iterator

_TITLE = (
    r"(?:(?:final|discharge|primary|principal|main|working|clinical|admi\w{5,6}|differential) )?"
    r"(?:assessment|impressions?|imp|a ?[/&] ?p|diagnos[ie]s|d?dx|differentials?|summary|opinion"
    r"|conclusions?|mdm|medical decision making|(?:hospital|ed) course|disposition|management"
    r"|plan|recommendations?|next steps)(?: ?(?:and|&|/) ?\w+)?(?: ?\(\w+\))?"
)
# Those of them that a diagnosis follows at once, spelled out for an index, which has no letters.
VERDICT_TITLES = [
    f"{kind}{title}"
    for kind in ("", "final ", "discharge ", "primary ", "principal ", "working ", "clinical ")
    for title in ("assessment", "impression", "diagnosis", "dx")
] + ["assessment and plan", "impression and plan", "a&p", "imp", "summary", "opinion", "conclusion"]
ASSESSMENT = re.compile(
    rf"(?im)\b{_TITLE}[* ]{{0,3}}:|^[#*=\d. ]{{0,8}}(?:{_TITLE}[*=. \r]{{0,8}}(?:$|[-–—] )|A:)"
)
SUMMARY_TITLE = re.compile(r"(?i)\W*(?:discharge|clinical) summary[*=. \r]*(?:$|[-–—] )")
_PAIN_SCORE = re.compile(r"(?i)(?<=\bpain )assessment: ?\d\d? ?/ ?10\b")


def assessments(text: str) -> Iterator[re.Match[str]]:
    """The headings, but for the finding "Pain assessment: 3/10".

    A title such as "Discharge Summary" is one too, since what follows it may know the diagnosis.
    """
    return (each for each in ASSESSMENT.finditer(text) if not _PAIN_SCORE.match(text, each.start()))
