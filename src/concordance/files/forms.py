"""Rewrites the answers of a form where only the layout of its lines shows that they are answers.

The reader of notes sees a few words at a time. It knows `label: answer`, boxes, `(-)` and `(+)`.
"""

import re

_BOX = r"(?:[☐□☑☒✓✔]|\[[ xX]?\])"
_WORD = r"(?i:yes|no|y|n|unsure|unknown)\b"
_CHOICES = rf"(?:(?:{_WORD} *{_BOX}[ \t/]*){{2,3}}|(?:{_BOX} *{_WORD}[ \t/]*){{2,3}})"
_CHOICES_FIRST = re.compile(rf"({_CHOICES})(?!(?i:if)\b|{_WORD})(\w.*?)(?={_CHOICES}|\r?$)")
_ANSWER_LABEL = re.compile(r"(?i)\?\s*(?:a|ans|answer|response):")
_CROSS = re.compile(r"(?<![\[(])[✗✘❌](?![\])])")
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
    """A cross, an empty circle or a minus that could be a denial is taken for one."""
    if not (any(each in note for each in _SIGNS) or any(each.search(note) for each in _HINTS)):
        return note
    lines = _CROSS.sub("☐", _ANSWER_LABEL.sub("?", note)).split("\n")
    rows = zip(["", *lines], lines, [*lines[1:], ""], strict=False)
    return "\n".join(_plain(*row) if len(row[1]) <= _LONGEST_LINE else row[1] for row in rows)


def _label_first(found: re.Match[str]) -> str:
    return f"{found[2].strip().rstrip('?:')}: {found[1]}; "


def _plain(above: str, line: str, below: str) -> str:
    if "○" in line and re.search("[●◉⦿]", line):  # on lines of their own, they are bullets
        return re.sub("[●◉⦿]", "☑", line).replace("○", "☐")
    if _CHOICES_FIRST.match(line.lstrip()):
        answers_above = above.rstrip().endswith(("?", ":")) and not any(
            _CHOICES_FIRST.match(each.lstrip()) for each in (above, below)
        )
        return line if answers_above else _CHOICES_FIRST.sub(_label_first, line).rstrip("; \r")
    signs = _SIGNED.findall(line)
    by_a_plus = any(_SIGNED.match(each) and each[0] == "+" for each in (above, line, below))
    if signs[1:] or (_SIGNED.match(line) and by_a_plus):  # a lone minus is a bullet
        return _SIGNED.sub(r"(\1) ", line)
    answers = _BARE_ANSWER.findall(line)
    if answers[1:] and line.rstrip().endswith(answers[-1]) and not re.search("[.,:;?=]", line):
        has_choices = re.search(rf"{_BOX}|(?i:\b(yes|no)\W+(yes|no)\b)", line)
        return line if has_choices else _BARE_ANSWER.sub(r": \1;", line)
    return line
