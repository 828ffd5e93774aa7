"""Notes in this project's own simple forms: JSON Lines, a table, or one text file each."""

import re
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from concordance.files.ids import as_id
from concordance.files.parquet import ParquetRows
from concordance.files.rows import NULLS, CsvRows, Layout, as_name, json_rows, split_cell
from concordance.files.streams import UnreadableFile, error_at, open_text

MAX_DOCUMENT_CHARACTERS = 1_000_000

Note = tuple[str, str, str, tuple[str, ...]]  # a Document's fields
KnownAs = Callable[[str, list[str]], None]  # hears of a patient's other names
Table = CsvRows | ParquetRows

_PATIENT_LIKE = re.compile(r"(?i)\s*(mrn|subject.?id|patient.?(id|no|number)?)\s*")
_YEAR, _MONTH, _DAY = r"(19|20)\d\d", r"(0?[1-9]|1[0-2])", r"(0?[1-9]|[12]\d|3[01])"
_MONTH_NAME = r"(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}"
_DATE = re.compile(
    rf"(?i)(\w+=|(notes?|export|date|day)[ _-]?)?"
    rf"({_YEAR}[ ._-]{_MONTH}[ ._-]{_DAY}([t _][\d:.z-]+)?|({_DAY}[ ._-]){{2}}{_YEAR})"
)
_MAYBE_DATE = re.compile(
    rf"(?i)(year=)?{_YEAR}([ ._-]?({_MONTH}{_DAY}?|q[1-4]|w\d\d|{_MONTH_NAME}))?"
    rf"|({_DAY}[ ._-]?)?{_MONTH_NAME}([ ._-]{_DAY},?)?([ ._-]?{_YEAR})?|{_MONTH}[ ._-]{_YEAR}"
)
_CODE = r"[A-Za-z]*:?\d[\w.]*"
_CODES = re.compile(rf"[\[{{]?\s*{_CODE}(\s*,\s*{_CODE})*\s*[\]}}]?")


@dataclass(frozen=True)
class Columns:
    """The names of a table's columns, or of JSON's keys. One that is named must be there."""

    id: str = "id"
    text: str = "text"
    patient: str | None = None
    diagnoses: str | None = None

    def __post_init__(self) -> None:
        if len(set(map(as_name, self.names))) < len(self.names):
            raise UnreadableFile("the id, text, patient and diagnoses need a column each")

    @property
    def names(self) -> tuple[str, str, str, str]:
        """The four columns' names, with the usual ones where none was given."""
        return self.id, self.text, self.patient or "patient", self.diagnoses or "diagnoses"

    @property
    def layout(self) -> Layout:
        """The columns that a header must have: id, text, and any that the operator named."""
        return tuple(map(as_name, filter(None, (self.id, self.text, self.patient, self.diagnoses))))


def read_json_lines(path: Path, lines: Iterable[str], columns: Columns) -> Iterator[Note]:
    """Yields a note for each line. A key that was named, and that no line has, is an error."""
    fields: list[Any] = [
        ("id", str | int),
        ("text", str | None),
        ("patient", str | int | None, None),
        ("diagnoses", list[str | int] | str | int | None, None),
    ]
    keys = dict(zip((field[0] for field in fields), columns.names, strict=True))
    decode: Any = msgspec.json.Decoder(msgspec.defstruct("Line", fields, rename=keys)).decode
    decode_keys = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
    unseen, number = set(filter(None, (columns.patient, columns.diagnoses))), 0
    for number, line, row in json_rows(path, lines, decode):
        if unseen:
            unseen -= decode_keys(line).keys()
        try:
            if row.patient is None and not columns.patient:
                _check_patient_column(decode_keys(line))
            patient = "" if row.patient is None else str(row.patient)
            yield _note(str(row.id), row.text or "", patient, row.diagnoses)
        except ValueError as error:
            raise error_at(path, number, error) from None
    if unseen and number:
        raise UnreadableFile(f"{path}: no line has the key {min(unseen)!r}")


def read_table(table: Table, columns: Columns) -> Iterator[Note]:
    """Yields a note for each row of a CSV or Parquet table."""
    try:
        if not columns.patient:
            _check_patient_column(table.names)
    except ValueError as error:
        raise UnreadableFile(f"{table.path}: {error}") from None
    for line, cells in table.select(*map(as_name, columns.names)):
        try:
            yield _note(*cells)
        except ValueError as error:
            raise error_at(table.path, line, error) from None


def read_text_file(path: Path, folder: Path, by_patient: bool) -> Iterator[Note]:
    """The id is the path without its suffix. With `by_patient`, a subfolder names the patient."""
    relative = path.relative_to(folder)
    id = re.sub(r"(?i)\.txt(\.gz)?$", "", relative.as_posix())
    with open_text(path) as file:
        text = file.read(MAX_DOCUMENT_CHARACTERS + 1)
    try:
        yield _note(id, text, relative.parts[0] if by_patient and relative.parent.name else "")
    except ValueError as error:
        raise UnreadableFile(f"{path}: {error}") from None


def is_sorted_by_date(folder: Path, files: Iterable[Path]) -> bool:
    """One subfolder named 2030 or May could be a patient's, so such names count only if all are."""
    names = {parts[0] for path in files if len(parts := path.relative_to(folder).parts) > 1}
    return any(map(_DATE.fullmatch, names)) or all(map(_MAYBE_DATE.fullmatch, names))


def _check_patient_column(names: Collection[str]) -> None:
    """Even where notes may have no patient, ignoring `patient_id` would defeat an exclusion."""
    if "patient" not in names:
        for name in filter(_PATIENT_LIKE.fullmatch, names):
            raise ValueError(f"rename {name!r} to 'patient', or name it with --patient-column")


def _note(
    id: str, text: str, patient: str, diagnoses: list[str | int] | str | int | None = None
) -> Note:
    id, patient = id.strip(), as_id(patient)
    if not id:
        raise ValueError("the id is empty")
    if len(text) > MAX_DOCUMENT_CHARACTERS:
        raise ValueError(f"the text is over {MAX_DOCUMENT_CHARACTERS:,} characters")
    return id, text, patient, _labels(diagnoses) if diagnoses else ()


def _labels(diagnoses: list[str | int] | str | int) -> tuple[str, ...]:
    """Commas separate only codes, since names hold them."""
    if isinstance(diagnoses, list):
        labels = list(map(str, diagnoses))
    elif _CODES.fullmatch(cell := str(diagnoses).strip()):
        labels = re.findall(_CODE, cell)
    else:
        labels = split_cell(cell)
    return tuple(label for label in map(str.strip, labels) if label not in NULLS)
