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
SUMMARY_TITLE = re.compile(r"(?i)\W*(?:discharge|clinical)\s+summary(?:[^\w:]|_)*?(?:$|[-–—] )")
PLAN = re.compile(r"(?i)[\W\d_]*(?:plan|management|disposition|recommendation|next\s+steps)")
_PAIN_SCORE = re.compile(r"(?i)(?<=\bpain )assessment: ?\d\d? ?/ ?10\b")

_BREAKS = r"\n\r\v\f\x85\u2028\u2029"
LINE_START, _LINE_END = rf"(?<![^{_BREAKS}])", rf"(?![^{_BREAKS}])"
_SPACE = rf"[^\S{_BREAKS}]"
_ORNAMENT = rf"(?:[^\w{_BREAKS}]|_)"


def heading(title: str) -> str:
    """A pattern for that title wherever anything sets it apart from a sentence's words.

    A false heading only shortens a case, while one that is missed gives the answer away.
    """
    lead = rf"{LINE_START}(?:{_ORNAMENT}|\d)*+(?:(?:[a-z]|[ivx]{{2,4}})[.)]{_ORNAMENT}*+)?"
    rest = rf"{_ORNAMENT}*+{_LINE_END}"
    sign = rf"{_SPACE}?(?:[^\w\s,/&('’-]|-(?!\w)|\t|{_SPACE}{{2}})"
    return (
        rf"(?<![^\W_]){title}(?:[*_\])]|{_SPACE}){{0,40}}[:：]"
        rf"|{lead}{title}(?:{rest}|{sign}{_ORNAMENT}*+|(?-i:(?<=[A-Z])[ -](?=\w?[a-z\d])))"
        rf"|(?:[\[<{{【]|[-–—*=#_~]{{2,8}}){_SPACE}?{title}{_SPACE}?[\]>}}】–—*=#_~-]++"
    )


_SPACED_OUT = "|".join(map(" ".join, ("assessment", "impression", "diagnosis", "plan")))
_VERDICT = r"\b(?:assessment|impressions?|diagnos[ie]s|a ?\+ ?p)\b"
_TITLE_WORD = r"(?-i:[^\sa-z]\S{0,20}+|and|of|on|at|for)"
_QUALIFIED = (  # as a label, or on a line that is written as a title is
    rf"{_VERDICT}(?! of\b)(?:{_SPACE}[^\s.:：]{{1,20}}+){{0,4}}{_SPACE}?[:：](?!\d)"
    rf"|{LINE_START}{_ORNAMENT}*+(?:{_TITLE_WORD}{_SPACE}){{0,3}}{_VERDICT}"
    rf"(?:{_SPACE}(?:\([^()\n]{{1,30}}\)|{_TITLE_WORD})){{0,4}}{_ORNAMENT}*+{_LINE_END}"
)
_CUT = re.compile(
    "(?im)"
    + heading(f"(?:{_TITLE}|{_SPACED_OUT})".replace(" ", f"(?:{_SPACE}{{1,8}})"))
    + rf"|{ASSESSMENT.pattern.removeprefix('(?im)')}"
    + rf"|{LINE_START}{_ORNAMENT}*+(?:A[*_]*{_SPACE}*[:：]|(?<=\[)A\])"
    + rf"|(?<=[.!?]{_SPACE})(?-i:ASSESSMENT|IMPRESSION|DIAGNOSIS)\b"  # if the line breaks are lost
    + f"|{_QUALIFIED}"
)


def assessments(text: str) -> Iterator[re.Match[str]]:
    """The headings, but for the finding "Pain assessment: 3/10".

    A title such as "Discharge Summary" is one too, since what follows it may know the diagnosis.
    """
    return (each for each in _CUT.finditer(text) if not _PAIN_SCORE.match(text, each.start()))
