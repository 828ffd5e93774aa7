"""Reads a hospital's documents from JSON Lines, CSV or a folder of text files, as a stream."""

import re
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

import msgspec

from concordance.files.rows import CsvRows, UnreadableFile, error_at, json_rows, reading

MAX_DOCUMENT_CHARACTERS = 1_000_000
_PATIENT_LIKE = re.compile(r"(?i)\s*(mrn|subject.?id|patient.?(id|no|number)?)\s*")


class Document(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One note. With no patient, it counts as a patient of its own."""

    id: str
    text: str
    patient: str = ""
    diagnoses: tuple[str, ...] = ()  # codes or names, as the hospital recorded them


class _Line(msgspec.Struct, gc=False):
    id: str | int
    text: str
    patient: str | int | None = None
    diagnoses: tuple[str, ...] | None = None


def source_files(source: Path) -> list[Path]:
    """The files that make up a source, in an order that is the same on every machine."""
    if source.is_file():
        return [source]
    if not source.is_dir():
        raise UnreadableFile(f"{source}: no such file or folder")
    visible = (path for path in source.rglob("*") if not _is_hidden(source, path))
    files = [path for path in visible if not path.is_dir()]
    if not files:
        raise UnreadableFile(f"{source}: the folder holds no files")
    return sorted(files)


def read_documents(sources: Iterable[Path]) -> Iterator[Document]:
    """Every document of every source, in order. A missing source is found before any is read."""
    for source, path in [(each, path) for each in sources for path in source_files(each)]:
        with reading(path):
            yield from _read_file(source, path)


def read_ids(path: Path) -> frozenset[str]:
    """Ids, one on each line."""
    with reading(path):
        lines = path.read_text(encoding="utf-8-sig").splitlines()
    return frozenset(line.strip() for line in lines) - {""}


def _is_hidden(source: Path, path: Path) -> bool:
    return any(part.startswith(".") for part in path.relative_to(source).parts)


def _check_patient_field(path: Path, line: int, names: Collection[str]) -> None:
    """Ignoring `patient_id` would count one patient's many notes as many patients."""
    for name in names:
        if "patient" not in names and _PATIENT_LIKE.fullmatch(name):
            raise error_at(path, line, f"rename {name!r} to 'patient'")


def _read_file(source: Path, path: Path) -> Iterator[Document]:
    match path.suffix.lower():
        case ".jsonl" | ".ndjson":
            return _read_json_lines(path)
        case ".csv" | ".tsv":
            return _read_csv(path)
        case ".txt":
            return iter([_read_text(path, source if source != path else path.parent)])
    raise UnreadableFile(f"{path}: expected .jsonl, .csv, .tsv, .txt or a folder")


def _document(
    path: Path, line: int, id: str, text: str, patient: str, diagnoses: Iterable[str] = ()
) -> Document:
    if not id.strip():
        raise error_at(path, line, "the id is empty")
    if len(text) > MAX_DOCUMENT_CHARACTERS:
        raise error_at(path, line, f"the text is over {MAX_DOCUMENT_CHARACTERS:,} characters")
    return Document(
        id.strip(), text, patient.strip(), tuple(filter(None, map(str.strip, diagnoses)))
    )


def _read_text(path: Path, folder: Path) -> Document:
    """The id is the path without its suffix. A subfolder names the patient."""
    relative = path.relative_to(folder).with_suffix("")
    with path.open(encoding="utf-8-sig") as file:
        text = file.read(MAX_DOCUMENT_CHARACTERS + 1)
    patient = relative.parts[0] if len(relative.parts) > 1 else ""
    return _document(path, 1, relative.as_posix(), text, patient)


def _read_json_lines(path: Path) -> Iterator[Document]:
    decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
    with path.open(encoding="utf-8-sig") as file:
        for number, line, row in json_rows(path, file, msgspec.json.Decoder(_Line).decode):
            if row.patient is None:
                _check_patient_field(path, number, decode_fields(line))
            patient = "" if row.patient is None else str(row.patient)
            yield _document(path, number, str(row.id), row.text, patient, row.diagnoses or ())


def _read_csv(path: Path) -> Iterator[Document]:
    with path.open(encoding="utf-8-sig", newline="") as file:
        rows = CsvRows(
            path, file, ("id", "text"), ("patient", "diagnoses"), MAX_DOCUMENT_CHARACTERS + 1
        )
        _check_patient_field(path, rows.header_line, rows.names)
        for line, pairs in rows:
            cells = dict(pairs)
            diagnoses = re.split("[\n|;]", cells.get("diagnoses", ""))
            yield _document(
                path, line, cells["id"], cells["text"], cells.get("patient", ""), diagnoses
            )
