"""Rewrites the answers of a form where only the layout of its lines shows that they are answers.

The reader of notes sees a few words at a time. It knows `label: answer`, boxes, `(-)` and `(+)`.
"""

import re
from collections.abc import Iterator, Sequence
from enum import Enum, auto
from itertools import groupby

import re2

from concordance.reading.answer_columns import ANSWER, with_headed_answers
from concordance.reading.conventions import Conventions
from concordance.reading.denial_lists import with_denied_items
from concordance.reading.headings import ASSESSMENT, SUMMARY_TITLE

# Part of fingerprints, since a node that reads a question's text rewrites it too. The result for a
# question is frozen, for stored epochs and for the readers in questions.py.
FORM_RULES = "forms-3"

_BOX = r"(?:[☐□☑☒✓✔]|\[[ xX]?\])"
_WORD = r"(?i:yes|no|y|n|unsure|unknown)\b"
_CHOICES = rf"(?:(?:{_WORD} *{_BOX}[ \t/]*){{2,3}}|(?:{_BOX} *{_WORD}[ \t/]*){{2,3}})"
_CHOICES_FIRST = re.compile(rf"({_CHOICES})(?!(?i:if)\b|{_WORD})(\w.*?)(?={_CHOICES}|\r?$)")
# Before anything but a bare answer, `A:` may head the assessment.
_ANSWER_LABEL = re.compile(
    rf"(?im)\?\s*(?:a|ans|answer|response):(?=\s*(?:{_WORD}|none|never|denie[sd]|negative)"
    r"[ \t\r]*(?:[.,;]|$|q\w*:))"
)
# A box would cover the rest of its line, so no clause may follow the cross's label.
_CROSS = re.compile(
    r"(?m)(?<![\[(])[✗✘❌](?![\])]| ?\d"
    r"| *\w[^✓✔✅✗✘❌\n]{0,80}(?:[,;] *\w|\bhas\b)[^✓✔✅✗✘❌\n]{0,200}$)"
)
# "No" to such a question leaves the condition present.
_ABOUT_A_CONDITION = re.compile(
    r"(?i)\b(?:resolv|controll|improv|wors|treat|better|stable|cured|healed|settled)"
)
_ONE_NAME = re.compile(r"[\w/'-]+(?: (?:(?:in|of|on|at) )?[a-z][\w/'-]*)?\s*(?:[.,;(]|$)")
_LONE_CROSS = re.compile(rf"(?m)^[ \t]{{0,8}}[✗✘❌](?= *[^\W\d])(?! *{_WORD})")
_EMPTY_BOX = re.compile(r"[☐□○]|\[ ?\]")
_ABSENT = re.compile(r"(?m)^([ \t]{0,8})(?:Absent|ABSENT):(?=\s*[^\W\d])")
_REVIEW = re.compile(r"(?i)\b(?:ros|review of systems|systems? review)[* ]{0,3}(?::|\s*$)")
_NOT_A_NAME = re.compile(r"(?i)\b(?:ha[sd]|reports?|admits|endorses|known|denies|no|not|some)\b")
# No field has one of these for its whole label.
_END_OF_A_NAME = re.compile(
    r"(?i)attacks?|episodes?|flares?|diseases?|disorders?|syndrome|failure|problems?|trouble"
    r"|symptoms|history|diagnosis|mellitus"
)
# A cross may tick or deny, and a slashed circle may mean "no" or a diameter.
_UNREAD_SIGN = re.compile(
    r"(?m)(?<![\[(])[✗✘❌✖✕❎](?![\])]| ?\d)|×(?<!\b\d×)(?<!\b\d\d×)[ \r]*$|^×(?! ?\d)"
    r"|(?:∅ *|(?<!\w)[Øø] +)[^\W\d]|(?<=[nN])´[tT]\b"
)
_AFFIRMED, _DENIED = "(?:y|yes|present|pos|positive)", "(?:no?|absent|neg|negative)"
_ANSWERS_COLUMNS = re.compile(
    rf"(?i)\b(?:{_AFFIRMED}[*|\t,; ]{{1,40}}{_DENIED}|{_DENIED}[*|\t,; ]{{1,40}}{_AFFIRMED})\b"
)
_LONE_MARK = re.compile(r"(?m)(?:[|\t,;]|  )[* ]{0,3}[xX✓✔✅√]\ufe0f?[* \r]*(?:[|\t,;]|$)")
# Not as in "day\night", where a line would start with what is no word.
ESCAPED_NEWLINE = r"\\n(?!(?:ight(?:s|ly|time)?|ausea|eck|ose|asal|octurnal|umbness)\b)"
_TICK = re.compile("[✓✔✅]")
_PARAGRAPH_END = re.compile(r"(\n[ \t\r]*\n)")
_RADIO = re.compile(rf"[◉⦿]|● *{_WORD} *(?:○|\r?$)|○ *{_WORD} *(?:●|\r?$)")
_PROSE = re.compile(r"(?i)[.:(]|\b(?:with|and|due|for|on|in|to|from)\b")
_SIGNED = re.compile(r"(?<![^\s,;])([-+])(?!ve\b)(?=[^\W\d_]{2})")
_DASH = re.compile(r"-(?<![^\s,;]-)[^\W\d]")
_BARE_ANSWER = re.compile(r"(?<=\w)[ \t]+(Yes|No|YES|NO)\b(?![:/])")
_LIST_HEADING = re.compile(
    r"(?i)\b(?:problems?|issues|conditions|co-?morbidities|history|pmhx?|background|medications?)"
    r"(?: list)?[* \r]{0,3}(?::|$)"
)
_FORM_HEADING = re.compile(
    r"(?i)(?:^|\. )[#* ]{0,8}(?:\w+ )?(?:ros|review of systems|systems? review|symptoms|hpi"
    r"|complaints?|exam|examination|checklist)[* \r]{0,3}(?::|$)"
)
_SUMMARY = re.compile(r"(?i)\W*(?:\w+ )?summary[* ]*:[* ]*\w")
# A node that reads a question's text rewrites only one that has one of these.
# Each starts with a fixed character, so a search is far quicker than one for any of them.
_HINTS = [
    re.compile(each, re.MULTILINE)
    for each in (
        *(r"\[[ xX]?\]", r"\?\s*\w+:", r"\+[^\W\d]", _DASH.pattern),
        *(r"N[oO]\s*$", r"Y(es|ES)\s*$"),
        *(r"Y(?:es|ES)?[ \t|-]+N[oO]?\b", r"N[oO]?[ \t|-]+(?:Y|Yes|YES|N[oO]?)\b"),
        *(r"Absent[:\t |]", r"ABSENT[:\t |]", r"Absent\s*$"),
    )
]
_SIGNS = "☐□☑☒✓✔○✗✘❌"
# Every rule below needs one of these, so a new rule adds its own. A hint alone, as in "-ve for
# fever", would cost 200 µs a note. See journal/slow-forms.md.
_NEEDED = re2.Set.SearchSet()  # it only tells whether there is a match, which is quicker
_NEEDED.Add(
    "|".join(
        (
            rf"[{_SIGNS}●]|\[[ xX]?\]|\?\W*\S{{1,8}}:|Absent:|ABSENT:",
            rf"(?:^|\W){ANSWER}\W+{ANSWER}(?:\W|$)",  # headings, or a row of answers
            r"(?:^|\W)[-+](?:[^v\s\d]|v[^e]|ve[\w\x80-\x{10ffff}])",
            r"(?m:[ \t](?:Yes|No|YES|NO)[^\w\n]*$)",
        )
    ).encode()
)
_NEEDED.Compile()
_LONGEST_LINE = 1000
_SYSTEM = re.compile(  # a subheading in a review of systems
    r"(?i)(?:general|constitutional|denies|eyes?|h?e?ent|skin|gi|gu|msk|cvs?|endocrine|allergic"
    r"|(?:cardi|resp|pulmon|gastro|genito|uro|musculo|neuro|psych|ha?emat|derm)[a-z]*):?"
)
# A node reads a question on its event loop, and a form can take microseconds a character.
_LONGEST_QUESTION, _MOST_QUESTION_LINES = 2000, 40
_AS_WRITTEN = Conventions(refuses=False)
_AS_ASKED = Conventions(dashes="deny", bare_denies="heading")  # the asker sees what came of it


