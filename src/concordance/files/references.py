"""Reads reference documents, such as guidelines. A node searches these with no privacy floor.

So they are a type of their own, which only this module makes, and it refuses any that may name a
patient. Hospitals' exports hold nothing but patients' records, and have no reader here.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path

import msgspec

from concordance.files.markup import NoText, without_markup
from concordance.files.omissions import Omissions
from concordance.files.outlines import outlined, title_in
from concordance.files.parquet import ParquetRows
from concordance.files.plain import PATIENT_FOLDER, Columns
from concordance.files.rows import NULLS, CsvRows, as_name, json_rows
from concordance.files.streams import (
    JSON_LINES_SUFFIXES,
    STANDARD_INPUT,
    UnreadableFile,
    error_at,
    format_suffix,
    read_lines,
    read_text,
)
from concordance.reading.conventions import Conventions
from concordance.reading.forms import with_plain_answers
from concordance.reading.identifiers import identifiers_in

MAX_CHARACTERS = 10_000_000

# A guideline has its publisher's address and phone number.
_PATIENTS_IDENTIFIERS = "a name", "a birth date", "a record number", "a national id"
_PROSE = Conventions(refuses=False)
_LAYOUT = "id", "text"
_FIELDS = *_LAYOUT, "title", "reference"  # any other could be a patient's, whatever it is called
_EMPTY: tuple[object, ...] = None, "", []


class Reference(msgspec.Struct, frozen=True, gc=False):
    """A document that is about no patient."""

    id: str
    text: str
    title: str = ""
    written: str = ""  # its text as the source has it, which is never stored


def read_references(
    files: Iterable[tuple[Path, Path]],
    omissions: Omissions,
    of_notes: Columns,
    folders_are_patients: bool | None,
) -> Iterator[Reference]:
    """From each file, which is given with the source that it was found in."""
    named = [as_name(each) for each in (of_notes.patient, of_notes.diagnoses) if each]
    for source, path in files:
        for part in filter(PATIENT_FOLDER.fullmatch, path.parent.parts):
            raise UnreadableFile(f"{path}: the folder {part!r} looks like a patient's")
        if folders_are_patients and (folders := path.relative_to(source).parent.parts):
            raise UnreadableFile(
                f"{path}: the folder {folders[0]!r} may be a patient's, since the node has "
                "`folders_are_patients`. If it is not, name it with a --reference of its own"
            )
        for line, fields in _rows_of(source, path):
            try:
                if document := reference_in(fields, omissions, named):
                    yield document
            except ValueError as error:
                where = error_at(path, line, error) if line else UnreadableFile(f"{path}: {error}")
                raise where from None


def reference_in(
    fields: Mapping[str, object], omissions: Omissions, named: Collection[str] = ()
) -> Reference | None:
    """None if it has no text. Raises `ValueError` if it may be a patient's.

    `named` are the keys that the operator has said are about a patient.
    """
    given = {as_name(key): value for key, value in fields.items() if value not in _EMPTY}
    if keys := [key for key in given if key in named or key not in _FIELDS]:
        raise ValueError(
            f"a reference document is about no patient, and this has {keys[0]!r}, which may tell "
            "of one. If it is no note, keep only its `id`, `title` and `text`"
        )
    if str(given.get("reference")).casefold() in ("false", "0", "no"):
        raise ValueError("its `reference` says that this is no reference document")
    if "id" not in given or "text" not in map(as_name, fields):
        raise ValueError("a reference document needs an `id` and a `text`")
    id, (title, written) = str(given["id"]), (given.get(key, "") for key in ("title", "text"))
    if not (isinstance(title, str) and isinstance(written, str)):
        raise ValueError(f"the title and the text of {id!r} must be strings")
    if len(written) > MAX_CHARACTERS:
        raise ValueError(f"the text of {id!r} is over {MAX_CHARACTERS:,} characters")
    title = title or title_in(written)
    try:
        text = with_plain_answers(without_markup(written, outlined), _PROSE)
    except NoText as reason:
        omissions.add(f"reference documents {reason}", id)
        return None
    if kinds := [e for e in identifiers_in("", [title, text]) if e in _PATIENTS_IDENTIFIERS]:
        raise ValueError(
            f"the reference document {id!r} has {kinds[0]}, which may be a patient's. No privacy "
            "floor guards these, so take that out, or index the document as a note"
        )
    if text.strip() in NULLS:
        omissions.add("reference documents with no text", id)
        return None
    return Reference(id, text, title, written)


def _rows_of(source: Path, path: Path) -> Iterator[tuple[int, Mapping[str, object]]]:
    suffix = format_suffix(path)
    if suffix in (".txt", ".md", ".html", ".htm"):
        relative = path.relative_to(source.parent if path == source else source)
        yield 0, {"id": relative.as_posix(), "text": read_text(path)}
    elif suffix in JSON_LINES_SUFFIXES or path is STANDARD_INPUT:
        decode = msgspec.json.Decoder(dict[str, object]).decode
        yield from ((line, row) for line, _, row in json_rows(path, read_lines(path), decode))
    elif suffix in (".csv", ".tsv", ".parquet"):
        is_parquet = suffix == ".parquet"
        table = (
            ParquetRows(path, [_LAYOUT])
            if is_parquet
            else CsvRows(path, read_lines(path), [_LAYOUT])
        )
        # `select` refuses a value in an unnamed column, unless that is the first.
        names = [table.names[0], *filter(None, table.names[1:])]
        yield from ((at, dict(zip(names, row, strict=True))) for at, row in table.select(*names))
    else:
        raise UnreadableFile(
            f"{path}: reference documents are .jsonl, .csv, .tsv, .parquet, .txt, .md or .html"
        )
