"""Follows a table's cells, to repeat a label such as "Family history" on each row it covers."""

import re
from typing import NamedTuple

from concordance.reading.answer_columns import ANSWER, COLUMN_NAME, MARK, ROW_KIND

_LABEL_COLUMNS = 3
_LONGEST_LABEL = 80
_DENIALS = {"no", "n", "0", "false", "negative", "absent", "denied", "n/a"}


class _Cell(NamedTuple):
    words: list[str]
    last_row: int  # that it spans


class LabelCells:
    """A label covers the rows that it spans, and those that start with empty cells below it."""

    def __init__(self) -> None:
        self._above = [_Cell([], -1)] * _LABEL_COLUMNS  # the latest of each column
        self._row = self._column = 0
        self._is_header = False  # whether the row has only `th`, which name columns and not rows
        self._has_text = False  # of the row
        self._cell = self._left = _Cell([], -1)
        self._unwritten = range(0)  # the columns of that cell, while it and its row are empty
        self._due: list[_Cell] = []
        self._cells = 0  # of the row
        self._has_heading = False  # a row above that is one `th`, and ends with a colon
        self._first_column = 0  # of the latest cell
        self._answers: dict[int, str] = {}  # by column, in this row
        self._boxes: list[tuple[str, str]] = []  # of this row, each with its heading
        self._names: set[int] = set()  # columns with other words, in this row
        self._named: set[int] = set()  # those of the row above this run of answers
        self._has_mark = False  # in this row
        self._headings: dict[int, str] = {}  # a Yes beside a No, until other words replace them

    @property
    def starts_later_cell(self) -> bool:
        """Whether the next words are a cell's first, and not its row's."""
        return self._has_text and not self._cell.words and self._cells > 1

    def as_answer(self, words: str) -> str:
        """A mark in a column that is headed Yes or No is that word. Call it for a cell's words."""
        if self._cell.words:
            return words
        if re.fullmatch(ANSWER, words):
            self._answers[self._first_column] = words
        elif re.fullmatch(COLUMN_NAME, words):
            self._names.add(self._first_column)
            if self._first_column == 0 and re.fullmatch(ROW_KIND, words):
                self._named = set()  # this row is a heading, whatever is above it
        self._has_mark |= bool(re.fullmatch(MARK, words))
        if not (heading := self._headings.get(self._first_column)):
            return words
        if words in ("☐", "□", "☑", "☒"):
            self._boxes.append((words, heading))
            return words
        return heading if re.fullmatch(MARK, words) else words

    @property
    def lone_tick(self) -> tuple[str, str] | None:
        """The row's only box under such a heading, if it is ticked, and that heading."""
        return self._boxes[0] if len(self._boxes) == 1 and self._boxes[0][0] in "☑☒" else None

    @property
    def is_later_heading(self) -> bool:
        """Whether the row is one `th`, as an earlier heading of this table was."""
        return self._has_heading and self._is_header and self._cells == 1

    @property
    def is_second_cell(self) -> bool:
        """Whether one cell of the row, and so no more than a label, is before the latest."""
        return self._cells == 2

    def start_row(self) -> None:
        """Call it at a `tr`."""
        if self._is_header:
            self._above = [c if c.last_row > self._row else _Cell([], -1) for c in self._above]
            self._has_heading |= self._cells == 1 and "".join(self._cell.words).endswith(":")
        self._follow_headings()
        self._answers, self._boxes, self._names, self._has_mark = {}, [], set(), False
        self._row, self._cells = self._row + 1, 0
        self._column, self._unwritten, self._due = 0, range(0), []
        self._is_header, self._has_text = True, False

    def start_cell(self, is_header: bool, rowspan: str | None, colspan: str | None) -> None:
        """Call it at a `th` or a `td`."""
        self._is_header &= is_header
        self._cells += 1
        self._due += [self._above[column] for column in self._unwritten]
        while self._column < _LABEL_COLUMNS and self._above[self._column].last_row >= self._row:
            self._due.append(self._above[self._column])
            self._column += 1
        self._left, self._cell = self._cell, _Cell([], self._row + _span(rowspan) - 1)
        first, self._column = self._column, self._column + _span(colspan)
        self._first_column = first
        self._unwritten = range(first, min(self._column, _LABEL_COLUMNS))
        if self._has_text:
            self._replace_labels()
        for column in self._unwritten:
            self._above[column] = self._above[column]._replace(last_row=self._cell.last_row)

    def labels_before(self, words: str) -> list[str]:
        """Takes in the next words of the cell, and gives the labels to write before them."""
        if self._has_text and not self._cell.words and words.casefold() in _DENIALS:
            self._left.words.clear()  # it is a question, which a remark below must not affirm
        self._replace_labels()
        self._has_text = True
        if len(self._cell.words) <= _LONGEST_LABEL:
            self._cell.words.append(words[: _LONGEST_LABEL + 1])
        labels, self._due = dict.fromkeys(" ".join(cell.words) for cell in self._due), []
        return [label for label in labels if 0 < len(label) <= _LONGEST_LABEL]

    def _follow_headings(self) -> None:
        """Under names such as "Past" and "Current", a Yes beside a No heads nothing."""
        answers = self._answers
        if answers and answers.keys() <= self._named and not self._is_header:
            return
        self._named = set()
        if any(a[0] != answers.get(column + 1, a)[0] for column, a in answers.items()):
            self._headings = answers
        elif self._cells > 1 and not self._has_mark and not answers:
            self._named = self._names
            if self._names >= self._headings.keys():
                self._headings = {}

    def _replace_labels(self) -> None:
        for column in self._unwritten:
            self._above[column] = self._cell
        self._unwritten = range(0)


def _span(written: str | None) -> int:
    """A span of 0 reaches to the table's end."""
    digits = (written or "").strip()[:5]
    return (int(digits) or 65_534) if digits.isdecimal() else 1
