"""Pairs the cells of a pasted table with the labels that head their columns."""

import csv
import re
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

_LABEL = re.compile(
    r"(?i)name|d\W?o\W?b|birth|born|m\.?r\.?n|ssn|nhs|phone|address|social sec|passport"
    r"|\b(?:patient|pt|tel|mobile|fax|no|nr|number|id|acct|mrs?|ms)\b|#"
)
_LONGEST_LABEL = 32
_OF_A_PERSON = re.compile(r"(?i)\b(?:patient|pt|mrs?|ms)\.?$")
_BLANKED = re.compile(r"(?i)$|[^\w#]|[\d_]|xx|n/a|anon|unknown|re(?:dact|mov)ed|withheld")
_SIGN_OF_VALUES = re.compile(r"\d\d|:")
_ALIGNED_CELL = re.compile(r"[^ ]+(?: [^ ]+)*")
_LONGEST_ROW = 100_000  # under the longest field that `csv` reads
_LONGEST_GAP = 4  # in lines, since a table may have subheadings and cells that wrap

Pair = tuple[str, str]


def is_label(cell: str) -> bool:
    """Whether this may say that the cell beside or under it identifies somebody."""
    return len(cell) <= _LONGEST_LABEL and bool(_LABEL.search(cell))


@dataclass(slots=True)
class _Table:
    labels: list[str]  # of each column, or "" if it has none
    headed_at: int
    last_row_at: int


class Tables:
    """Follows one text's tables, in each of the ways that its lines can be cut into cells."""

    def __init__(self) -> None:
        self._tables: dict[str, _Table] = {}
        self._at = 0
        self._above = ""

    def pairs_in(self, line: str, filled: list[str]) -> Iterator[Pair]:
        """Each cell of the next line, with its label. `filled` are its cells that aren't empty."""
        self._at += 1
        has_label = bool(_LABEL.search(line))
        if not has_label and not self._tables:
            return
        yield from self._aligned(line)
        self._above = line
        for separator, row in _rows(line, filled):
            table = self._tables.get(separator)
            if table and self._at - table.last_row_at > _LONGEST_GAP:
                table = None
                del self._tables[separator]
            if table:
                yield from self._under(table, separator, row, line)
            if has_label:
                self._note(table, separator, row)
            elif table and len(row) == len(table.labels):
                table.last_row_at = self._at
            elif table and not _SIGN_OF_VALUES.search(line):  # the head of another table
                del self._tables[separator]

    def _under(self, table: _Table, separator: str, row: list[str], line: str) -> Iterator[Pair]:
        # Editors trim the empty cells at a row's end, and a quoted cell may go on in the next line.
        may_be_cut = separator in ("\t", "|") or line.count('"') % 2
        is_first = table.headed_at == self._at - 1
        if len(row) == len(table.labels) or (is_first and may_be_cut):
            yield from zip(table.labels, row, strict=False)
        if is_first and self._at == 2 and separator == "\t" and len(row) == len(table.labels) + 1:
            yield from zip(table.labels, row[1:], strict=True)  # an empty corner was trimmed

    def _aligned(self, line: str) -> Iterator[Pair]:
        """Columns that only spaces keep apart. An empty cell shows by where the others stand."""
        table = self._tables.get("")
        if not table or table.headed_at != self._at - 1 or "  " not in line:
            return
        starts = [each.start() for each in _ALIGNED_CELL.finditer(self._above)]
        if len(starts) == len(table.labels):
            spans = pairwise([*starts, len(line)])
            for label, (start, end) in zip(table.labels, spans, strict=True):
                if not line[max(start - 1, 0) : start].strip():
                    yield label, line[start:end].strip()

    def _note(self, table: _Table | None, separator: str, row: list[str]) -> None:
        """Any row may head the rest, since the first can be a title."""
        is_plain = not any(map(_SIGN_OF_VALUES.search, row))
        if table and len(row) == len(table.labels):
            table.last_row_at = self._at
            if any(labels := _labels(row, is_plainly_a_head=False)):
                table.labels = [new or old for new, old in zip(labels, table.labels, strict=True)]
                table.headed_at = self._at
        elif any(labels := _labels(row, is_plainly_a_head=is_plain)) or is_plain:
            self._tables[separator] = _Table(labels, self._at, self._at)


def _rows(line: str, filled: list[str]) -> Iterator[tuple[str, list[str]]]:
    """Each separator that the line has, with the cells between. "" stands for any wide gap."""
    if len(filled) > 1:
        yield "", filled
    for separator in "\t|,;":
        if separator in line:
            inner = line.strip().removeprefix("|").removesuffix("|") if separator == "|" else line
            rows = csv.reader([inner[:_LONGEST_ROW]], delimiter=separator, skipinitialspace=True)
            if len(row := [*map(str.strip, next(rows, []))]) > 1:
                yield separator, row


def _labels(row: list[str], *, is_plainly_a_head: bool) -> list[str]:
    """What the row says of each column, if it is their heading.

    Any two capitalised words pass for a name. So `Patient` heads nothing where it seems to be the
    key or the value of a form, whose next row may start with `Blood Pressure`.
    """

    def heads(cell: str, beside: str) -> bool:
        is_sure = is_plainly_a_head and not _BLANKED.match(beside)
        return ":" not in cell and is_label(cell) and (is_sure or not _OF_A_PERSON.search(cell))

    return [cell if heads(cell, beside) else "" for cell, beside in pairwise([*row, "end"])]
