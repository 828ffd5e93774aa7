"""Lines of JSON and rows of CSV, as people and their programs save them."""

import csv
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import islice
from operator import itemgetter
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from concordance.files.streams import (
    BYTE_ORDER_MARK,
    JSON_LINES_SUFFIXES,
    UnknownFile,
    error_at,
    format_suffix,
)
from concordance.wire.codes import is_system_and_code

Row = TypeVar("Row")
Layout = tuple[str, ...]  # the columns that a kind of table must have; the first names a row

# How R, pandas and databases write a missing value.
NULLS = frozenset({"", "NULL", "null", "\\N", "NA", "N/A", "n/a", "#N/A", "NaN", "nan", "None"})

_HEADER_ROWS = 20
_LONGEST_NAME = 100
_LONGEST_CELL = 1 << 25
_DELIMITERS = ",;\t|"
_IN_PROSE = ",;"
_QUOTING_ADVICE = "enclose the whole cell in quotes and double each one inside, or use JSON Lines"
_WIDTH_ADVICE = "give each row one cell for every column, and enclose each text in double quotes"
_BACKSLASH_ADVICE = (
    "a backslash stands before a quote, which is how Spark and MySQL escape one. If it does so "
    "here, write the file again as JSON Lines, or with each quote doubled (Spark's `escape` = `\"`)"
)
_ESCAPED_QUOTE = '\\"'
_QUOTED_CELL = re.compile(r'"[^"]*"')
_IN_QUOTES = r"'([^']*)'|\"([^\"]*)\""
# A list, a set or a tuple, as pandas saves one. Only Python puts a text in single quotes.
_PYTHON_TEXTS = re.compile(
    r"(?s)\[\s*'.*['\"]\s*\]"
    rf"""|[\[{{(](?:"[^"]*"|None|nan|[\s,])*(?=')(?:{_IN_QUOTES}|None|nan|[\s,])*[\]}})]"""
)
_THOUSANDS = re.compile(r" \d{1,3}(,\d{3})+\b")


def json_rows(
    path: Path, lines: Iterable[str], decode: Callable[[str], Row]
) -> Iterator[tuple[int, str, Row]]:
    """The number, the text and the meaning of each line that is not blank."""
    for number, line in enumerate(lines, 1):
        line = line.removeprefix(BYTE_ORDER_MARK)  # files that were joined end to end repeat it
        if not line or line.isspace():
            continue
        try:
            row = decode(line)
        except msgspec.ValidationError as error:
            advice = "" if line.lstrip()[0] == "{" else "; put one JSON object on each line"
            raise error_at(path, number, f"{error}{advice}") from None
        except (msgspec.DecodeError, RecursionError) as error:
            raise error_at(
                path, number, f"expected one JSON object on each line ({error})"
            ) from None
        yield number, line, row


def is_json(path: Path, text: str) -> bool:
    """Whether the file's suffix, or the start of its text, shows JSON and not CSV."""
    return format_suffix(path) in JSON_LINES_SUFFIXES or bool(re.match(r"\s*(\[\s*)?{", text))


def json_objects(
    path: Path,
    text: str,
    kind: type[Row],
    reshaped: Callable[[dict[str, object]], dict[str, object]] = dict,
) -> Iterator[tuple[int, Row]]:
    """Objects on lines of their own, or in one array. Their keys may be in any letter case."""

    def decode(line: str) -> Row:
        fields = reshaped(msgspec.json.decode(line, type=dict[str, object]))
        return msgspec.convert({as_name(name): value for name, value in fields.items()}, kind)

    if not re.match(r"\s*\[", text):
        yield from ((line, row) for line, _, row in json_rows(path, text.split("\n"), decode))
        return
    line, start = 1, 0
    try:
        for raw in msgspec.json.decode(text, type=list[msgspec.Raw]):
            item = bytes(raw).decode()
            before, start = start, text.index(item, start + 1)
            line += text.count("\n", before, start)
            yield line, decode(item)
    except (msgspec.DecodeError, RecursionError) as error:
        raise error_at(path, line, error) from None


def as_name(cell: str) -> str:
    """A header's cell as readers spell it. After a byte-order mark, a cell keeps its quotes."""
    return cell.strip(BYTE_ORDER_MARK + '"').strip().casefold()


