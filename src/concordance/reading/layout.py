"""Takes the layout out of pasted text, so that a label and its value stand side by side.

Nothing that could be a value is deleted, and lines are not run together. Otherwise a label whose
value has been blanked out would meet the next word, which would pass for a name.
"""

import html
import re
from collections.abc import Iterator, Sequence
from itertools import pairwise

import re2

from concordance.reading.tables import Tables, is_label
from concordance.reading.terminal_codes import without_terminal_codes

_PLAIN = str.maketrans(
    {
        **{chr(code): chr(code - 0xFEE0) for code in range(0xFF01, 0xFF5F)},  # full-width forms
        **dict.fromkeys("\u2010\u2011\u2012\u2013\u2014\u2015\u2212", "-"),
        **dict.fromkeys([*map(chr, range(0x2000, 0x200B)), *"\u00a0\u202f\u205f\u3000"], " "),
        # Accents that follow their letter. NFC would take quadratic time over a run of them.
        **dict.fromkeys(map(chr, range(0x300, 0x370)), ""),
        **dict.fromkeys("\u00ad\u200b\u200c\u200d\u200e\u200f\u2060\ufeff", ""),
        **dict.fromkeys("•·▪◦‣│┃║", "|"),
    }
)
# One quick pass, since the rest is slow and few texts have anything that it could show.
_HINTS = re2.Set.SearchSet()
_MAY_HIDE = _HINTS.Add(
    rb"(?i)name|(?:^|[^a-z])(?:d\W?o\W?b|m\.?r\.?n|ssn|nhs|tel|mobile|fax|acct|mrs?|ms|born)"
    rb"(?:$|[^a-z])|birth|phone|address|social sec|passport|number"
    rb"|\b(?:patient|pt|no|nr|id)\W{0,3}(?:[:|\t]|  )"
    rb"|\w ?#|<t[dh]|[\x{ff01}-\x{ff5f}]|\d[^ -~\s]\d"
)
_HAS_MARKUP = _HINTS.Add(rf"[*_`{re2.escape(''.join(map(chr, _PLAIN)))}]|</|&#?\w+;".encode())
_HINTS.Compile()
_START_OF_CELL = re.compile(r"(?i)<t[dh]\b[^<>]*>\s*")
_END_OF_CELL = re.compile(r"(?i)(?:</p>|</div>|<br ?/?>)?\s{0,24}+</(?:t[dh]|dt)>\s*")
_END_OF_LINE = re.compile(r"(?i)\t?</tr>\s*|</(?:p|div|li|dd)>|<br ?/?>")
_TAG = re.compile(
    r"(?i)</?(?:[biupa]|em|strong|t[dhr]|t(?:able|head|body)|span|div|li|[uo]l|d[ltd])\b[^<>]*>"
)
_OTHER_TAG = re.compile(r"(?i)</?[a-z][a-z\d:]{0,12}(?: [^<>]*)?>")
# As JSON, a spreadsheet and HL7 write them. RTF has words for them, among its other commands.
_ESCAPED_BREAK = re.compile(r"(?i)(?:\\r)?\\n|\\r|_x000[AD]_|\\\.br\\")
_ESCAPED_TAB = re.compile(r"\\t|_x0009_")
_RTF_COMMAND = re.compile(r"\\([a-z]{1,32})-?\d{0,10} ?|[{}]")
_RTF_GAPS = {"par": "\n", "line": "\n", "row": "\n", "tab": "\t", "cell": "\t"}
_ENTITY = re.compile(r"&#?\w{1,8};")
_EMPHASIS = re.compile(r"(?<![\w*`])(\*{1,3}|_{1,2}|`)([^\W_](?:[^*`_\n]{0,80}?[^\s*`_])?)\1")
# As in "DOB (dd/mm/yyyy):" and "Tel (home) 020".
_QUALIFIER = re.compile(r"(?<=[A-Za-z.]) ?[(\[][A-Za-z /.,-]{1,24}[)\]](?= {0,3}[:|\t\d+])")
_NUMBER_IN_BRACKETS = re.compile(r"\[(\d[\w /.-]{0,24})\]")
_BULLET = re.compile(r"^ *+(?:[-*+#>]++|\d\d?[.)]) ")
_BETWEEN_CELLS = re.compile(r"[|\t]| {2,}|\.{3,}:?")
WHOSE_NAME = r"(?:(?:patient|pt|full|first|last|family|given)(?:['’]s)?[ _]?name|surname)"
_NAME_LABEL = re.compile(rf"(?i)name|{WHOSE_NAME}")
# In a sentence, a space follows a comma.
_NAME_IN_CSV = re.compile(
    rf'(?i)(?:^|[,;])"?(?:name|{WHOSE_NAME})"?[,;](?=\S)|[,;]"?(?:name|{WHOSE_NAME})"?\s*$'
)
_NAME_FIELD = "Name:"


