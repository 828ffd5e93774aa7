"""Reads a hospital's documents as a stream, from any mix of the files and exports that it has."""

import os
import re
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack
from dataclasses import dataclass, field
from datetime import date
from functools import cached_property
from itertools import chain, islice
from pathlib import Path
from typing import IO, TYPE_CHECKING, Literal

import msgspec

from concordance.files import plain
from concordance.files.diagnoses import BareCodes, Note
from concordance.files.ids import is_rounded, parted, rounded_id
from concordance.files.logged_tables import LoggedTables
from concordance.files.markup import NoText, plain_text
from concordance.files.omissions import Omissions
from concordance.files.other_names import OtherNames, TableIds
from concordance.files.parquet import ParquetRows
from concordance.files.plain import MAX_DOCUMENT_CHARACTERS as MAX_DOCUMENT_CHARACTERS
from concordance.files.plain import Columns, KnownAs, NamedAs, Table
from concordance.files.references import Reference, reference_in
from concordance.files.rows import NULLS, CsvRows
from concordance.files.streams import (
    JSON_LINES_SUFFIXES,
    STANDARD_INPUT,
    UnknownFile,
    UnreadableFile,
    format_suffix,
    read_lines,
    reading,
)
from concordance.reading.conventions import UNSETTLED, Ambiguous, Conventions
from concordance.reading.other_languages import without_foreign_denials

if TYPE_CHECKING:
    from concordance.files.fhir import FhirExport
    from concordance.files.fhir_details import DescribedAs
    from concordance.files.omop import OmopExport

_FHIR, _OMOP = "the FHIR export", "the OMOP export"
_OMOP_NOTE = ("note_id", "note_text")
_OMOP_CONDITIONS = [  # CONDITION_ERA has a concept too, but neither of these occasions
    ("person_id", diagnosis, occasion)
    for diagnosis in ("condition_concept_id", "condition_source_value")
    for occasion in ("visit_occurrence_id", "condition_start_date")
]
_OMOP_CONCEPT = ("concept_id", "concept_name", "concept_code")
_MARKER = re.compile(r"_(SUCCESS|temporary|(common_|spark_)?metadata|(started|committed)_\w+)")
_QUOTING_ADVICE = "pass --no-quotes if quotes are ordinary text here, or --quotes if not"


