"""Notes in this project's own simple forms: JSON Lines, a table, or one text file each."""

import re
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from concordance.files.diagnoses import SYSTEM_COLUMNS, Note, labels, system_in
from concordance.files.ids import as_id
from concordance.files.parquet import ListCell, ParquetRows
from concordance.files.rows import CsvRows, Layout, as_name, json_rows
from concordance.files.streams import UnreadableFile, error_at, open_text

MAX_DOCUMENT_CHARACTERS = 1_000_000

# Hears of a patient's other names, or of the ids of a note's versions after `DocumentReference/`.
KnownAs = Callable[[str, list[str]], None]
# Stands before a table's name for the patient, where that name is also another record's id.
BORROWED = "Borrowed/"


class Naming(NamedTuple):
    """How a source names a patient who has no record, or whose name is only taken for its id."""

    patient: str  # as their documents have it
    scheme: str  # empty if nothing says
    table: Path | None = None  # None: the FHIR export
    has_record: bool = False  # with an identifier


NamedAs = Callable[[Naming], None]
# Hears the fields of a line that says `"reference": true`, which is no note.
SetAside = Callable[[dict[str, object]], None]
Table = CsvRows | ParquetRows

_PATIENT_LIKE = re.compile(r"(?i)\s*(mrn|subject.?id|patient.?(id|no|number)?)\s*")
PATIENT_FOLDER = re.compile(r"(?i)(p|pt|pat|patient|mrn|subject)([ _-]?id)?[ _=-]?\d+")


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


def read_json_lines(
    path: Path, lines: Iterable[str], columns: Columns, set_aside: SetAside
) -> Iterator[Note]:
    """Yields a note for each line. A key that was named, and that no line has, is an error."""
    fields: list[Any] = [
        ("id", str | int),
        ("text", str | None),
        ("patient", str | int | None, None),
        ("diagnoses", list[str | int] | str | int | None, None),
    ]
    keys = dict(zip((field[0] for field in fields), columns.names, strict=True))
    systems = [name for name in SYSTEM_COLUMNS if name not in columns.names]
    fields += [(name, Any, None) for name in {*systems, "reference"}.difference(columns.names)]
    decode: Any = msgspec.json.Decoder(msgspec.defstruct("Line", fields, rename=keys)).decode
    decode_keys = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
    unseen, number = set(filter(None, (columns.patient, columns.diagnoses))), 0
    is_first = True
    for number, line, row in json_rows(path, lines, decode):
        if unseen:
            unseen -= decode_keys(line).keys()
        try:
            if getattr(row, "reference", None) is True:
                named = {key: value for key in keys if (value := getattr(row, key)) is not None}
                set_aside(msgspec.json.decode(line) | named)
                continue
            if is_first:
                _check_letter_case(decode_keys(line), [columns.names[-1], *systems])
                is_first = False
            if row.patient is None and not columns.patient:
                _check_patient_column(decode_keys(line))
            patient = "" if row.patient is None else str(row.patient)
            system = system_in(map(row.__getattribute__, systems)) if row.diagnoses else ""
            yield _note(str(row.id), row.text or "", patient, row.diagnoses, system)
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
    systems = [name for name in SYSTEM_COLUMNS if name in table.names]
    rows = table.select(*map(as_name, columns.names), *systems)
    for line, (id, text, patient, cell, *named) in rows:
        try:
            diagnoses = cell.items if isinstance(cell, ListCell) else cell
            yield _note(id, str(text), patient, diagnoses, system_in(named) if named else "")
        except ValueError as error:
            raise error_at(table.path, line, error) from None


def read_text_file(path: Path, folder: Path, by_patient: bool | None) -> Iterator[Note]:
    """The id is the path without its suffix. `by_patient` says if a subfolder names the patient.

    Nothing tells the ward Maple from the patient Smith, so it may be None only for names like p7.
    """
    relative = path.relative_to(folder)
    patient = relative.parts[0] if relative.parent.name and by_patient is not False else ""
    if patient and by_patient is None and not PATIENT_FOLDER.fullmatch(patient):
        raise UnreadableFile(
            f"{folder}: the folder {patient!r} could be a patient's, or a ward's or a day's. If "
            "each folder here holds one patient's notes, set `folders_are_patients = true` in the "
            "node's configuration. If not, sort the notes by patient, or set it to false"
        )
    id = re.sub(r"(?i)\.txt(\.gz)?$", "", relative.as_posix())
    with open_text(path) as file:
        text = file.read(MAX_DOCUMENT_CHARACTERS + 1)
    try:
        yield _note(id, text, patient)
    except ValueError as error:
        raise UnreadableFile(f"{path}: {error}") from None


def _check_patient_column(names: Collection[str]) -> None:
    """Even where notes may have no patient, ignoring `patient_id` would defeat an exclusion."""
    if "patient" not in names:
        for name in filter(_PATIENT_LIKE.fullmatch, names):
            raise ValueError(f"rename {name!r} to 'patient', or name it with --patient-column")


def _check_letter_case(keys: Collection[str], optional: list[str]) -> None:
    for key in keys:
        if as_name(key) in optional and as_name(key) not in keys:
            raise ValueError(f"rename {key!r} to {as_name(key)!r}, or it would not be read")


def _note(
    id: str,
    text: str,
    patient: str,
    diagnoses: list[str | int] | str | int | None = None,
    system: str = "",
) -> Note:
    id, patient = id.strip(), as_id(patient)
    if not id:
        raise ValueError("the id is empty")
    if len(text) > MAX_DOCUMENT_CHARACTERS:
        raise ValueError(f"the text is over {MAX_DOCUMENT_CHARACTERS:,} characters")
    return id, text, patient, labels(diagnoses, system) if diagnoses else ()
