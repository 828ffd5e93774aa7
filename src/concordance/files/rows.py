"""What every reader of users' files shares: lines of JSON, rows of CSV, and errors with a place."""

import csv
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from itertools import islice
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from concordance.errors import ConcordanceError

Row = TypeVar("Row")

_HEADER_ROWS = 20
_DELIMITERS = ",;\t|"


class UnreadableFile(ConcordanceError):
    """The message names the file, the cause and, where there is one, the line."""


def error_at(path: Path, line: int, cause: object) -> UnreadableFile:
    return UnreadableFile(f"{path}, line {line}: {cause}")


@contextmanager
def reading(path: Path) -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError:
        raise UnreadableFile(f"{path}: not UTF-8 text; save it as UTF-8") from None
    except OSError as error:
        raise UnreadableFile(f"{path}: {error.strerror}") from None


def json_rows(
    path: Path, lines: Iterable[str], decode: Callable[[str], Row]
) -> Iterator[tuple[int, str, Row]]:
    """The number, the text and the meaning of each line that is not blank."""
    for number, line in enumerate(lines, 1):
        if not line or line.isspace():
            continue
        try:
            row = decode(line)
        except msgspec.ValidationError as error:
            raise error_at(path, number, error) from None
        except (msgspec.DecodeError, RecursionError) as error:
            raise error_at(
                path, number, f"expected one JSON object on each line ({error})"
            ) from None
        yield number, line, row


class CsvRows:
    """The rows under the first line that names the `required` columns. Titles may precede it."""

    def __init__(
        self,
        path: Path,
        lines: Iterator[str],
        required: tuple[str, ...],
        optional: Collection[str],
        longest_cell: int,
    ) -> None:
        csv.field_size_limit(max(csv.field_size_limit(), longest_cell))
        self._path = path
        self._lines = lines
        self.header_line, self._delimiter, self.names = self._find_header(required)
        if any(self.names.count(column) > 1 for column in (*required, *optional)):
            raise error_at(path, self.header_line, "a column is named twice")
        self._fewest_cells = 1 + max(map(self.names.index, required))

    def __iter__(self) -> Iterator[tuple[int, list[tuple[str, str]]]]:
        """The line on which each row starts, and its cells, each after its column's name."""
        names, reader = self.names, _reader(self._lines, self._delimiter, strict=True)
        line = self.header_line + 1
        try:
            for cells in reader:
                if any(map(str.strip, cells)) and not self._is_header(cells):
                    if len(cells) < self._fewest_cells or any(cells[len(names) :]):
                        raise csv.Error(f"{len(cells)} cells, but the header has {len(names)}")
                    yield line, list(zip(names, cells, strict=False))
                line = self.header_line + reader.line_num + 1
        except csv.Error as error:
            raise error_at(self._path, line, error) from None

    def _find_header(self, required: tuple[str, ...]) -> tuple[int, str, list[str]]:
        for number, line in enumerate(islice(self._lines, _HEADER_ROWS), 1):
            for delimiter in _DELIMITERS:
                try:
                    names = list(map(_as_name, next(_reader([line], delimiter, strict=False))))
                except csv.Error:
                    continue  # too long for a header
                if set(required) <= set(names):
                    return number, delimiter, names
        columns = " and ".join(required)
        raise UnreadableFile(f"{self._path}: no header row with the columns {columns}")

    def _is_header(self, cells: list[str]) -> bool:
        """Files that were joined end to end repeat it."""
        return len(cells) == len(self.names) and all(
            map(str.__eq__, map(_as_name, cells), self.names)
        )


def _reader(lines: Iterable[str], delimiter: str, *, strict: bool) -> Any:
    return csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=strict)


def _as_name(cell: str) -> str:
    return cell.strip().casefold()
