"""Gives each box or mark of a checklist the answer that heads its column.

It works on lines, so it serves tables from HTML and RTF as well as typed ones.
"""

import re
from collections.abc import Iterator

ANSWER = r"(?i:yes|present|absent|unsure|unknown|not (?:sure|known)|don['’]t know|n/a|no|y|n)"
MARK = r"[xX✓✔√✗✘☑☒]"
COLUMN_NAME = rf"(?!(?:{ANSWER}|{MARK})$)[^\W\d][^\d:]*"  # such as "Past" or "Current"
ROW_KIND = r"(?i:(?:condition|symptom|item|question|problem|finding)s?|diagnos[ie]s|history)"
_PLAIN = dict.fromkeys(("y", "yes", "present"), "Yes") | dict.fromkeys(("n", "no", "absent"), "No")
_BOX = r"(?:[☐□☑☒○●]|\[[ xX]?\])"
_EMPTY_BOXES = {"☐", "□", "○", "[]", "[ ]"}
_GAP = r"[ \t|,-]"
_BORDER = re.compile(r"\t|\||(?<= )-(?= )")
_HEADINGS = re.compile(rf"(?<![\w/]){ANSWER}(?:{_GAP}+{ANSWER}(?![\w/])){{1,2}}")
_BOXES = re.compile(rf"{_BOX}(?:{_GAP}*{_BOX})+")
_BORDERED_BOX = re.compile(rf"^[ |]*({_BOX}) *\| *(?=\w[^|]*\|?\s*$)")  # and its label
_RELATIVES = re.compile(rf"(?i)^[ |]*(family history):?{_GAP}+(?={ANSWER}\b)")
_LAST_MARK = re.compile(rf"(?<=  ){MARK}(?=\s*$)")
_MOST_OTHER_LINES = 2  # within a checklist, such as subheadings
_LONGEST_LINE = 300


def with_headed_answers(lines: list[str]) -> Iterator[str]:
    """Rows under `No  Yes` get those words, and so do names over answers."""
    header, others, is_used = "", 0, False
    named: set[int] = set()  # columns in which a Yes or a No is an answer, and no heading
    for line, below, further in zip(lines, [*lines[1:], ""], [*lines[2:], "", ""], strict=False):
        if is_used:
            is_used = False
        elif len(line) > _LONGEST_LINE or not line.strip(" \t\r|:=+-") or _answers(line, named):
            yield line
        elif header and (row := _row(header, line)):
            others = 0
            yield row
        elif header and _answers_in_words(header, line):
            yield line
        elif _is_header(line):
            header, others, named = line, 0, set()
            yield _RELATIVES.sub(r"\1:\n", line)
        else:
            others += 1
            if others > _MOST_OTHER_LINES or len(_cells(line)) > 1 or re.search(r"\S  +\S", line):
                header = ""
            is_over_checklist = len(further) <= _LONGEST_LINE and _heads(below, further)
            fields = "" if is_over_checklist else _fields(line, below)
            is_used = bool(fields)
            named = set() if header or fields else _columns(COLUMN_NAME, line)
            yield fields or _BORDERED_BOX.sub(r"\1 ", line)


def _cells(line: str) -> list[str]:
    return list(filter(None, map(str.strip, _BORDER.split(line))))


def _columns(pattern: str, line: str) -> set[int]:
    """Those whose cells match, if there are several."""
    cells = enumerate(map(str.strip, _BORDER.split(line)))
    found = {at for at, cell in cells if re.fullmatch(pattern, cell)}
    return found if len(found) > 1 else set()


def _answers(line: str, named: set[int]) -> bool:
    """Whether it answers in columns that have names, and is not headed "Condition" or the like."""
    answered = _columns(ANSWER, line) if named else set()
    return bool(answered) and answered <= named and not re.fullmatch(ROW_KIND, _cells(line)[0])


def _answers_in_words(header: str, line: str) -> bool:
    """Whether it is a row of the checklist with words in just one of the headed columns."""
    cells, headed = _BORDER.split(line), _columns(ANSWER, header)
    if len(cells) != len(_BORDER.split(header)):
        return False
    return sum(bool(cells[at].strip()) for at in headed) == 1


def _words(headings: str) -> list[str]:
    return re.findall(ANSWER, headings)


def _is_header(line: str) -> bool:
    runs = {tuple(_words(each.lower())) for each in _HEADINGS.findall(line)}
    if len(runs) != 1 or re.search(_BOX, line):
        return False
    return {"Yes", "No"} <= set(map(_plain, runs.pop()))


def _heads(line: str, below: str) -> bool:
    return len(line) <= _LONGEST_LINE and _is_header(line) and bool(_row(line, below))


def _row(header: str, line: str) -> str:
    """It is empty if the line is no row of that checklist."""
    words = _words(_HEADINGS.findall(header)[0])
    runs = [re.findall(_BOX, each) for each in _BOXES.findall(line)]
    if not runs or any(len(each) != len(words) for each in runs):
        return _marked_row(header, line)
    labels = [each.strip(" \t\r|,-") for each in _BOXES.split(line)]
    if any(re.fullmatch(ANSWER, each) for each in labels):  # the boxes have words of their own
        return ""
    answers = [
        [word for word, box in zip(words, boxes, strict=True) if box not in _EMPTY_BOXES]
        for boxes in runs
    ]
    before = labels[0].strip("0123456789. ")
    labels, rest = (labels[:-1], labels[-1]) if before else (labels[1:], "")
    fields = [
        _field(label, ticked[0] if len(ticked) == 1 else "")
        for label, ticked in zip(labels, answers, strict=True)
    ]
    return "; ".join(filter(None, [*fields, rest])) if all(labels) else ""


def _field(label: str, answer: str) -> str:
    """An answer after a colon reaches back only to a comma."""
    return f"{label.strip(' :?')}{'?' if ',' in label else ':'} {_plain(answer)}"


def _plain(answer: str) -> str:
    return _PLAIN.get(answer.lower(), "unknown")


def _marked_row(header: str, line: str) -> str:
    """A row with one mark, in a cell or else right below its heading."""
    heads, cells = ([e.strip() for e in _BORDER.split(each)] for each in (header, line))
    marked = [at for at, cell in enumerate(cells[: len(heads)]) if re.fullmatch(MARK, cell)]
    if len(marked) == 1 and re.fullmatch(ANSWER, answer := heads[marked[0]]):
        label, *rest = [cell for at, cell in enumerate(cells) if cell and at != marked[0]] or [""]
        # Tabs may only be padding, and HTML's empty cells leave no dash.
        is_aligned = len(cells) == len(heads) or "|" in line
        return "; ".join([_field(label, answer), *rest]) if label and is_aligned else ""
    if len(cells) == 1 and (mark := _LAST_MARK.search(line)):
        for head in re.finditer(rf"\b{ANSWER}\b", header):
            if head.start() <= mark.start() < head.end():
                return _field(line[: mark.start()], head[0])
    return ""


def _fields(line: str, below: str) -> str:
    """A row of names over a row of answers."""
    names, answers = _cells(line), _cells(below)
    if len(names) < 2 or len(names) != len(answers):
        return ""
    if not all(re.fullmatch(ANSWER, each) for each in answers):
        return ""
    if any(re.fullmatch(ANSWER, each) or ":" in each for each in names):
        return ""
    return "; ".join(map(_field, names, answers))