def split_cell(cell: str) -> list[str]:
    """A JSON array, or texts between line breaks, bars or semicolons: the first kind present."""
    cell = cell.strip()
    if re.match(rf"(?:\[\s*)?\{{\s*(?:{_IN_QUOTES})\s*:", cell):
        raise ValueError("a cell holds an object; give only its names or codes, separated by |")
    if _PYTHON_TEXTS.fullmatch(cell):
        return [one or other for one, other in re.findall(_IN_QUOTES, cell)]
    if re.match(r'\[\s*["\]]', cell):
        return msgspec.json.decode(cell, type=list[str])
    if array := re.fullmatch(r'\{([^{}]*)\}|c\((".*")\)', cell):  # of PostgreSQL, or of R
        items = (array[1] or array[2] or "").splitlines()
        return [e for row in csv.reader(items, escapechar="\\", skipinitialspace=True) for e in row]
    for separator in "\n|;":
        if separator in cell:
            texts = [text for text in cell.split(separator) if text.strip()]
            return _with_whole_codes(texts) if separator == "|" else texts
    return [cell] if cell else []


def _with_whole_codes(texts: list[str]) -> list[str]:
    """A bar also stands between a system and its code, as in `ICPC-2|K86`."""
    items: list[str] = []
    for text in texts:
        if items and "|" not in items[-1] and is_system_and_code(items[-1].lstrip("? "), text):
            items[-1] += f"|{text}"
        else:
            items.append(text)
    return items


