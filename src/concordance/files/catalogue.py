"""Reads a catalogue of conditions, or a list of candidates: JSON Lines, CSV or a plain list."""

import io
import re
from collections.abc import Iterator
from pathlib import Path

import msgspec

from concordance.files.lists import list_items
from concordance.files.rows import NULLS, CsvRows, is_json, json_objects, split_cell
from concordance.files.streams import UnknownFile, UnreadableFile, error_at, read_text
from concordance.wire.catalogue import BadCatalogue, Catalogue, Condition, fold

_LAYOUTS = [("id", "text"), ("text", "synonyms"), ("text", "stratum"), ("text", "strata")]
_SYNONYM_COLUMN = re.compile(r"synonyms?[\W_]*\d*")


class _Row(msgspec.Struct):
    text: str
    id: str | int | None = None
    synonyms: list[str] | str | None = None
    stratum: str | None = None
    synonym: list[str] | str | None = None  # these two are the same fields, misnamed
    strata: str | None = None


def read_catalogue(path: Path) -> list[Condition]:
    """The conditions in the file's order, checked as a hub checks them."""
    conditions = read_conditions(path)
    try:
        Catalogue(conditions)
    except BadCatalogue as error:
        raise UnreadableFile(f"{path}: {error}") from None
    return conditions


def read_conditions(path: Path) -> list[Condition]:
    """Each row is checked, but not the whole."""
    conditions = []
    strata: dict[str, str] = {}
    for line, row in _rows(path, read_text(path)):
        try:
            conditions.append(_condition(row, strata))
        except ValueError as error:
            raise error_at(path, line, error) from None
    return conditions


def _rows(path: Path, text: str) -> Iterator[tuple[int, _Row]]:
    if is_json(path, text):
        return json_objects(path, text, _Row)
    try:
        return _csv_rows(CsvRows(path, io.StringIO(text), _LAYOUTS))
    except UnknownFile:
        advice = ", or add a header row that names the columns id and text"
        return ((number, _Row(item)) for number, item in list_items(path, text, advice))


def _csv_rows(table: CsvRows) -> Iterator[tuple[int, _Row]]:
    table.check_distinct("id", "text", "stratum")
    for line, cells in table:
        named = dict(zip(table.names, cells, strict=True))
        try:
            synonyms = [
                synonym
                for name, cell in zip(table.names, cells, strict=True)
                if _SYNONYM_COLUMN.fullmatch(name)
                for synonym in split_cell(cell)
            ]
        except ValueError as error:
            raise error_at(table.path, line, error) from None
        yield (
            line,
            _Row(
                named["text"], named.get("id"), synonyms, named.get("stratum", named.get("strata"))
            ),
        )


def _condition(row: _Row, strata: dict[str, str]) -> Condition:
    """`strata` spells each stratum as it first was, so that "Rare" and "rare" are one."""
    if not row.text.strip():
        raise ValueError("the text is empty")
    given = row.synonyms or row.synonym or []
    synonyms = split_cell(given) if isinstance(given, str) else given
    stratum = _optional(row.stratum or row.strata)
    fields = {
        "text": row.text.strip(),
        "id": _optional(row.id),
        "synonyms": list(dict.fromkeys(filter(None, map(_optional, synonyms)))),
        "stratum": stratum and strata.setdefault(fold(stratum), stratum),
    }
    return msgspec.convert(fields, Condition)


def _optional(cell: str | int | None) -> str | None:
    return None if cell is None or str(cell).strip() in NULLS else str(cell).strip()
