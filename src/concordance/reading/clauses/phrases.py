"""Finds the cues among the words between two joints."""

import re
from collections.abc import Iterator

from concordance.reading.by_chunk import ByChunk
from concordance.reading.clauses import lexicon as is_
from concordance.reading.clauses.lexicon import A_VALUE, ADJECTIVE, WORD, Cue, lexicon

_TOKEN = re.compile(
    r"(\s*)(\+/-|[+-]ve\b|\++|\?+|←?[⊕⊖]\??|[↑↓±\x04]|-(?=(?:neg(?:ative)?|free)\b)"
    r"|(?:(?!-(?:ve|neg|negative|free)\b)[^\s+?←⊕⊖↑↓±\x04])+)"
)
_COUNT = (
    r"(?:\d+(?:[.-]\d+)?|one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|twenty)"
)
_NUMBERS = {
    "#y": re.compile(r"19[3-9]\d|20[0-4]\d"),
    "#": re.compile(_COUNT),
    "#a": re.compile(rf"x?{_COUNT}-?(?:y|yrs?|years?)"),
    "#t": re.compile(
        rf"x?{_COUNT}(?:-?(?:h|hrs?|hours?|d|days?|w|wks?|weeks?|mos?|months?)|/(?:7|12|52|24))|x\d+"
    ),
}
_MAY_HAVE_A_SIGN = re.compile(
    r"""(?:[-!/\\^¬°º§]|[^\w\x00-\u21ff])[^\W\d]{2}|(?!AB-)[A-Z][A-Z\d/]+-$"""
)
_NOT_FOUND = "non-reactive", "nonreactive", "undetectable", "undetected"
_OLD_PERSON = re.compile(r"(?i) *old(?: *$| (?:man|woman|lady|male|female|person|patient|age)\b)")
_UNQUOTED = str.maketrans("", "", "\"'’“”")
_AS_LAST_WORD = {
    "y": Cue(trails=is_.IS_PRESENT),
    "n": Cue(trails=is_.IS_ABSENT),
    "?": Cue(trails=is_.IS_SOUGHT, shows=is_.AWAITS),
    "before": Cue(shows=is_.THEN, is_link=True),
    "unknown": Cue(shows=is_.DOUBT, is_name=True),
}
_LONGEST_BARE = 4  # words


def _key(token: str) -> str:
    word = token.lower().translate(_UNQUOTED).strip("#_~.") or token
    word = word[0] if word[0] in "+?" and not word.strip("+?") else word
    if word in is_.OTHER_PEOPLE:
        return "#k"
    return next((key for key, each in _NUMBERS.items() if each.fullmatch(word)), word)


def cues_in(item: str) -> Iterator[tuple[Cue, str]]:
    """The longest cue at each place, or else the word, with the space before it."""
    tokens, (cues, starts) = _TOKEN.findall(item), lexicon()
    keys, at, is_shouted = [_KEY[word] for _, word in tokens], 0, item.isupper()
    while at < len(keys):
        (space, word), phrase, end = tokens[at], keys[at], at + 1
        cue, ahead = cues.get(phrase, WORD), end
        while phrase in starts and ahead < len(keys):
            phrase, ahead = f"{phrase} {keys[ahead]}", ahead + 1
            if phrase in cues:
                cue = cues[phrase]
                end = at + 1 if cue.is_first_word else ahead
        if end > at + 1:
            word += "".join(map("".join, tokens[at + 1 : end]))
        elif keys[at] == "+" and (space or not at) and end < len(keys) and not tokens[end][0]:
            cue = cues["⊕→"]  # it touches the word after it
        elif keys[at] == "+" and at and cues.get(keys[at - 1], WORD).leads:
            cue = cues["⊕→"]  # as in "FH+"
        elif keys[at] == "+" and at and not space and tokens[at - 1][1][-1].isdigit():
            cue = WORD if end < len(keys) else Cue(trails=is_.IS_PRESENT, stays=True)  # CD4+ cells
        elif keys[at] == "+" and at and not space:
            is_marker = not tokens[at - 1][1][-1].islower()  # as in HER2+
            cue = Cue(trails=is_.IS_PRESENT, stays=is_marker)
        elif at and end == len(keys) and keys[at] in _AS_LAST_WORD:
            cue = _AS_LAST_WORD[keys[at]]
        elif keys[at] in _NOT_FOUND and at and not tokens[at - 1][1][1:].islower():
            cue = Cue(trails=is_.IS_ABSENT)  # of "HIV", but not of "pupils"
        elif keys[at] == "old" and not at and not _OLD_PERSON.match(item):
            cue = Cue(is_.PREVIOUS)
        elif word == "-":
            cue = Cue()
        elif word == A_VALUE:
            cue = Cue(shows=is_.VALUE)
        elif cue is WORD:
            if not word.isalnum() and _MAY_HAVE_A_SIGN.match(word):
                cue = Cue(shows=is_.DOUBT, is_name=True)
            elif keys[at].startswith("non") and len(word) > 6:
                cue = ADJECTIVE
        elif word.isupper() and not (is_shouted or cue.leads & ~is_.PATIENT or cue.trails):
            is_grammar = (word == "I" and end < len(keys)) or (len(word) == 1 and not at)
            cue = cue if is_grammar else WORD  # as in "hepatitis A", "AS" or "PT"
        if cue.shows & is_.AWAITS and ((at and cue.leads) or not _is_bare(keys[:at] + keys[end:])):
            cue = WORD
        elif cue is ADJECTIVE and end < len(keys) and cues.get(keys[end], WORD).is_name:
            cue = Cue(shows=is_.QUALIFIED, is_name=True)
        yield cue, space + word
        at = end


def _is_bare(keys: list[str]) -> bool:
    """Whether they are only a name, as in "is this gout" and "cultures are pending"."""
    cues = (lexicon().cues.get(e, WORD) for e in keys if e not in ("a", "an", "are", "still"))
    return len(keys) <= _LONGEST_BARE and all(each.is_name for each in cues)


_KEY = ByChunk(_key)
