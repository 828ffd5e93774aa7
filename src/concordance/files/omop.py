"""OMOP's NOTE and CONDITION_OCCURRENCE tables, and CONCEPT for the conditions' names."""

import re
from collections.abc import Iterator
from functools import lru_cache
from typing import IO

from concordance.files.ids import as_id
from concordance.files.omissions import Omissions
from concordance.files.plain import Note, Table
from concordance.files.rows import NULLS, CsvRows
from concordance.files.streams import error_at
from concordance.files.visits import Visits

# OMOP has no standard concept for these, so a status keeps the source system's own words.
_NOT_A_DIAGNOSIS = re.compile(
    r"(?i)\b(refuted|ruled?[ _-]?out|r/o|excluded|differential|in[ _-]error|erroneous"
    r"|deleted|cancell?ed|withdrawn|retracted)\b"
)
_NO_CONCEPT = "0"

_Diagnosis = tuple[str, str, str]  # the source's own code, its concept, and the standard concept


class OmopExport:
    """Takes an export's tables in any order, and then gives its notes."""

    def __init__(self, spool: IO[bytes], omissions: Omissions) -> None:
        self._omissions = omissions
        self._visits: Visits[_Diagnosis] = Visits(spool, omissions)
        self._vocabularies: list[Table] = []

    def add_notes(self, table: Table) -> None:
        """Takes in a part of NOTE. A row with no id is an error."""
        rows = table.select("note_id", "note_text", "person_id", "visit_occurrence_id", "note_date")
        for line, (id, text, person, visit, date) in rows:
            if not (id := as_id(id)):
                raise error_at(table.path, line, "the note_id is empty")
            text = "" if text in NULLS else text
            self._visits.add_note(id, text, as_id(person), as_id(visit), self._day(date))

    def add_conditions(self, table: Table) -> None:
        """Takes in a part of CONDITION_OCCURRENCE, less rows denied or with no code."""
        rows = table.select(
            "condition_source_value",
            "condition_source_concept_id",
            "condition_concept_id",
            "person_id",
            "visit_occurrence_id",
            "condition_start_date",
            "condition_status_source_value",
            "stop_reason",
        )
        for line, (code, source, standard, person, visit, date, status, stop_reason) in rows:
            if _denies(status) or _denies(stop_reason):
                self._omissions.add("conditions ruled out or withdrawn", f"{table.path}:{line}")
            elif any(diagnosis := _diagnosis(code, source, standard)):
                self._visits.add_condition(
                    "", diagnosis, as_id(person), as_id(visit), self._day(date)
                )
            else:
                self._omissions.add("conditions with no code", f"{table.path}:{line}")

    def add_concepts(self, table: Table) -> None:
        """It has millions of rows, so it waits until the few that are needed are known."""
        if isinstance(table, CsvRows) and table.delimiter == "\t":
            table.treat_quotes_as_text()  # as OHDSI distributes it
        self._vocabularies.append(table)

    def notes(self) -> Iterator[Note]:
        """Yields each note with its diagnoses' codes and names. Call it after the last table."""
        needed = {concept for _, *concepts in self._visits.diagnoses for concept in concepts}
        meanings = {
            id: (code.strip(), name.strip())
            for table in self._vocabularies
            for _, (id, code, name) in table.select("concept_id", "concept_code", "concept_name")
            if id in needed
        }

        def spell(diagnosis: _Diagnosis) -> tuple[str, ...]:
            code, source, standard = diagnosis
            labels = (code, standard, *meanings.get(source, ()), *meanings.get(standard, ()))
            return tuple(filter(None, labels))

        return self._visits.join(spell)

    def _day(self, date: str) -> str:
        if (day := _iso_day(date)) is None:
            self._omissions.add("dates that don't begin with the year, as a link to diagnoses")
        return day or ""


@lru_cache(1 << 16)
def _diagnosis(code: str, source: str, standard: str) -> _Diagnosis:
    source, standard = (
        "" if concept == _NO_CONCEPT else concept for concept in map(as_id, (source, standard))
    )
    return "" if code.strip() in NULLS else code.strip(), source, standard


@lru_cache(1 << 16)
def _iso_day(date: str) -> str | None:
    """None for a date in another form, such as 01/02/2030, which could be either of two days."""
    if found := re.match(r"\s*(\d{4})[-/]?(\d\d)[-/]?(\d\d)", date):
        return "-".join(found.groups())
    return "" if date.strip() in NULLS else None


@lru_cache(1 << 10)
def _denies(status: str) -> bool:
    return bool(_NOT_A_DIAGNOSIS.search(status.replace("_", " ")))
