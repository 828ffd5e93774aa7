"""The headings that open a note's assessment or plan."""

import re

_TITLE = (
    r"(?:(?:final|discharge|primary|principal|main|working|clinical|admi\w{5,6}|differential) )?"
    r"(?:assessment|impressions?|imp|a ?[/&] ?p|diagnos[ie]s|d?dx|differentials?|summary|opinion"
    r"|conclusions?|mdm|medical decision making|(?:hospital|ed) course|disposition|management"
    r"|plan|recommendations?|next steps)(?: ?(?:and|&|/) ?\w+)?(?: ?\(\w+\))?"
)
ASSESSMENT = re.compile(
    rf"(?im)\b{_TITLE}[* ]{{0,3}}:|^[#*=\d. ]{{0,8}}(?:{_TITLE}[*=. \r]{{0,8}}(?:$|[-–—] )|A:)"
)