class CsvRows:
    """The rows under the first line that has all the columns of one of the `layouts`.

    Titles may precede that line. Blank rows are passed over, and so are titles and headers that
    come again, as they do in files that were joined end to end.

    Only a row's width shows that a delimiter or a line break in a text has moved its cells. So no
    row may be wider than the header, even by empty cells. In `whole_rows`, none may be narrower.
    Otherwise rows may leave off their last cells, if all the table's prose is in quotes. The same
    holds where a spreadsheet has padded the header with unnamed columns. Those must be empty.

    `quoted` says whether a double quote opens a cell that may span lines, or is ordinary text.
    If nobody has said, it opens a cell, but one that could have swallowed a row is refused.
    """

    def __init__(
        self,
        path: Path,
        lines: Iterator[str],
        layouts: Sequence[Layout],
        quoted: bool | None = None,
        quoting_advice: str = _QUOTING_ADVICE,
        whole_rows: bool = False,
    ) -> None:
        csv.field_size_limit(max(csv.field_size_limit(), _LONGEST_CELL))
        self.path = path
        self._lines = lines
        self._row_lines: list[str] = []
        self._quoted = quoted
        self._quoting_advice = quoting_advice
        titles, self.delimiter, self.names, self.layout = _find_header(path, lines, layouts)
        self.header_line = len(titles) + 1
        last_needed = max(map(self.names.index, self.layout))
        self._fewest_cells = len(self.names) if whole_rows else last_needed + 1
        # pandas and R leave the first columns unnamed, and put the rows' numbers in them.
        self._unnamed = [
            at for at, name in enumerate(self.names) if not name and any(self.names[:at])
        ]
        # The latest such rows. A padded header is narrow.
        self._narrow_line = 0 if self.names[-1] else self.header_line
        self._spaced_line = 0
        self._titles = [_names_in(title, self.delimiter) for title in titles]

    def select(self, *columns: str) -> Iterator[tuple[int, tuple[str, ...]]]:
        """The line on which each row starts, and its cells in two or more columns.

        A column that the file lacks is empty.
        """
        self.check_distinct(*columns)
        places = [self.names.index(each) if each in self.names else -1 for each in columns]
        pick = itemgetter(*places)
        for line, cells in self:
            cells.append("")
            yield line, pick(cells)

    def __iter__(self) -> Iterator[tuple[int, list[str]]]:
        """The line on which each row starts, and one cell for each name."""
        width, line = len(self.names), self.header_line + 1
        try:
            for cells in self._reader():
                spanned = len(self._row_lines)
                if self._has_escape() and any(map(self._may_be_escaped, cells)):
                    advice = self._quoting_advice if self._quoted is None else "use JSON Lines"
                    raise csv.Error(advice)
                if (
                    spanned > 1
                    and self._quoted is None
                    and any(map(self._may_hold_rows, cells, range(width)))
                ):
                    raise csv.Error(
                        f"a quote joins lines {line} to {line + spanned - 1} into one row, "
                        f"though they look like separate rows; {self._quoting_advice}"
                    )
                if (cells and cells[0].isdigit()) or self._is_data(cells):
                    if len(cells) != width or self._fewest_cells < width or self._unnamed:
                        self._fill(cells, line)
                    yield line, cells
                line += spanned
                self._row_lines.clear()
        except csv.Error as error:
            stray_quote = re.search("expected after|unexpected end", str(error))
            advice = f"; a quote is out of place: {self._quoting_advice}" if stray_quote else ""
            escape = f"{_BACKSLASH_ADVICE}. If not: " if self._has_escape() else ""
            raise error_at(self.path, line, f"{escape}{error}{advice}") from None

    def check_distinct(self, *columns: str) -> None:
        """Refuses a header that names any of these columns twice."""
        if twice := [column for column in columns if self.names.count(column) > 1]:
            raise error_at(self.path, self.header_line, f"the column {twice[0]!r} is named twice")

    def treat_quotes_as_text(self) -> None:
        """Reads `"` as an ordinary character, which encloses no cell."""
        self._quoted = False

    def _reader(self) -> Any:
        return csv.reader(
            self._remembered_lines(),
            delimiter=self.delimiter,
            quoting=csv.QUOTE_NONE if self._quoted is False else csv.QUOTE_MINIMAL,
            skipinitialspace=True,
            strict=True,
        )

    def _remembered_lines(self) -> Iterator[str]:
        for line in self._lines:
            self._row_lines.append(line)
            yield line

    def _has_escape(self) -> bool:
        return _ESCAPED_QUOTE in "".join(self._row_lines)

    def _may_be_escaped(self, cell: str) -> bool:
        """Whether this could be a quoted cell, or a part of one, whose own quotes are escaped."""
        if self._quoted is False:
            return cell.startswith('"') or (
                cell.endswith('"') and not cell.endswith(_ESCAPED_QUOTE)
            )
        return self._quoted is None and cell.endswith("\\")

    def _fill(self, cells: list[str], line: int) -> None:
        """Adds the cells that a row leaves off, or refuses a row whose cells may have moved."""
        width = len(self.names)
        if not self._fewest_cells <= len(cells) <= width:
            raise csv.Error(f"{len(cells)} cells, but the header has {width}; {_WIDTH_ADVICE}")
        if len(cells) < width:
            self._narrow_line = line
        if self._is_spaced():
            self._spaced_line = line
        if self._narrow_line and self._spaced_line:
            raise csv.Error(
                f"line {self._narrow_line} leaves off cells, so a {self.delimiter!r} in line "
                f"{self._spaced_line} may be part of a text; {_WIDTH_ADVICE}"
            )
        cells += [""] * (width - len(cells))
        for at in self._unnamed:
            if cells[at].strip():
                raise csv.Error(f"cell {at + 1} is in a column with no name; {_WIDTH_ADVICE}")

    def _is_spaced(self) -> bool:
        """Whether this row has a space after a comma or a semicolon that is not in quotes."""
        outside_quotes = _QUOTED_CELL.sub("", "".join(self._row_lines))
        return self.delimiter in _IN_PROSE and f"{self.delimiter} " in outside_quotes

    def _is_data(self, cells: list[str]) -> bool:
        if max(map(len, cells), default=0) > _LONGEST_NAME:
            return any(map(str.strip, cells))
        names = _trimmed(list(map(as_name, cells)))
        if not names or names == _trimmed(self.names) or names in self._titles:
            return False
        if set(self.layout) <= set(names):
            raise csv.Error("a second header, with other columns; give each part its own file")
        return True

    def _may_hold_rows(self, cell: str, place: int) -> bool:
        """Whether a cell's quotes could be two stray ones, in this column of two different rows.

        Its later lines then start with those rows' earlier cells. In the first column, its earlier
        lines hold their later cells. With tabs or bars, one such line is enough. With commas, half
        must be such, and so must the line of the other stray quote. A comma is prose if it is in
        "12,000", or has a space after it that the row's own commas lack.
        """
        if self.delimiter not in cell:
            return False
        lines = cell.replace("\r", "\n").split("\n")
        lines = [line for line in (lines[1:] if place else lines[:-1]) if line]
        rows = [line for line in lines if line.count(self.delimiter) >= max(place, 1)]
        if not rows or self.delimiter not in _IN_PROSE:
            return bool(rows)
        if lines[-1 if place else 0] not in rows:
            return False
        if not self._is_spaced():
            parting = re.compile(rf"{self.delimiter}\S")
            rows = [line for line in rows if parting.search(_THOUSANDS.sub("", line))]
        return 2 * len(rows) >= len(lines)


def _find_header(
    path: Path, lines: Iterator[str], layouts: Sequence[Layout]
) -> tuple[list[str], str, list[str], Layout]:
    """The lines above the header, then its delimiter, its names and the layout that it has."""
    titles: list[str] = []
    for line in islice(lines, _HEADER_ROWS):
        for delimiter in _DELIMITERS:
            names = _names_in(line, delimiter, trimmed=False)
            for layout in layouts:
                if set(layout) <= set(names):
                    return titles, delimiter, names, layout
        titles.append(line)
    raise UnknownFile(f"{path}: no header row with the columns {' and '.join(layouts[0])}")


def _names_in(line: str, delimiter: str, *, trimmed: bool = True) -> list[str]:
    try:
        cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
    except csv.Error:
        return []  # too long for a header
    names = list(map(as_name, cells))
    return _trimmed(names) if trimmed else names


def _trimmed(names: list[str]) -> list[str]:
    """Without the empty cells that a spreadsheet adds at the end."""
    return names[: max((place for place, name in enumerate(names, 1) if name), default=0)]