class Document(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One note. With no patient, it counts as a patient of its own."""

    id: str
    text: str
    patient: str = ""
    diagnoses: tuple[str, ...] = ()  # codes or names, as the hospital recorded them


@dataclass(frozen=True)
class ReadOptions:
    """What the operator has said about the sources."""

    columns: Columns = field(default_factory=Columns)
    quoted: bool | None = None  # as in CsvRows
    without_patient: Literal["keep", "skip", "refuse"] = "keep"
    folders_are_patients: bool | None = None  # of text files
    table_ids: Mapping[str, str | list[str]] = field(default_factory=dict)  # as in OtherNames
    lists_give_every_name: bool = False  # see unrecorded.py
    conventions: Conventions = UNSETTLED
    sections_before_diagnosis: tuple[str, ...] | None = None  # for cases that are drawn
    last_day: date | None = None  # of any note. An export that has a later one is refused.
    time_zone: str | None = None  # the hospital's, as in days.py


def read_documents(
    sources: Iterable[Path],
    options: ReadOptions | None = None,
    omissions: Omissions | None = None,
    scratch: Path | None = None,
    known_as: KnownAs = lambda patient, names: None,
    described_as: "DescribedAs | None" = None,
    named_as: NamedAs = lambda naming: None,
    references: Callable[[Reference], None] = lambda document: None,
    texts: Callable[[str, str], None] = lambda written, plain: None,
) -> Iterator[Document]:
    """Every document of every source. A missing source is found before any is read.

    Plain notes come in their order. Those of exports follow, having waited in the folder `scratch`.
    Before them, `known_as` hears of the other names that an export has for its patients, and
    `described_as` of who they are. Beside a FHIR export the others wait too, and get its ids.
    A line that is marked as a reference document goes only to `references`. `texts` hears of each
    note's text, even if the note is then left out or altered.
    """
    options, omissions = options or ReadOptions(), omissions or Omissions()
    listed = [(source, source_files(source, omissions)) for source in sources]
    with ExitStack() as spools:
        hearers = known_as, described_as, named_as, references
        reader = _Reader(options, omissions, scratch, spools, *hearers)
        for origin, notes in reader.read(listed):
            for id, written, patient, diagnoses in notes:
                try:
                    text = plain_text(written, options.conventions)
                except Ambiguous as found:
                    raise UnreadableFile(
                        f"{origin}: the note {id!r} has {found} in the node's "
                        "configuration, or give `cluster up` the option of that name"
                    ) from None
                except NoText as reason:
                    omissions.add(f"notes {reason}", id)
                    continue
                texts(written, text)
                if (english := without_foreign_denials(text)) != text:
                    omissions.add("what a negation in another language may deny, in notes", id)
                    text = english
                if text.strip() in NULLS:
                    omissions.add("notes with no text", id)
                elif len(text) > MAX_DOCUMENT_CHARACTERS:
                    omissions.add(f"notes over {MAX_DOCUMENT_CHARACTERS:,} characters", id)
                elif is_rounded(parted(patient)[1]):
                    raise UnreadableFile(rounded_id(f"{origin}: the patient {patient!r}"))
                elif is_rounded(id):
                    raise UnreadableFile(rounded_id(f"{origin}: the note {id!r}"))
                elif patient or options.without_patient == "keep":
                    yield Document(id, text, patient, diagnoses)
                elif options.without_patient == "skip":
                    omissions.add("notes with no patient", id)
                else:
                    raise UnreadableFile(
                        f"{origin}: the note {id!r} has no patient, and the privacy floor counts "
                        "patients. Name their column with --patient-column, put text files in a "
                        "folder for each patient and not each date or ward, or pass "
                        "--skip-without-patient. Only if every such note is about a different "
                        "person, set `each_note_is_a_patient = true` in the node's configuration"
                    )


def source_files(source: Path, omissions: Omissions | None = None) -> list[Path]:
    """The files that make up a source, in an order that is the same on every machine."""
    if source is STANDARD_INPUT or (source.exists() and not source.is_dir()):
        return [source]
    if not source.is_dir():
        raise UnreadableFile(f"{source}: no such file or folder")
    files = list(_files_under(source, omissions or Omissions()))
    if not files:
        raise UnreadableFile(f"{source}: the folder holds no files")
    return sorted(files)


def _files_under(folder: Path, omissions: Omissions) -> Iterator[Path]:
    with reading(folder), os.scandir(folder) as found:
        entries = list(found)
    for entry in entries:
        if entry.name.startswith("."):
            omissions.add("hidden files and folders", entry.path)
        elif not entry.is_dir():
            yield Path(entry.path)
        elif entry.is_symlink():
            omissions.add("links to folders", entry.path)
        else:
            yield from _files_under(Path(entry.path), omissions)


@dataclass(frozen=True)
class _JsonLines:
    lines: Iterator[str]
    is_fhir: bool
    has_notes: bool


class _Reader:
    """Tells each file's kind by its name and its first lines, and hands it to that kind's reader.

    An export's folder also holds logs, licences and tables of no use here. Those are left out and
    reported. Anywhere else, a file of no known kind is an error.
    """

    def __init__(
        self,
        options: ReadOptions,
        omissions: Omissions,
        scratch: Path | None,
        spools: ExitStack,
        known_as: KnownAs,
        described_as: "DescribedAs | None",
        named_as: NamedAs,
        references: Callable[[Reference], None],
    ) -> None:
        self._references = references
        self._options = options
        self._omissions = omissions
        self._scratch = scratch
        self._spools = spools
        self._known_as = known_as
        self._described_as = described_as
        self._named_as = named_as
        self._exports: dict[str, FhirExport | OmopExport] = {}
        self._logged_tables = LoggedTables()

    def read(
        self, listed: list[tuple[Path, list[Path]]]
    ) -> Iterator[tuple[object, Iterable[Note]]]:
        """Runs of notes, each with where it comes from."""
        files = [path for _, paths in listed for path in paths]
        table_ids = TableIds(self._options.table_ids, self._named_as)
        if len(files) < 2 or not any(map(self._may_be_fhir, files)):
            for source, origin, notes in self._plain_runs(listed):
                yield origin, table_ids.alone(source, notes)
            yield _OMOP, table_ids.alone(Path("OMOP"), self._exported(_OMOP))
            yield _FHIR, self._exported(_FHIR)
            return
        others = OtherNames(self._spool(), self._known_as, self._omissions, table_ids)
        self._known_as, self._named_as = others.known_as, others.named_as
        for run in self._plain_runs(listed):
            others.hold(*run)
        others.hold(Path("OMOP"), _OMOP, self._exported(_OMOP))
        rest = self._exported(_FHIR)
        first = list(islice(rest, 1))  # the export says who is who before it gives a note
        deleted = self._fhir.deleted_patients if _FHIR in self._exports else set()
        yield from ((origin, [note]) for origin, note in others.notes(deleted))
        yield _FHIR, chain(first, rest)

    def _exported(self, name: str) -> Iterator[Note]:
        if export := self._exports.get(name):
            codes = BareCodes()
            yield from codes.named(name, export.notes())
            codes.check()

    def _plain_runs(
        self, listed: list[tuple[Path, list[Path]]]
    ) -> Iterator[tuple[Path, Path, Iterator[Note]]]:
        """Each file's source, path and plain notes. An export's files are taken in meanwhile."""
        for source, files in listed:
            is_folder = files != [source]
            folder = source if is_folder else source.parent
            files = [path for path in files if self._is_data(path, folder)]
            is_export = is_folder and any(map(self._belongs_to_export, files))
            texts = () if is_export else {path for path in files if format_suffix(path) == ".txt"}
            by_patient, codes = self._options.folders_are_patients, BareCodes()
            for path in files:
                if path in texts:
                    yield source, path, plain.read_text_file(path, folder, by_patient)
                    continue
                try:
                    opened = self._open(path)
                except UnknownFile:
                    if not is_export:
                        raise
                    opened = None
                if opened is None or (is_export and _is_log(opened)):
                    self._omissions.add("files that hold neither notes nor conditions", path)
                else:
                    yield source, path, codes.named(path, self._take(path, opened))
            codes.check()

    def _is_data(self, path: Path, folder: Path) -> bool:
        """Spark and its like leave markers and unfinished parts beside a table's files."""
        parts = path.relative_to(folder).parts
        self._logged_tables.refuse(path)
        if is_marker := any(map(_MARKER.fullmatch, parts)):
            self._omissions.add("files that hold neither notes nor conditions", path)
        return not is_marker

    def _take(self, path: Path, opened: _JsonLines | Table) -> Iterator[Note]:
        """A plain file's notes. An export's file gives none yet."""
        columns = self._options.columns
        if isinstance(opened, _JsonLines):
            if not opened.is_fhir:
                return plain.read_json_lines(path, opened.lines, columns, self._set_aside)
            self._fhir.add_file(path, opened.lines)
        elif opened.layout == columns.layout:
            return plain.read_table(opened, columns)
        elif opened.layout == _OMOP_NOTE:
            self._omop.add_notes(opened)
        elif opened.layout in _OMOP_CONDITIONS:
            self._omop.add_conditions(opened)
        else:
            self._omop.add_concepts(opened)
        return iter(())

    def _set_aside(self, fields: dict[str, object]) -> None:
        if document := reference_in(fields, self._omissions):
            self._references(document)

    def _tried(self, path: Path) -> _JsonLines | Table | None:
        """For a look ahead. A file's fault is reported when its turn comes."""
        try:
            return None if format_suffix(path) == ".txt" else self._open(path)
        except UnreadableFile:
            return None

    def _may_be_fhir(self, path: Path) -> bool:
        if path is STANDARD_INPUT or not path.is_file():
            return True  # a pipe can be read only once
        opened = None if format_suffix(path) == ".parquet" else self._tried(path)
        return isinstance(opened, _JsonLines) and opened.is_fhir

    def _belongs_to_export(self, path: Path) -> bool:
        opened = self._tried(path)
        if isinstance(opened, _JsonLines):
            return opened.is_fhir
        return opened is not None and opened.layout != self._options.columns.layout

    def _open(self, path: Path) -> _JsonLines | Table:
        suffix, is_pipe = format_suffix(path), path is STANDARD_INPUT or path.is_fifo()
        layouts = [self._options.columns.layout, _OMOP_NOTE, *_OMOP_CONDITIONS, _OMOP_CONCEPT]
        if suffix == ".parquet":
            return ParquetRows(path, layouts)
        unknown = UnknownFile(
            f"{path}: expected .jsonl, .ndjson, .csv, .tsv, .txt, .parquet, an export or a folder"
        )
        is_known = is_pipe or suffix in (*JSON_LINES_SUFFIXES, ".csv", ".tsv")
        try:
            first, lines = _peek(read_lines(path))
        except UnreadableFile:
            if is_known:
                raise
            raise unknown from None
        keys = _keys_of(first)
        has_notes = keys is None or self._options.columns.text in keys
        # Some servers give their files no suffix. FHIR's own `text` is an object.
        is_fhir = keys is not None and "resourceType" in keys and keys.get("text") != '"'
        if is_fhir or suffix in JSON_LINES_SUFFIXES or (is_pipe and re.match(r"\s*({|$)", first)):
            return _JsonLines(lines, is_fhir, has_notes)
        if not is_known:
            raise unknown
        try:
            return CsvRows(
                path, lines, layouts, self._options.quoted, _QUOTING_ADVICE, whole_rows=True
            )
        except UnknownFile as error:
            raise UnknownFile(f"{error}; --id-column and --text-column name others") from None

    # A node that only serves never loads these, or the NumPy that they need.
    @cached_property
    def _fhir(self) -> "FhirExport":
        from concordance.files.fhir import FhirExport

        export = FhirExport(
            self._spool,
            self._omissions,
            self._known_as,
            self._named_as,
            self._described_as,
            self._options.time_zone,
            self._options.last_day,
        )
        self._exports[_FHIR] = export
        return export

    @cached_property
    def _omop(self) -> "OmopExport":
        from concordance.files.omop import OmopExport

        export = self._exports[_OMOP] = OmopExport(
            self._spool(), self._omissions, self._options.time_zone, self._options.last_day
        )
        return export

    def _spool(self) -> IO[bytes]:
        return self._spools.enter_context(tempfile.TemporaryFile(dir=self._scratch))


def _is_log(opened: _JsonLines | Table) -> bool:
    return isinstance(opened, _JsonLines) and not opened.is_fhir and not opened.has_notes


def _peek(lines: Iterator[str]) -> tuple[str, Iterator[str]]:
    """The first line that is not blank, and all of the lines."""
    for blanks, line in enumerate(lines):
        if not line.isspace():
            return line, chain(("\n" for _ in range(blanks)), [line], lines)
    return "", lines


def _keys_of(line: str) -> dict[str, str] | None:
    """If the line is a JSON object: its keys, each with the first character of its value."""
    try:
        fields = msgspec.json.decode(line, type=dict[str, msgspec.Raw])
    except (msgspec.DecodeError, RecursionError):
        return None
    return {key: chr(memoryview(value)[0]) for key, value in fields.items()}