class _Section(Enum):
    FORM = auto()
    PROSE = auto()  # a summary, or a question outside a review of systems: bullets are likelier
    LIST = auto()  # of the patient's conditions, where what could be a bullet is one


def question_with_plain_answers(question: str) -> str:
    """As a node reads it. A long one is left as it is, and so is a layout with two meanings."""
    if not _is_short(question):
        return question
    if not _has_hint(question):
        return with_denied_items(question, _is_name, _AS_WRITTEN)
    return with_plain_answers(question, _AS_WRITTEN, _Section.PROSE)


def _is_short(question: str) -> bool:
    return len(question) <= _LONGEST_QUESTION and question.count("\n") < _MOST_QUESTION_LINES


def _has_hint(question: str) -> bool:
    return any(each in question for each in _SIGNS) or any(each.search(question) for each in _HINTS)


def questions_with_plain_answers(questions: Sequence[str]) -> Sequence[str]:
    """The same for each. Nearly always, one search shows that all stay as they are."""
    lines = "\n".join(questions)
    has_lists = lines.count("\n") >= len(questions)  # a list of denials takes several lines
    if has_lists or _NEEDED.Match(lines.encode("utf-8", "replace")):
        return [*map(question_with_plain_answers, questions)]
    return questions


def may_be_unclear(text: str) -> bool:
    """Whether it has a sign or a table's columns that could leave a line unread."""
    headings = "\n" in text and _ANSWERS_COLUMNS.search(text)
    return bool(headings or (not text.isascii() and _UNREAD_SIGN.search(text)))


