"""Finds a denial whose reach nodes would misjudge. RE2 seeks every kind in one pass."""

import re

import re2

_GAP = r"[*_ \t\r\x{a0}]*"
_BULLET = r"\s*(?:[-•*]|\d\d?[.)] )"
_DENIAL = r"(?:no|nil|without|w/o|denie[sd]|negative for)"
_OPEN_ENDED = (
    rf"(?:\b{_DENIAL}(?: [\w/]+){{1,4}} of"
    r"|\b(?:denie[sd]|negative for|none of)(?: any of)? the following(?: \w+)?)"
)
_HEADING = rf"(?:{_OPEN_ENDED}|\bnegative findings|(?m:^)[#* \t]*not present){_GAP}:{_GAP}"
_QUALIFIER = "(?:known|other|significant|relevant|pertinent)"
_NO = r"\b(?:no|nil|without|w/o|denies)(?: any)?"
_SITE = (
    "(?:chest|abdominal|abdo|back|neck|joint|muscle|flank|pelvic|calf|leg|ankle|ear|eye|rebound)"
)
_LONG_NAME = (
    rf"(?:{_SITE} (?:pain|tenderness|tightness|swelling|stiffness)|(?:weight|hearing|vision) loss"
    "|shortness of breath|loss of consciousness|night sweats|sore throat)"
)

_OBJECTIONS = {
    # The reader denies nothing after these, but for the items that have been given a box.
    'a list under a denial that the hospitals would misread. Write "No fever, rash or cough"': (
        rf"{_OPEN_ENDED}{_GAP}:{_GAP}[^\s☐*_\x{{a0}}]",
        rf"(?m:^)[#* \t]*not present{_GAP}:{_GAP}\w",
        rf"{_HEADING}\n\s*[^\s☐]",
        rf"{_HEADING}\n(?:\s*☐.*\n)+[ \t]*[-•*] ",
        rf"{_OPEN_ENDED}{_GAP}\n{_BULLET}",
    ),
    # The reader takes these for headings, which reach to a blank line or a colon.
    "a denial with a colon that may or may not cover what follows. End its list with a blank line, "
    'or write "No fever, rash or cough."': (
        rf"\b(?:denie[sd]|negatives?|negative for|absent|ruled out|excluded){_GAP}:{_GAP}\n"
        r"(?:[ \t]*(?:☐|[-•*] ).*\n)+[ \t]*[a-z][^:\n]*(?:\n|$)",
        rf",{_GAP}(?:neg|negatives?|absent|-ve){_GAP}:",
    ),
    # Only a bare "No history: gout", at a sentence's start and on one line, is surely a denial.
    'a colon or dash after "no history", and what follows may be denied or present. Write "of" '
    "before what is denied, or a full stop before the complaint": (
        rf"{_NO}(?: {_QUALIFIER} (?:history|hx)|(?: {_QUALIFIER})? (?:history|hx) of note):",
        rf"{_NO} (?:history|hx):{_GAP}\n",
        rf"\w {_NO}(?: {_QUALIFIER})?(?: family)? (?:history|hx):",
        rf"{_NO}(?: {_QUALIFIER})? (?:fm?hx?|family (?:history|hx)) - \w",
    ),
    '"Negative" before a name of several words, of which the hospitals would deny only the first. '
    'Write "no", as in "no chest pain"': (rf"(?:(?m:^)|[.,;!]) *neg(?:ative)? {_LONG_NAME}",),
}
# These look like the above, but are read rightly. Each is tried without its last part.
_SOUND = re.compile(
    r"(?i)((?<!\bno )(?<!any )(?<!denies )(?<!longer )complains"
    r"|\b(?:pmhx?|history|hx|allergies|but) complain(?:ing|ed)"
    r"|\bpresent(?:s|ed|ing) with complaints?) of"
    r"|((?:^|[.\n]) {0,9}(?:positives?|present|\+ve) ?:[^:.\n]{1,500}),(?=[^:,.\n]{1,20}:)"
)
_HINTS = ":", "\n", " - ", "eg", "EG"  # each pattern needs one
_TEXTS = list(_OBJECTIONS)
_SEARCH = re2.Set.SearchSet()
for _patterns in _OBJECTIONS.values():
    _SEARCH.Add(f"(?i){'|'.join(_patterns)}".encode())
_SEARCH.Compile()


def misread_denial_in(as_read: str) -> str | None:
    """For a question as nodes rewrite it: what it has, and how to reword that."""
    if not any(map(as_read.__contains__, _HINTS)):
        return None
    if not _SEARCH.Match(as_read.encode(errors="replace")):
        return None
    found = _SEARCH.Match(_SOUND.sub(r"\1\2 ", as_read).encode(errors="replace"))
    return _TEXTS[min(found)] if found else None
