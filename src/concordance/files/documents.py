"""Reads a hospital's documents from JSON Lines, CSV or a folder of text files, as a stream."""

import csv
import re
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from itertools import chain, islice
from pathlib import Path

import msgspec

from concordance.errors import ConcordanceError

MAX_DOCUMENT_CHARACTERS = 1_000_000
_HEADER_ROWS = 20
_COLUMNS = ("id", "text", "patient")
_PATIENT_LIKE = re.compile(r"(?i)\s*(mrn|subject.?id|patient.?(id|no|number)?)\s*")


class Document(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One note. With no patient, it counts as a patient of its own."""

    id: str
    text: str
    patient: str = ""


class _Line(msgspec.Struct, gc=False):
    id: str | int
    text: str
    patient: str | int | None = None


class UnreadableDocuments(ConcordanceError):
    """A source can't be read. The message names the file, the line and the cause."""


def source_files(source: Path) -> list[Path]:
    """The files that make up a source, in an order that is the same on every machine."""
    if source.is_file():
        return [source]
    if not source.is_dir():
        raise UnreadableDocuments(f"{source}: no such file or folder")
    visible = (path for path in source.rglob("*") if not _is_hidden(source, path))
    files = [path for path in visible if not path.is_dir()]
    if not files:
        raise UnreadableDocuments(f"{source}: the folder holds no files")
    return sorted(files)


def read_documents(sources: Iterable[Path]) -> Iterator[Document]:
    """Every document of every source, in order. A missing source is found before any is read."""
    for source, path in [(each, path) for each in sources for path in source_files(each)]:
        with _reading(path):
            yield from _read_file(source, path)


def read_ids(path: Path) -> frozenset[str]:
    """Ids, one on each line."""
    with _reading(path):
        lines = path.read_text(encoding="utf-8-sig").splitlines()
    return frozenset(line.strip() for line in lines) - {""}


def _is_hidden(source: Path, path: Path) -> bool:
    return any(part.startswith(".") for part in path.relative_to(source).parts)


@contextmanager
def _reading(path: Path) -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError:
        raise UnreadableDocuments(f"{path}: not UTF-8 text; save it as UTF-8") from None
    except OSError as error:
        raise UnreadableDocuments(f"{path}: {error.strerror}") from None


def _check_patient_field(path: Path, line: int, names: Collection[str]) -> None:
    """Ignoring `patient_id` would count one patient's many notes as many patients."""
    for name in names:
        if "patient" not in names and _PATIENT_LIKE.fullmatch(name):
            raise UnreadableDocuments(f"{path}, line {line}: rename {name!r} to 'patient'")


def _read_file(source: Path, path: Path) -> Iterator[Document]:
    match path.suffix.lower():
        case ".jsonl" | ".ndjson":
            return _read_json_lines(path)
        case ".csv" | ".tsv":
            return _read_csv(path)
        case ".txt":
            return iter([_read_text(path, source if source != path else path.parent)])
    raise UnreadableDocuments(f"{path}: expected .jsonl, .csv, .tsv, .txt or a folder")


def _document(path: Path, line: int, id: str, text: str, patient: str) -> Document:
    if not id.strip():
        raise UnreadableDocuments(f"{path}, line {line}: the id is empty")
    if len(text) > MAX_DOCUMENT_CHARACTERS:
        raise UnreadableDocuments(
            f"{path}, line {line}: the text is over {MAX_DOCUMENT_CHARACTERS:,} characters"
        )
    return Document(id.strip(), text, patient.strip())


def _read_text(path: Path, folder: Path) -> Document:
    """The id is the path without its suffix. A subfolder names the patient."""
    relative = path.relative_to(folder).with_suffix("")
    with path.open(encoding="utf-8-sig") as file:
        text = file.read(MAX_DOCUMENT_CHARACTERS + 1)
    patient = relative.parts[0] if len(relative.parts) > 1 else ""
    return _document(path, 1, relative.as_posix(), text, patient)


def _read_json_lines(path: Path) -> Iterator[Document]:
    decode = msgspec.json.Decoder(_Line).decode
    decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
    with path.open(encoding="utf-8-sig") as file:
        for number, line in enumerate(file, 1):
            if line.isspace():
                continue
            try:
                row = decode(line)
            except msgspec.DecodeError as error:
                raise UnreadableDocuments(f"{path}, line {number}: {error}") from None
            if row.patient is None:
                _check_patient_field(path, number, decode_fields(line))
            patient = "" if row.patient is None else str(row.patient)
            yield _document(path, number, str(row.id), row.text, patient)


def _find_header(path: Path, lines: list[str]) -> tuple[int, str, list[str]]:
    """The first line that names the columns, its delimiter and those names. Titles may precede."""
    for number, line in enumerate(lines, 1):
        for delimiter in ",;\t|":
            names = [
                name.strip().casefold() for name in next(csv.reader([line], delimiter=delimiter))
            ]
            if "id" in names and "text" in names:
                if any(names.count(column) > 1 for column in _COLUMNS):
                    raise UnreadableDocuments(f"{path}, line {number}: a column is named twice")
                _check_patient_field(path, number, names)
                return number, delimiter, names
    raise UnreadableDocuments(f"{path}: no header row with the columns id and text")


def _read_csv(path: Path) -> Iterator[Document]:
    csv.field_size_limit(max(csv.field_size_limit(), MAX_DOCUMENT_CHARACTERS + 1))
    with path.open(encoding="utf-8-sig", newline="") as file:
        top = list(islice(file, _HEADER_ROWS))
        header, delimiter, names = _find_header(path, top)
        rows = csv.reader(chain(top[header:], file), delimiter=delimiter, strict=True)
        try:
            for row in rows:
                if any(cell.strip() for cell in row):
                    yield _csv_document(path, header + rows.line_num, names, row)
        except csv.Error as error:
            raise UnreadableDocuments(f"{path}, line {header + rows.line_num}: {error}") from None


def _csv_document(path: Path, line: int, names: list[str], row: list[str]) -> Document:
    cells = dict(zip(names, row, strict=False))
    if "id" not in cells or "text" not in cells or any(row[len(names) :]):
        raise UnreadableDocuments(
            f"{path}, line {line}: {len(row)} cells, but the header has {len(names)}"
        )
    return _document(path, line, cells["id"], cells["text"], cells.get("patient", ""))