def split_unread(question: str, *, knows_lists: bool = False) -> tuple[str, list[str]]:
    """A question with plain answers, and the lines left out of it since their signs are unclear.

    A reader that `knows_lists` under a denying heading needs only their crosses rewritten.
    """
    text = _with_plain_signs(question, _AS_ASKED, _Section.PROSE)
    if not knows_lists or (not text.isascii() and _LONE_CROSS.search(text)):
        text = with_denied_items(text, _is_name, _AS_ASKED)
    if not may_be_unclear(text):
        return text, []
    headings = "\n" in text and _ANSWERS_COLUMNS.search(text)
    lines, unread = text.split("\n"), []
    below = text.count("\n", 0, headings.end()) + 1 if headings else len(lines)
    for at, line in enumerate(lines):
        if _UNREAD_SIGN.search(line) or (at >= below and _LONE_MARK.search(line)):
            lines[at] = "."
            unread.append(line.strip())
    return "\n".join(lines), unread


def without_bullets(text: str) -> str:
    """For a text that has been rewritten, in which any dash left before a word denies nothing."""
    return _SIGNED.sub(lambda sign: sign[0].strip("-"), text)


def with_plain_answers(note: str, conventions: Conventions, usual: _Section = _Section.FORM) -> str:
    """The note, with each answer in a form that the reader knows. It may raise `Ambiguous`."""
    return with_denied_items(_with_plain_signs(note, conventions, usual), _is_name, conventions)


def _with_plain_signs(note: str, conventions: Conventions, usual: _Section) -> str:
    """A cross, an empty circle or a minus is a denial only beside its opposite."""
    if not _NEEDED.Match(note.encode(errors="replace")):
        return note
    note = "".join(
        _CROSS.sub("☐", each) if _TICK.search(each) else each
        for each in _PARAGRAPH_END.split(_ANSWER_LABEL.sub(_without_label, note))
    )
    crosses_deny = not _EMPTY_BOX.search(note)  # beside one, a cross is a tick
    lines = _ABSENT.sub(r"\1Negative for:", note).split("\n")
    lines = "\n".join(with_headed_answers(lines)).split("\n")
    sections = list(_sections(lines, usual))
    if crosses_deny:
        lines = list(_with_empty_boxes(lines, sections))
    rows = zip(["", *lines], lines, [*lines[1:], ""], sections, _among_pluses(lines), strict=False)
    return "\n".join(
        _plain(*row, conventions) if len(row[1]) <= _LONGEST_LINE else row[1] for row in rows
    )


def _among_pluses(lines: list[str]) -> Iterator[bool]:
    """For each line, whether it is in a run that starts with signs, of which one is a plus."""
    for is_signed, group in groupby(lines, lambda e: e[:1] in "+-" and bool(_SIGNED.search(e))):
        run = list(group)
        yield from [is_signed and any(line[0] == "+" for line in run)] * len(run)


def _sections(lines: list[str], usual: _Section) -> Iterator[_Section]:
    """One for each line. A list may have blank lines and subheadings, so those don't end it."""
    section = usual
    for line in lines:
        headings = 0 if SUMMARY_TITLE.match(line) else len(ASSESSMENT.findall(line))
        if headings == 1 and _SUMMARY.match(line) and section is not _Section.LIST:
            section = _Section.PROSE
        elif headings or _LIST_HEADING.search(line):
            section = _Section.LIST
        elif _FORM_HEADING.search(line):
            section = _Section.FORM if _REVIEW.search(line) else usual
        yield section


def _with_empty_boxes(lines: list[str], sections: list[_Section]) -> Iterator[str]:
    """A cross that starts a line denies it, but may be a bullet below what may be a title."""
    is_titled = is_review = False
    for line, section in zip(lines, sections, strict=True):
        if _LONE_CROSS.match(line):
            yield line if is_titled or section is _Section.LIST else _with_empty_box(line)
            continue
        if line.rstrip()[-1:] not in ("", "."):
            is_system = is_review and _SYSTEM.fullmatch(line.strip())
            is_review = bool(is_system or _REVIEW.search(line))
            is_titled = not is_review
        yield line


def _with_empty_box(line: str) -> str:
    items = re.split("[✗✘❌]", line)[1:]
    return re.sub("[✗✘❌]", "☐", line) if all(map(_is_name, items)) else line


def _is_name(item: str) -> bool:
    return bool(re.fullmatch(r"[\w/' -]+[.,;]?\s*", item)) and not _says_more(item)


