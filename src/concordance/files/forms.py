"""Rewrites the answers of a form where only the layout of its lines shows that they are answers.

The reader of notes sees a few words at a time. It knows `label: answer`, boxes, `(-)` and `(+)`.
"""

import re

from concordance.files.headings import ASSESSMENT

_BOX = r"(?:[☐□☑☒✓✔]|\[[ xX]?\])"
_WORD = r"(?i:yes|no|y|n|unsure|unknown)\b"
_CHOICES = rf"(?:(?:{_WORD} *{_BOX}[ \t/]*){{2,3}}|(?:{_BOX} *{_WORD}[ \t/]*){{2,3}})"
_CHOICES_FIRST = re.compile(rf"({_CHOICES})(?!(?i:if)\b|{_WORD})(\w.*?)(?={_CHOICES}|\r?$)")
# Before anything but a bare answer, `A:` may head the assessment.
_ANSWER_LABEL = re.compile(
    rf"(?im)\?\s*(?:a|ans|answer|response):(?=\s*(?:{_WORD}|none|never|denie[sd]|negative)"
    r"[ \t\r]*(?:[.,;]|$|q\w*:))"
)
_CROSS = re.compile(r"(?<![\[(])[✗✘❌](?![\])]| ?\d)")
_TICK = re.compile("[✓✔✅]")
_PARAGRAPH_END = re.compile(r"(\n[ \t\r]*\n)")
_RADIO = re.compile(rf"[◉⦿]|● *{_WORD} *(?:○|\r?$)|○ *{_WORD} *(?:●|\r?$)")
_PROSE = re.compile(r"(?i)[.:(]|\b(?:with|and|due|for|on|in|to|from)\b")
_SIGNED = re.compile(r"(?<![^\s,;])([-+])(?!ve\b)(?=[^\W\d_]{2})")
_BARE_ANSWER = re.compile(r"(?<=\w)[ \t]+(Yes|No|YES|NO)\b(?![:/])")
# Each starts with a fixed character, so a search is far quicker than one for any of them.
_HINTS = [
    re.compile(each, re.MULTILINE)
    for each in (
        *(r"\[[ xX]?\]", r"\?\s*\w+:", r"\+[^\W\d]", r"-(?<![^\s,;]-)[^\W\d]"),
        *(r"N[oO]\s*$", r"Y(es|ES)\s*$"),
    )
]
_SIGNS = "☐□☑☒✓✔○✗✘❌"
_LONGEST_LINE = 1000


def with_plain_answers(note: str) -> str:
    """A cross, an empty circle or a minus is a denial only beside its opposite."""
    if not (any(each in note for each in _SIGNS) or any(each.search(note) for each in _HINTS)):
        return note
    note = "".join(
        _CROSS.sub("☐", each) if _TICK.search(each) else each
        for each in _PARAGRAPH_END.split(_ANSWER_LABEL.sub("?", note))
    )
    lines, heading = note.split("\n"), ASSESSMENT.search(note)
    assessment = note.count("\n", 0, heading.start()) if heading else len(lines)
    rows = enumerate(zip(["", *lines], lines, [*lines[1:], ""], strict=False))
    return "\n".join(
        _plain(*row, may_be_form=at < assessment) if len(row[1]) <= _LONGEST_LINE else row[1]
        for at, row in rows
    )


def _label_first(found: re.Match[str]) -> str:
    return f"{found[2].strip().rstrip('?:')}: {found[1]}; "


def _plain(above: str, line: str, below: str, *, may_be_form: bool) -> str:
    """From the assessment on, what could be a bullet is one."""
    is_not_nested = may_be_form and 0 <= line.find("○") < line.find("●")
    if "○" in line and (is_not_nested or (re.search("[●◉⦿]", line) and _RADIO.search(line))):
        return re.sub("[●◉⦿]", "☑", line).replace("○", "☐")
    if _CHOICES_FIRST.match(line.lstrip()):
        answers_above = above.rstrip().endswith(("?", ":")) and not any(
            _CHOICES_FIRST.match(each.lstrip()) for each in (above, below)
        )
        labels = [each.strip() for _, each in _CHOICES_FIRST.findall(line)]
        is_unlabelled = len(labels) < len(re.findall(_CHOICES, line))
        if answers_above or is_unlabelled or any(re.search(r"[:.] +\w", each) for each in labels):
            return line
        return _CHOICES_FIRST.sub(_label_first, line).rstrip("; \r")
    if may_be_form and _has_signs(above, line, below):
        return _SIGNED.sub(r"(\1) ", line)
    if may_be_form and _has_bare_answers(line):
        return _BARE_ANSWER.sub(r": \1;", line)
    return line


def _has_signs(above: str, line: str, below: str) -> bool:
    """A minus is a bullet with no plus beside it, or before a phrase that has a plus in it."""
    before, *pieces = _SIGNED.split(line)
    signs, items = pieces[::2], pieces[1::2]
    if any(
        sign == "-" and _PROSE.search(item) for sign, item in zip(signs, items[:-1], strict=False)
    ):
        return False
    by_a_plus = any(_SIGNED.match(each) and each[0] == "+" for each in (above, line, below))
    return bool((signs[1:] and "+" in signs) or (signs and not before and by_a_plus))


def _has_bare_answers(line: str) -> bool:
    """Each label starts with a capital, and no sentence runs into it."""
    *labels, rest = _BARE_ANSWER.split(line)[::2]
    if not labels[1:] or rest.strip() or re.search("[.,:;?=]", line):
        return False
    if any(re.search(r"^\s*[a-z]|\b[a-z]+ +[A-Z][a-z]", each) for each in labels):
        return False
    return not re.search(rf"{_BOX}|(?i:\b(yes|no)\W+(yes|no)\b)", line)