def fields_in(texts: Sequence[str]) -> Iterator[str]:
    """Each cell of the texts without their markup, and each label with the cell beside or under it.

    A `Name` field is given with no value. Texts with no sign of a label are given whole, and only
    if they have markup.
    """
    whole = "\0\n".join(texts)
    if _MAY_HIDE not in (hints := _hints_in(whole)):
        if _HAS_MARKUP not in hints:
            return
        whole = _without_markup(whole)
        if _MAY_HIDE not in _hints_in(whole):
            yield whole
            return
    for text in texts:
        yield from _fields(text)


def _fields(text: str) -> Iterator[str]:
    tables = Tables()
    last = ""
    lines = _without_markup(text).splitlines()
    for line in lines:
        if not line or (not line.strip(" |:=+-\t") and line.strip(" |\t")):  # blank, or ruled
            continue
        cells = _cells(_BULLET.sub("", line))
        pairs = [*pairwise(cells), *tables.pairs_in(line, cells)]
        if not cells:
            continue
        yield from cells
        # Alone on its line, it may be the end of a wrapped sentence, or a whole candidate.
        is_field = cells != [line.strip()] or (len(lines) > 1 and not line.islower())
        labels = [*(cells if is_field else ()), *(label for label, _ in pairs)]
        if _NAME_IN_CSV.search(line) or any(map(_NAME_LABEL.fullmatch, labels)):
            yield _NAME_FIELD
        if last.endswith(":") and cells[0][:1].isdigit():
            pairs.append((last, cells[0]))
        last = cells[-1]
        for label, value in dict.fromkeys(pairs):
            if value and label and is_label(label) and ":" not in value:
                yield f"{label} {value}" if label.endswith((":", "#", ".")) else f"{label}: {value}"


def _hints_in(text: str) -> Sequence[int]:
    return _HINTS.Match(text.encode(errors="replace")) or ()


def without_html(text: str) -> str:
    """With tabs between its cells, and its blocks on lines of their own."""
    if "<" in text:
        text = _END_OF_CELL.sub("\t", _START_OF_CELL.sub("<td>", text))
        text = _TAG.sub("", _END_OF_LINE.sub("\n", text))
    return _ENTITY.sub(lambda found: html.unescape(found[0]), text) if "&" in text else text


def as_displayed(texts: Sequence[str]) -> list[str]:
    """Those that another program has escaped or marked up, as that program would show them."""
    return [_displayed(e) for e in texts if "\\" in e or "_x" in e or "</" in e or "\x1b" in e]


def _displayed(text: str) -> str:
    text = without_terminal_codes(text)
    if "{\\rtf" in text:
        text = _RTF_COMMAND.sub(lambda found: _RTF_GAPS.get(found[1], ""), text)
    text = _ESCAPED_TAB.sub("\t", _ESCAPED_BREAK.sub("\n", text))
    return _OTHER_TAG.sub(" ", without_html(text))


def _without_markup(text: str) -> str:
    text = without_html(text)
    text = _EMPHASIS.sub(r"\2", text if text.isascii() else text.translate(_PLAIN))
    return _NUMBER_IN_BRACKETS.sub(r"\1", _QUALIFIER.sub("", text))


def _cells(line: str) -> list[str]:
    return [cell for each in _BETWEEN_CELLS.split(line) if (cell := each.strip())]