def _says_more(item: str) -> bool:
    """Whether it may be a statement, and not just a name."""
    return bool(_NOT_A_NAME.search(item) or _PROSE.search(item.rstrip(". \r")))


def _without_label(found: re.Match[str]) -> str:
    question = found.string[max(0, found.start() - 40) : found.start()]
    return found[0] if _ABOUT_A_CONDITION.search(re.split("[\n:]", question)[-1]) else "?"


def _in_brackets(found: re.Match[str]) -> str:
    """A minus stays where more than one name may follow it, since it would deny them all."""
    item = _SIGNED.split(found.string[found.end() :], maxsplit=1)[0]
    if found[1] == "+" or _ONE_NAME.match(item):
        return f"({found[1]}) "
    return "; -" if found.start() else "-"  # out of the reach of the sign before it


def _with_colons(line: str) -> str:
    """Only its last word is denied, if a label may be two fields or ask how a condition is."""
    pieces = _BARE_ANSWER.split(line)
    fields: list[str] = []
    for label, answer in zip(pieces[::2], pieces[1::2], strict=False):
        start, _, last = label.rpartition(" ")
        may_be_a_field = not fields and last.istitle() and not _END_OF_A_NAME.fullmatch(last)
        is_doubtful = may_be_a_field or _ABOUT_A_CONDITION.match(last)
        is_split = is_doubtful and start.strip() and answer.lower() == "no"
        fields.append(f"{start.rstrip()}; {last}: {answer};" if is_split else f"{label}: {answer};")
    return "".join(fields) + pieces[-1]


def _label_first(found: re.Match[str]) -> str:
    return f"{found[2].strip().rstrip('?:')}: {found[1]}; "


def _plain(
    above: str,
    line: str,
    below: str,
    section: _Section,
    is_among_pluses: bool,
    conventions: Conventions,
) -> str:
    is_not_nested = section is not _Section.LIST and 0 <= line.find("○") < line.find("●")
    is_not_nested &= not (re.search("○ *[a-z]", line) and re.search("● *[A-Z]", line))
    is_not_nested |= section is _Section.FORM and _has_like_choices(line)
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
        if _ABOUT_A_CONDITION.search(line):
            return line
        return _CHOICES_FIRST.sub(_label_first, line).rstrip("; \r")
    if _has_signs(above, line, section, is_among_pluses, conventions):
        plain = _SIGNED.sub(_in_brackets, line)
        # A new clause would also end the reach of a relative who is named before the first sign.
        is_cut = plain.count(";") > line.count(";")
        return line if is_cut and _SIGNED.split(line)[0].strip()[-1:].isalpha() else plain
    return _with_colons(line) if _has_bare_answers(line) else line


def _has_like_choices(line: str) -> bool:
    """Whether full and empty circles stand before short names that all start with capitals."""
    before, *labels = map(str.strip, re.split("[●○]", line))
    if "●" not in line or before[-1:] not in ("", ":", "?"):
        return False
    return all(
        re.fullmatch(r"[A-Z][\w/'-]*(?: [\w/'-]+){0,2}", each)
        and not (_says_more(each) or _LIST_HEADING.search(each) or ASSESSMENT.search(each))
        for each in labels
    )


def _has_signs(
    above: str, line: str, section: _Section, is_among_pluses: bool, conventions: Conventions
) -> bool:
    """A dash that comes before any plus may be a bullet, and only the site knows."""
    before, *pieces = _SIGNED.split(line)
    signs, items = pieces[::2], pieces[1::2]
    if not signs:
        return False
    if signs[0] == "+":
        return section is not _Section.LIST or not before
    if section is _Section.LIST or any(
        sign == "-" and _PROSE.search(item) for sign, item in zip(signs, items[:-1], strict=False)
    ):
        return False
    if signs[1:] and _REVIEW.search(before or above):
        if "+" not in signs:
            return all(_ONE_NAME.fullmatch(each.strip()) and not _says_more(each) for each in items)
        is_alike = len({each[0].isupper() for each in items}) == 1
        is_first = section is _Section.FORM and before.rstrip()[-1:] in ("", ":")
        if is_alike and (signs.count("-") > 1 or (is_first and "," not in items[0])):
            return True
    is_beside_plus = "+" in signs or (is_among_pluses and not before)
    return is_beside_plus and conventions.of_dash() == "deny"


def _has_bare_answers(line: str) -> bool:
    """Each label starts with a capital, and no sentence runs into it."""
    *labels, rest = _BARE_ANSWER.split(line)[::2]
    if not labels[1:] or rest.strip() or re.search("[.,:;?=]", line):
        return False
    if any(re.search(r"^\s*[a-z]|\b[a-z]+ +[A-Z][a-z]", each) for each in labels):
        return False
    return not re.search(rf"{_BOX}|(?i:\b(yes|no)\W+(yes|no)\b)", line)
